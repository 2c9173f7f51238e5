# Month-first dates were read day-first in some files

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

One format for the whole job would have to be chosen from a sample, which may hold only ambiguous dates.

**Fix.** For each used date field of a file, the snapshot task finds the formats that parse the most texts, and those among them that
agree with the job's reader (`date_evidence.py`). In JSON each date is weighted by a hash of its row number, which exposes dates that are
swapped with each other. The driver intersects the formats over the files, and fails the job if the reader agrees with none that remains.
Files that a partition or `filename` filter excludes, and columns that are only tested for NULL, do not count.

**Faults of that fix**, found by a tester of the CSV fixes (a model). Under `ignore_errors`, one month-first value among a file's ambiguous dates
failed the job, although 19 other files proved the day-first guess. Such rows are now dropped if another file proves the reader's format, and
that format parses all but one or 5% of this file's dates. A later tester (a model) showed that a mere majority lets a whole
month-first file of January 1 to 23 pass. Parsing with six formats also overflowed `strptime`'s cache of five. With three formats for each text
and a cache of results, 20 files of 17,000 distinct dates take 9.3 s, and 4.3 s with `dateformat` (one run, busy machine).

**Two gaps**, found by a tester of the clients (a model). Under `ignore_errors`, an ISO file after a day-first one lost all rows, because
only ambiguous dates were compared. The job now fails if the reader returns fewer than half as many dates as a file has valid ISO ones,
which costs two more reads for each used date column under that option (not timed). In JSON, `15-03-24` among `13-01-2024` became the
year 24, because only dates that some format explains were compared. An unexplained year below 100 now fails the job.

**Open.** A month-first file of mostly ambiguous dates, beside files that prove day-first, looks like one with stray values. Under `ignore_errors`
its dates are swapped or dropped, as in DuckDB (`tests/known_issues/test_csv_options.py`).

**Cannot be decided.** If no text disproves the guess, as in `01-02-2024` alone or `16-01-24`, the job returns DuckDB's reading. So it does for
an ambiguous file beside two that prove different formats.

**Result.** Of 330 generated listings, 214 were read correctly and 55 as text, before and after. Of the 61 that were misread, 39 now fail.
The other 22 showed no disproving date in the excerpts that we inspected.

**Cost.** Under these options, one more read of a CSV file for each used date column, and three if its dates do not start with a year of
four digits. Only such dates cost JSON reads. Their files stay out of the file catalog, so every job checks them.
A scan of a 170 MB union took 2.4 s instead of 1.7 s with ISO dates, and 5.0 s instead of 2.3 s with day-first ones (best of 2, busy machine).

**Tests.** `tests/sources/test_date_orders.py`

**Later.** The open case no longer occurs. A month-first file with 200 ambiguous dates and one other, after a sampled day-first file, fails the
job under `ignore_errors` (`tests/formats/test_csv_ambiguous_values.py`). If both files are sampled, the column is text.
