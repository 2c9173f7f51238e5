# With ignore_errors, a join with an input of one column was refused

**Found by** a tester (a model), before any release had it.

**Symptom.** A query over `read_csv(..., ignore_errors = true)` that also read a table or file of one column, such as a blocklist, was refused with
"Reading unread without listing it".

**Cause.** To [find the read columns](bug-constant-term-drops-csv-row.md), the planner explains the query with `read_json` in place of each other
table. With one column, that reader opens its file to detect whether it has records.

**Fix.** The call states `records = true`.

**Test.** `test_join_with_an_input_of_one_column_runs`.
