# A list of URLs with semicolons was skipped as bad

**Status: fixed. Found by** a tester (a model).

**Symptom.** In a call over lists of one column, a later file whose lines all had one `;` failed the job, or was skipped under `--max-bad-files`.

**Cause.** The check guessed a delimiter for that file alone.

**Fix.** Under a dialect of one column, only a comma is still reported, because DuckDB would drop the text after it. For the other delimiters DuckDB
returns whole lines, as the job now does.

**Test.** `test_all_files_of_a_call_have_one_dialect` in `tests/formats/test_csv_layouts.py`.
