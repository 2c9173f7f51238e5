# Month-first dates were read day-first in some files

**Found by** a tester of the clients (a model). 0.5.0 and DuckDB have the bug.

**Symptom.** `01/02/2024` in one file and `01/13/2024` in the next were committed as February 1 and January 13.

**Cause.** DuckDB guesses the format for each file of a CSV union, and in JSON it changes the format even within a file.
Under `ignore_errors`, it drops the CSV rows that contradict the first file's format. Two-digit years have three candidates,
also in timestamps.

**Fix.** `duckdb_adapter/date_orders.py` collects the distinct date texts of each used field. If one format fits all of them and
the job's reader returns a date that only another explains, planning refuses the job and names the format.

**Rejected.** Setting `dateformat` for the user would return other rows than DuckDB, and break a union with ISO files.
A check in the snapshot tasks sees one file, and `--max-bad-files` would skip the file that holds the evidence.

**Limits.** Nothing proves a swap if no day exceeds 12, or if no single format fits all files. Such jobs run as in DuckDB.
So does one whose field has no such date in the first 20,480 rows of any sampled file.

**Cost.** If the job uses a date or timestamp with a guessed format, the client reads those rows of each file of a CSV union, or
of each schema file. If they hold dates that do not confirm DuckDB's preferred format, it reads all files, up to three times.
Stating the format avoids both. In one run on 4 cores, a union of 300 files of 5,000 rows took 1.4 s longer to plan with ISO
dates, and 18 s longer with month-first dates that pass.

**Test.** `tests/sources/test_date_orders.py`.
