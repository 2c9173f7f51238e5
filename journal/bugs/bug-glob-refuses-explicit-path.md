# An unrelated `glob()` made a reader refuse its explicit path

**Found by** a tester (a model), before any release had it.

**Symptom.** `read_csv('crawl/_hosts.csv')` was refused as a work file after a variable had counted `glob('crawl/*')`.

**Cause.** Each path that a `glob()` had matched was taken for its result.

**Fix.** `binding/path_origins.py` tracks the variables that depend on a path function. Only a path that reads one of them is checked.

**Test.** `tests/sources/test_variable_listings.py`.
