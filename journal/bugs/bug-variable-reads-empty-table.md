# A variable was computed from an empty table

**Found by** testers (models).

**Symptom.** `SET VARIABLE n = (SELECT count(*) FROM 'today''s pages')` was 0, and so was the sum of `estimated_size` in `duckdb_tables()`.
`current_setting('threads')` gave the client's value, although a query is refused for it.

**Cause.** A variable in whose tokens no table's name appeared was evaluated by the client, where the script's tables have no rows.

**Fix.** [DuckDB's binder lists what the value scans](../script-dependencies.md#who-computes-a-variable). A script's table makes the job
compute it. A table function is refused unless it reads files or depends only on its arguments. Settings are checked as in a query.

**Cost.** About 2 ms of planning for each variable. `duckdb_columns()` gave right results and is now refused; `DESCRIBE t` replaces it.

**Test.** `test_variable_has_the_value_that_duckdb_computes` and `test_variable_that_reads_the_state_of_the_client_is_refused` in
`tests/planner/test_script_dependencies.py`.
