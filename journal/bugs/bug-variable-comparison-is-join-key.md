# A comparison of two variables became a join key, and its invalid cast failed the job

**Status: fixed except for inner joins. Found by** the fuzzer (`variables`, seed 301335).

**Symptom.** `ANTI JOIN ... ON getvariable('text')::INTEGER = getvariable('n') AND a.id = b.id` failed on the cast, although no keys matched and DuckDB raised nothing.

**Cause.** Each operand was joined to one side, so the comparison became a key, which is computed for every row.

**Fix.** In a join that is not inner, it stays a condition.

**What failed.** The same for an inner join moved the cast into a filter, which also failed beside an empty side, where [the key is guarded](bug-join-key-with-empty-side.md). That case is
in `tests/known_issues/test_sql.py`. Seed 301059 was [a fault of the fuzzer](../fuzzing.md).

**Test.** `test_comparison_of_two_variables_is_not_evaluated_without_a_matching_key` in `tests/planner/test_computed_variables.py`.
