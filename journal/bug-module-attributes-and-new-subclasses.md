# Assignments to a module's attributes were lost, and new subclasses were not listed

Found by a tester of Python functions (a model).

A function that ran `import settings; settings.LIMIT = 5` changed the worker's module, while stored code read its own
copy and committed the default. The check of imports looked only for `global` assignments. It now also refuses this form.

Not fixed: the program assigns `settings.LIMIT`, and only the function's body imports `settings`. Telling this from a
harmless assignment needs the module's initial values, and a refusal by name would hit programs that are right. The
manual states the behaviour, and tests/known_issues/test_function_arguments.py has the case.

The stored `__subclasses__` returned a fixed list, which omitted classes that the job creates and was inherited by them.
It now adds those classes. `datetime.fromtimestamp` of a huge value raises `EOVERFLOW`, which now counts as the row's error.

Tests: tests/api/test_shared_variables.py, test_stored_classes.py and test_function_results.py. No cost was measured.
