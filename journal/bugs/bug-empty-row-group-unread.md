# An empty row group failed a job under `union_by_name` or `delta_scan`

**Found by** a tester (a model).

**Symptom.** A task failed with "the scanned but unread files are ..." if its share of a file was only empty row groups, which PyArrow's writer stores
for empty batches.

**Cause.** DuckDB folds the empty range of row numbers to false, and with a stated schema it opens no file. The check required a read of each file in
the key range.

**Fix.** It requires a read only of the files with rows in that range.

**Test.** `test_task_may_get_only_an_empty_row_group_of_a_union_by_name`.
