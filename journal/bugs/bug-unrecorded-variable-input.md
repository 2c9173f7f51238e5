# A path in double quotes was no input

**Found by** a tester (a model).

**Symptom.** `read_text("out/_manifest.json")` in a variable made no update in place, and a committed id exited with 0 after that file had
changed. The directories that `glob()` returned were not recorded either.

**Cause.** The evaluation of the identifier failed, and the error was swallowed.

**Fix.** An identifier is a string, as in DuckDB. Any other error refuses the job, and DuckDB cannot open an unlisted file. See
`../one-way-to-read.md`.

**Test.** `tests/client/test_own_output.py` and `tests/sources/test_restricted_database.py`.
