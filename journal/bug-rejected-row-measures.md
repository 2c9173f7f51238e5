# A table stores the lengths and scores of rejected rows (open)

**Suspected** from reading the documentation (a model), and reproduced: a table whose filter on `length(text)` rejects every row
has that length in its files. Whoever can read the table's directory can read these numbers.

**Cause.** A refresh compares them with tonight's thresholds, so that it need not fetch or score every rejected row again.

**Not fixed, and no fix was built.** A hash cannot be compared with a threshold. Private file modes would exclude the next refresh's
user and a copy of the table, and the storage directory does not outlive a local run. Omitting the numbers is what
`--late-materialization off` does.

**Test.** `tests/known_issues/test_rejected_rows.py`. Its control uses that option.
