# Workers lacked the warning filters and the recursion limit

**Found by** a tester (a model).

**Symptom.** A function that catches `RuntimeWarning` after `simplefilter("error")` committed `nan`. One that catches `RecursionError` gave NULL.

**Cause.** `warnings` and `sys` counted as the worker's own.

**Fix.** `process_settings.py` sends both, and `decimal.DefaultContext`. A category travels by name, so workers need not import its package.
Filters for single messages are sent only ahead of one that raises, because imports add many.

**Tests.** `test_warning_filters_are_sent`, `test_change_of_the_standard_library_is_sent`.
