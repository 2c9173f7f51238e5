# A module could no longer load its own class from a pickle that names `__main__`

**Found** by a tester (a model). The module set `sys.modules["__main__"].Model = Model`, and the job failed with "Move that definition into a module".

**Cause.** The [refusal](bug-saved-model-not-loaded.md) covered every variable of the main program, although a process has one copy of an importable class.

**Fix.** Importable definitions are exempt.

**Test.** `test_module_loads_its_own_class_under_the_name_of_the_main_program`.
