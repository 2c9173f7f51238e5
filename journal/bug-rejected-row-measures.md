# A table stored the lengths and scores of rejected rows

**Suspected** from reading the documentation (a model), and reproduced: a table whose filter on `length(text)` rejected every row
had that length in its files. Whoever can read the table's directory could read these numbers.

**Cause.** A refresh compared them with tonight's thresholds, so that it need not fetch or score every rejected row again.

**Fix.** A rejected row's measures are NULL. Its `rejected_by` is a hash of the predicates up to the filter that it failed, and the
row matches while they are unchanged. The hash covers the earlier filters so that two stored copies of a row never both match.

**Rejected.** Private file modes would exclude the next refresh's user and a copy of the table, and the storage directory does not
outlive a local run.

**Cost.** A refresh with unchanged filters fetches the same rows as before. After a changed threshold, it fetches and scores again
all rows that this filter or a later one had rejected. So does every refresh for the rows that a filter rejected which reads both
a measure and the clock. Not timed.

**Still open** (`tests/known_issues/test_rejected_rows.py`). Kept rows store their measures, also of a column that the query drops.
Without them, a changed threshold would rewrite the table.

**Test.** `test_rejected_rows_store_no_measures` in `tests/delta/test_purged_measures.py`. 60 seeds of the random nights, from
9130000, passed. `test_damaged_rejected_file_is_replaced` damaged a measure, and now damages `rejected_by`.
