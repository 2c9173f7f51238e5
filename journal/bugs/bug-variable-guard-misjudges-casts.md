# The guard of table variables missed some casts of CSV columns, and failed valid jobs

**Status: fixed. Found by** a tester of [the guard](bug-variable-simplifies-csv-cast.md) (a model).

**Symptom.** With a variable of 0, `(id + getvariable('offset'))::VARCHAR` gave `7` for the text `+7`, where DuckDB gives `+7`. Conversely,
`SELECT id + coalesce(getvariable('offset'), 0), size / 2` over a CSV file failed for a NULL variable, although DuckDB reads the file alike for every value.
So did a division beside four variables in sums, if one was 0.

**Cause.** The guard looked for a cast of a bare column anywhere in a select list. The first query has none until DuckDB removes `+ 0`. The second has the
implicit cast of `size / 2`, which no reader can apply.

**Fix.** A reader applies casts only from a select list of casts and columns. The guard now removes the integer operators that have an operand of variables from the
optimized plan, and looks for such a list. Without one, 0 and 1 are unsafe only if a probe says so.

**Cost.** One more optimization of such a query, and one for each variable, since a NULL can prune an item of the list. Not timed. `(id + getvariable('offset'))::VARCHAR` now fails for 0 even if the file has only canonical integers.

**Test.** `tests/planner/test_variable_guards.py`.
