# SET VARIABLE listed its input after the job did

**Found by** a tester of the recorded history (a model).

**Symptom.** A job set a watermark to `max(id)` of a glob and copied the rows up to it. While files arrived, it exited with 0
without some of those rows, in 8 of 8 runs at five files a second. One EIO in DuckDB's listing gave a count of 200 for 300 rows.

**Cause.** DuckDB expanded the glob again, later than the job's listing, and skips a directory that it cannot list. The fix in
`bug-variable-listing.md` compared the two listings first, which left a race.

**Fix.** The comparison is removed. A variable always reads the job's listing.

**Wrong guess.** The first test added its file before that comparison, and so passed without the fix.

**Cost.** None: each path is expanded twice less. Not timed.

**Test.** `test_file_that_arrives_after_the_listing_is_not_read` in `tests/sources/test_variable_inputs.py`.
