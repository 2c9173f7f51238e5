# A variable read a setting of the client through query()

**Status: fixed. Found by** a tester (a model).

**Symptom.** `current_setting('threads')` in the string of `query()` committed the value of the client's database. The same tester found that a line
comment ending in U+00A0 was refused.

**Cause.** The refusal looked only at the statement's own syntax tree. The comment's token lacked its last spaces.

**Fix.** Constant strings are parsed too, at any depth. A comment now reaches to the end of its line.

A computed string escaped that, and so did a call that the binder evaluates, as in `range(current_setting('threads'))` or `LIMIT`. Each query is now also bound
under a macro that hides the other settings (`binding/setting_reads.py`). A call that names the catalog, as `system.main.current_setting`, bypasses that macro, so it is
checked in each syntax tree that the replacement of readers visits, which includes computed strings. Only the binder computes the string that a macro with parameters passes to `query()`,
and a second tester got the planner's thread count from `range()` in such a string. So a macro also hides `query`, and removes the catalog from the calls in its argument.
DuckDB rejects a nested `query()` under that macro, which at first hid even plain calls there; such a query is bound again without it.
A qualified call in a macro's string then remained unseen in a nested or qualified `query()`. What the macros cannot intercept is now refused: a nested
`query()` beside a macro that calls `query()`, and `system.query()` in a macro with parameters. Replacing the built-in instead failed, because DuckDB
registers no function under an existing name.

A script's own macro named `current_setting` also replaced the job's time zone by its result. The planner's calls now name the catalog.

**Test.** `tests/planner/test_script_dependencies.py`.
