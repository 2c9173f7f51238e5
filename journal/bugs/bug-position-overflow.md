# Rows beyond number 2^32 of a file took the positions of the next file

**Found by** a tester of limits (a model).

**Symptom.** With a CSV file of more than 2^32 rows, `first()` returned a row of the next file, and two rows had one `uuid()`.

**Cause.** A position has 32 bits for the row's index in its row group, and a CSV or JSON file is one row group. Only Python
readers checked that bound. A Parquet row group or a Delta table's file of that length had the same fault, as had a Parquet file of
2^40 rows with unequal row groups. The row ids of a script's tables are made of positions.

**Fix.** The scan of a text file raises an error that names the file when it builds such a position. The snapshot checks the
counts of Parquet and Delta files. The number that tells equal rows of a Delta table apart is shifted by DuckDB, which raises an
error on overflow.

**Cost.** One comparison for each row of a text file whose positions the query needs. The job with 2^32 rows failed after 494 s, where 0.7.0 committed after 415 s.
**Wrong guess: that the comparison slowed the scan.** With 67 million rows, that job took 6.1, 7.3 and 6.7 s, against 6.5, 6.3 and 7.3 s in 0.7.0, alternately on a shared machine.
In plain DuckDB the comparison costs about 2 ns for each row that passes the filter. But the diagnosis of the failure read the file up to three more times to find its name,
which the error already has. It now skips this error, which by itself did not bring the job under 420 s on one core of a loaded machine.
Most of the scan was a running `max` that numbers the rows of each file, at 37 ns a row. With `last_value(... IGNORE NULLS)`, the 67 million rows take
4.7, 4.8 and 4.8 s instead of 8.5, 8.3 and 8.2 s, and the job with 2^32 rows fails in under 160 s on two cores.

**Test.** `tests/execution/test_position_limits.py`, with the limits scaled down.
