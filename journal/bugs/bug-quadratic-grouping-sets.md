# The time of a CUBE grew with the square of its sets

**Found by** a tester (a model).

**Symptom.** A `CUBE` of 9 columns over 20,000 rows cost over 100 CPU s.

**Cause.** Each row is repeated for each set, and each key was then a `CASE` with a branch for each set.

**Fix.** A list constant tells whether a set has the key, and another holds the values of `GROUPING`. Over 15,000 rows, 32 sets cost 0.15 CPU s
and 512 cost 0.9 s.

**Test.** `test_comparisons_of_a_cube_do_not_grow_with_its_sets` in `tests/planner/test_growth.py`.
