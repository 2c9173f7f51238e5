# The check of duration units fails queries that combine none

**Found by** a tester of `bug-mixed-duration-units.md` (a model).

**Symptom.** Over partitions with different units, `WHERE day = (SELECT max(day) ...)`, a filter on a stored column and `count(duration)` fail.
So does a variable with equal reader calls that each filter on one unit's partition. The error names both files and the remedy.

**Cause.** Units are compared before any scan, when only constant filters on paths have excluded files. Field usage does not tell a count
from a use of the values. A variable's equal reader calls share one source.

**Fix for variables.** Units are compared within each scan, as in a job. DuckDB reports only the number of files that a scan keeps, and may reorder the scans
when those numbers change. `FileFilters.are_separated` therefore compares sums of squared counts. It costs four `EXPLAIN`s for each pair of units.

**Open.** No fix was tried for the rest. A count would need another kind of field usage, and row filters would require tracking each row's unit through the query. The check stays,
because silently merged units are worse than this error.

**Test.** `tests/sources/test_duration_units.py` and `tests/known_issues/test_unmixed_durations.py`.
