# A very long line at the end of a CSV file is dropped (open)

**Found by** a tester of the memory fixes (a model).

**Symptom.** A job committed without an unquoted last line of 12 MB that crossed a multiple of 32 MB. Elsewhere such a line fails the job.

**Cause.** DuckDB's parallel reader drops it without an error. [Smaller buffers](bug-compressed-csv-memory.md) made that
more frequent, and were undone.

**Attempts**, on DuckDB itself, with files of the real size and 9,000 random ones under scaled buffers:

- `parallel = false` reports the line if a line break ends it, but otherwise drops one of 45 MB too, and has [other faults](bug-multiline-csv.md).
- The length of the last physical line is no sufficient check. Rows were also lost if a quoted line break or a short row followed the long value.

**Test.** `tests/known_issues/test_csv_scanner.py`
