# The string of `query()` read a file instead of the CTE with its name

**Found by** a developer (a model), by reading the code.

**Symptom.** With a CTE named `"p.csv"`, `query()` returned the rows of that file, and DuckDB those of the CTE.

**Cause.** The readers of the string were replaced without the CTEs of the enclosing query.

**Fix.** The replacement receives those names.

**Test.** `tests/formats/test_path_functions.py`.
