# With ignore_errors, a table variable in IN or BETWEEN dropped a row that DuckDB keeps

**Status: fixed, since then by [a check of the real values](../variable-check.md). Found by** a tester of [the guard of variables](bug-variable-simplifies-csv-cast.md) (a model).

**Symptom.** With a variable of 4, `WHERE getvariable('v') IN (4, a)` and `WHERE getvariable('v') NOT BETWEEN 5 AND a` lost the rows in which `a` is invalid.

**Cause.** DuckDB splits both into comparisons, folds the one without a column, and no longer reads `a`. The refusal of conditions on a variable alone saw only explicit comparisons.

**Fix.** It also covers such a pair of operands, if the expression has a column that is not `VARCHAR`. So `getvariable('language') IN ('all', language)` still runs. The casts
of a reader do not depend on these forms, as 11 queries in DuckDB showed, so their refusal is unchanged.

**Still open.** In `language = getvariable('code') OR (language = 'en' AND score > 1)`, DuckDB merges the two terms if the variable is `'en'`, and no longer reads `score`.
A refusal of each `OR` with a variable would hit ordinary filters. Probes with the query's constants would miss two equal variables and expressions of variables. Neither was built.
A `VARCHAR` column that a subquery derives from a typed one also escapes the new refusal.

**Tests.** `tests/planner/test_variable_guards.py`; the equal terms are in `tests/known_issues/test_sql.py`.
