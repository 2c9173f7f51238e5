# A list variable of 150,000 elements cost 12 s

**Found by** a tester (a model).

**Symptom.** A job over 200 rows took 12 s, against 0.8 s in DuckDB.

**Cause.** The value became `list_value` with a node for each element. Every rule visited them, and the round-trip check and each task parsed them.

**Fix.** A list of more than 2,000 scalar literals becomes a cast of one JSON text. Planning takes 0.8 CPU s. Lists of dates, timestamps and nested values
keep the old form, whose cost is linear but larger.

**Test.** `test_long_list_variable_is_one_literal` in `tests/planner/test_growth.py`.
