# A variable read a setting of the client through query()

**Status: fixed. Found by** a tester (a model).

**Symptom.** `current_setting('threads')` in the string of `query()` committed the value of the client's database. The same tester found that a line
comment ending in U+00A0 was refused.

**Cause.** The refusal looked only at the statement's own syntax tree. The comment's token lacked its last spaces.

**Fix.** Constant strings are parsed too, at any depth. A computed string still escapes this refusal. A comment now reaches to the end of its line.

**Test.** `tests/planner/test_script_dependencies.py`.
