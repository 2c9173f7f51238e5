# Five rewrites took exponential time in a chain of tables

**Found by** a tester (a model).

**Symptom.** Planning did not end within 20 s for 24 tables that each read the previous one twice: self-inserts or unions below `length(text)` or a
struct's field, self-joins with a wide column, and any of them with a Delta output. So it was for row ids over self-joins, and for `IN` over a chain of semi joins.

**Cause.** The move of an expression and the lineage of a fetch entered a shared subplan once for each path to it. The origins of a refresh visited
it once, but kept a branch for each path, and a row id an attribute. The search for a `HAVING` clause followed each path.

**Fix.** A moved expression is computed once in each subplan. `VisitBudget` limits repeated visits, because each path can give an expression or a
lineage another form. A subplan keeps at most 32 branches more than the plan has scans. Each limit only forgoes an optimization.
Over 16 attributes of a row id become their digest, and the search for `HAVING` visits each subplan once.

**Limit.** With `--late-materialization on`, a job of 24 unions whose two branches both changed the text still took 89 s on busy cores.

**Test.** `tests/planner/test_growth.py`.
