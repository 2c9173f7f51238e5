# A chain of INSERT INTO t FROM t was planned slowly

**Found by** the author of the script tables (a model).

**Symptom.** 8 statements took 7 s, and 12 over 25 s.

**Cause.** Each statement read every earlier part of the table, so n statements had n * n / 2 inputs, and the sample measured each path.

**Fix.** After 8 inserts that read their own table, an exchange holds their union with the earlier parts. That writes the table once more.
12 statements take 3.6 CPU s and 120 take 29 s.

**Test.** `test_calls_for_four_times_the_size` and `test_chain_of_self_inserts_keeps_the_order_of_insertion` in `tests/planner/test_growth.py`.
