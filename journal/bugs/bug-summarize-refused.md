# `partita sql` refused SUMMARIZE

**Found by** a tester (a model).

**Symptom.** `partita sql "SUMMARIZE FROM 'pages.parquet'"` exited with 3, although `FROM (SUMMARIZE ...)` ran.

**Cause.** The list of words that start a query lacked it, and also `PIVOT_WIDER` and `PIVOT_LONGER`.

**Fix.** The list has them, and `SUMMARIZE` becomes a subquery.

**Test.** `test_summarize_prints_a_row_for_each_column`.
