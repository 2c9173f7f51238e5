# Workers lacked a loguru level of the main program

**Found** by a tester (a model). `logger.log("ROW", ...)` raised `ValueError`, which the function's handler turned into NULL.

**Cause.** The logger [had become the process's own](bug-process-values-in-identity.md), with its levels.

**Fix.** The added levels are a setting in `udf/process_settings.py`.

**Test.** `test_worker_has_the_loguru_levels_of_the_main_program`.
