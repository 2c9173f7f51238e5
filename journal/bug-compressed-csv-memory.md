# Ten small gzip CSV files exhausted a task of 1 GB

**Found by.** A tester of job histories (a model).

**Symptom.** A job over ten files of two rows failed with "out of memory".

**Cause.** Each task sampled the first ten files again, and DuckDB keeps 30.5 MiB for each compressed one. With `columns` and
`union_by_name` it did so for every file of the task.

**Fix.** Tasks sample only the first file and those compressed files that change the columns. The union uses the `schema` option.

**Limit.** Each compressed file that changes a type still takes its buffer.

**Cost.** Planning binds the sampled files at least twice more.

**Test.** `test_scan_of_small_compressed_files_needs_little_memory` in `tests/sources/test_csv_guesses.py`

## One file of wide rows

**Symptom.** A compressed file of 8 KB rows failed under 400 MiB, of which DuckDB gets 96. Plain DuckDB fails under 96 MiB too,
because it holds several buffers of 32 MB while it samples the file.

**Fix.** After a memory failure, the content check and a scan's last-resort retries use buffers of 8 MB. A task that fits reads as before.

**Wrong first version.** `buffer_size` alone also raised the longest accepted line, so `max_line_size` is stated too.

**Still open** (`tests/known_issues/test_task_memory.py`). Lenient readers keep their buffers. Under `strict_mode = false`, the small
buffer made DuckDB read on inside a quoted value of 17 MB that it otherwise rejects as too long.

**Test.** `test_compressed_csv_file_of_wide_rows` in `tests/execution/test_large_batches.py`. It runs the real command, because the
inline runner has no retries.
