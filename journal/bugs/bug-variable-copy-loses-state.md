# A variable over files lost collations and saw other macros

**Found by** a tester (a model), before any release had it.

**Symptom.** A blocklist with `COLLATE nocase` matched nothing. A macro's default had another value in a variable over files, and some
macros and tables were missing there.

**Cause.** Such a variable ran in a second database. Values were copied by the name of their type, and a subset of the definitions ran again.

**Fix.** The whole binding restarts in one database that may open the files. See `../one-way-to-read.md`.

**Test.** `test_variable_over_files_shares_the_state_of_the_script` in `tests/sources/test_restricted_database.py`.
