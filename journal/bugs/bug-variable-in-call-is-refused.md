# A CSV query was refused if a table variable was the only argument of an aggregate, a window function or `unnest`

**Found by** a tester (a model), in the fix of [the variable that decided a cast](bug-variable-simplifies-csv-cast.md).

**Symptom.** `SELECT max(getvariable('start')), max(day - getvariable('start')) FROM read_csv('days.csv', ignore_errors = true)` was refused as a plan with an unknown part, `BOUND_AGGREGATE`. So was `language IN (SELECT unnest(getvariable('languages')))` beside another filter by a variable above a cast.

**Cause.** A guard covers a maximal expression that reads a variable and no column. Such a call reads no column either, but is no scalar expression, so the guard could not be decoded.

**Fix.** The guards cover the call's arguments instead.

**Test.** `test_guarded_variable_may_be_the_only_argument_of_a_call`.
