# Many unequal row groups took quadratic time

**Found by** a tester (a model).

**Symptom.** Deduplicating 20,000 row groups of unequal length cost 97 CPU s, against 13 s for equal ones.

**Cause.** The search for a row's group read a list constant with an element for each group. DuckDB copies a list constant for each vector.

**Fix.** A balanced `CASE` selects among lists of at most 512 elements. 25,000 unequal groups cost 21.9 CPU s, and equal ones 11.5 s.
[The alternatives](../planning-growth.md#a-lookup-in-a-long-constant) were slower or could reorder rows.

**Test.** `test_no_list_constant_has_all_unequal_row_groups` in `tests/execution/test_positions.py`.
