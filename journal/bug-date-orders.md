# Month-first dates are read day-first in some files (open)

**Found by** a tester of the clients (a model). 0.5.0 and DuckDB have the bug.

**Symptom.** `01/02/2024` in one file and `01/13/2024` in the next were committed as February 1 and January 13.

**Cause.** DuckDB guesses the format for each file of a CSV union, and in JSON it changes the format even within a file.
Under `ignore_errors`, it drops the CSV rows that contradict the first file's format. Two-digit years have three candidates,
also in timestamps.

**Attempt, undone.** c956ee2 collected the distinct date texts of each used field during planning. It refused the job if one format
fitted all of them and the reader returned a date that only another explained. A second tester (a model) found three faults:

- It compared sets, so it missed a full year, in which `01-02` and `02-01` map to each other. It did not count dropped rows either.
- The client read all files serially, up to three times, even if the guess was right: 41 s instead of 6 s for 455 MB on 3 cores.
- It refused correct jobs: with a filter that excludes the contradicting file, with a date that is only cast to `VARCHAR` or tested
  for NULL, and with AM/PM timestamps, for which DuckDB has only a month-first format.

**Rejected.** Setting `dateformat` for the user would return other rows than DuckDB, and break a union with ISO files.
A check in the snapshot tasks sees one file, and `--max-bad-files` would skip the file that holds the evidence.
Comparing only the formats that were guessed per file would refuse a union of files that each prove their own format, and would
not cover JSON, for which DuckDB reports no format.

**To try next.** Let the tasks that check a file's content return, for each field whose date value is used, the candidate formats that
fit all its texts and those that agree with the reader row by row, dropped rows included. Before the commit, intersect them over the
files that remain after pruning, and fail the job if some format fits all texts but none of those agrees with the reader. Take the
candidates from DuckDB's source. Nothing can prove a swap if no day exceeds 12.

**Tests.** `tests/known_issues/test_date_formats.py` shows the bug. `tests/sources/test_date_orders.py` has jobs that a fix must accept.
