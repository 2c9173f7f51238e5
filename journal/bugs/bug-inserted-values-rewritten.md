# INSERT ... VALUES lost its order, or was refused for a random value

**Found by** a tester (a model).

**Symptom.** If one value read a variable from a table, `LIMIT` and `row_number() OVER ()` saw the rows in the order of a hash. A
list with `uuid()`, also as a `DEFAULT`, was refused as if it had a subquery.

**Cause.** The lowering accepted a list only above a constant. A list whose tokens suggested a subquery or a variable was therefore
rewritten as `UNION ALL`, which had no order and gave the list's `ORDER BY` other column names.

**Fix.** The list stays a list, with the table's column names as in DuckDB. The lowering unnests it above the one row that holds its
subqueries, variables and row id.

**Cost.** None measured.

**Test.** `test_inserted_values_keep_their_order` and `test_each_inserted_row_draws_its_own_random_value` in
`tests/planner/test_script_dependencies.py`.
