# Python's types cannot hold some arguments

**Found by** a review of the function fixes (a model). Still open.

**Symptom.** A scalar function receives `TIMESTAMP_NS` in microseconds, an infinite date as 9999-12-31 and a month as
30 days. An Arrow function receives an interval of 2^61 microseconds, about 73,000 years, as 0.

**Cause.** DuckDB converts the values before Partita's code runs, and each result equals that of a valid value.

**Considered, not implemented.** Only an SQL test around each argument could tell them apart. It could only fail the
job, including one whose function compares such dates or takes their day, and is right today.

**Test.** `tests/known_issues/test_function_arguments.py`.
