# A date from a TIME function became midnight

**Found by** a tester (a model), as a lead.

**Symptom.** A function of the type `TIME` or `TIME_NS` that returned a date, or its text, committed `00:00:00`.

**Cause.** The check for lost parts ran only on text with a time of day. Other text went to DuckDB's cast, which reads a date as its midnight.

**Fix.** A result without a time of day fails the job, as it did for `TIMETZ`.

**Test.** Two cases in `tests/api/test_function_results.py`.
