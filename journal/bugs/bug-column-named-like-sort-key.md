# A column named row_number escaped the size limit of one task

**Status: fixed. Found by** a reader of the planner (a model).

**Symptom.** `list(row_number)` over 10^8 rows was planned for one task instead of being refused.

**Cause.** The limit ignores the planner's sort keys, and `is_order_key` recognized two of them by names and types that a query can also use.

**Fix.** Their attributes have a flag. Reserved names would have changed the SQL of stages.

**Test.** `test_column_named_like_a_sort_key_counts_for_the_limit_of_one_task` in `tests/planner/test_script_dependencies.py`.
