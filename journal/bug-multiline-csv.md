# A valid CSV file of multi-line text was called unusable

**Found by** a tester of the memory fixes (a model).

**Symptom.** An `id,text` file of 20 MB whose quoted text has lines with a comma failed the job, or was skipped under `--max-bad-files`.

**Cause.** Even on one thread, DuckDB's parallel reader guesses where a row starts every 8 MB, and can choose a line inside a quoted value.
We took its error for a defect of the file.

**Fix.** After such an error, the content check and the task run again with `parallel = false`, if a value has a line break and the
serial reader counts the same rows with and without `strict_mode`.

**Rejected: always `parallel = false`.** That reader holds a compressed file in memory: 1.6 GB failed under 1,000 MiB, where the parallel
one needs 96. It also silently drops a last row whose quote is not closed. The two counts exposed each such loss among 4,000 random files.

**Cost.** None for a task without a CSV error. One with such an error runs twice and scans its files up to three more times (not timed).
A compressed multi-line file, also a malformed one, then needs memory for its content, and is not skipped if that is lacking.

**Still open** (`tests/known_issues/test_csv_scanner.py`). Under `ignore_errors` no error starts the fallback: DuckDB returned 30,497 rows
for 30,000. The serial reader is no safe default there either: after one unclosed quote it dropped 53,426 valid rows instead of 2,536.
A script that states `parallel = false` loses a truncated last row, as in DuckDB.

**Test.** `tests/sources/test_multiline_csv.py`
