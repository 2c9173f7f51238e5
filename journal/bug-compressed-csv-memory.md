# Ten small gzip CSV files exhausted a task of 1 GB

**Found by.** A tester of job histories (a model).

**Symptom.** A job over ten files of two rows failed with "out of memory".

**Cause.** Each task sampled the first ten files again, and DuckDB keeps 30.5 MiB for each compressed one. With `columns` and
`union_by_name` it did so for every file of the task.

**Fix.** Tasks sample only the first file and those compressed files that change the columns. The union uses the `schema` option.

**Limit.** Each compressed file that changes a type still takes its buffer.

**Cost.** Planning binds the sampled files at least twice more.

**Test.** `test_scan_of_small_compressed_files_needs_little_memory` in `tests/sources/test_csv_guesses.py`
