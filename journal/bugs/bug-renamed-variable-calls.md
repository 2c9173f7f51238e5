# Renaming the calls of a table variable missed some, and showed in values

**Found by** testers (models). The `TRY` form was found by a developer (a model), while testing the fix.

**Symptom.** `getvariable ('n')` inside the string of `query()` was NULL. `UNPIVOT` and `to_json` wrote a column name that contained
`__partita_variable_..._getvariable`. A script that set `n` first to a constant and later from a table failed with a conversion
error. `range(coalesce(TRY(getvariable('n')), 3))` had 3 rows.

**Cause.** Calls were found by matching tokens, and renamed in the text of the whole script, whatever their position. The placeholder
reported its evaluation by a conversion error, which `TRY` suppresses.

**Fix.** [A macro hides `getvariable`](../script-dependencies.md#resolving-a-variable) from the statement that sets the variable onwards,
and the text stays as written. The placeholder names an unknown time zone, an error that `TRY` passes on.

**Cost.** About 20 ms of planning for each variable from a table.

**Test.** `test_variable_from_a_table_is_read_in_any_spelling`, `test_variable_has_the_value_that_duckdb_computes` and
`test_try_does_not_hide_that_a_variable_is_no_constant` in `tests/planner/test_script_dependencies.py`.
