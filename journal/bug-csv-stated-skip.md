# With `comment` stated, a `skip` that counted comment lines dropped rows

**Found by** a developer (a model), while fixing `bug-csv-comments-and-skip.md`.

**Symptom.** Below two `#` lines, `comment = '#', skip = 2` lost the header and one or two rows, as in DuckDB.

**Cause.** DuckDB's `skip` does not count comment lines, and the check did not apply if both options were stated.

**Fix.** The job fails with the right `skip` if the header is exactly at line `skip`, and the corrected value gives more rows
of the same column types, of which one is not `VARCHAR`.

**Rejected.** The existing check alone would refuse `skip = 1` for a header below one comment, which loses no row.
The first version also checked tables without a header. A tester (a model) found that it refused to skip the header `name,2024`,
which has the types of a row.

**Open.** With only `VARCHAR` columns, a skipped row cannot be distinguished from a header that the script intends to skip.
The same holds for a table that is read without a header. Under `auto_detect = false`, no check reads the file.
`tests/known_issues/test_csv_layouts.py` shows all three. Next, try to detect the header despite `header = false`, and refuse a
`skip` that equals the number of lines up to and including it, if that drops typed rows.

**Cost.** One more detection, and two reads if the types agree, for a file whose table starts at that line. Not timed.

**Test.** `test_stated_skip_counts_stated_comments` in `tests/sources/test_csv_guesses.py`.
