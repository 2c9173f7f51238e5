# A CSV file of words lost its first row

**Status: fixed. Found by** a tester (a model).

**Symptom.** Under `SELECT *` or `count(*)`, the line `spam,en` became the column names. 0.7.0 only warned.

**Cause.** Nothing separates that line from `name,city`, and the reader followed DuckDB's guess.

**Fix.** The job is refused unless the script states `header` or names a column, a column is typed, a name fits its values, or two files agree. The
cost is `header = true` for `SELECT *` over one file of only text.

**Test.** `tests/cli/test_unproven_csv_header.py`.
