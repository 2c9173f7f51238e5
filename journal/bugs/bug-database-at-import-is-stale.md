# A database that a module opens at import was not part of the identity

**Found by** a tester (a model).

**Symptom.** After an SQLite or DuckDB file changed, the next job reused the old results.

**Cause.** An SQLite connection did not count as native state, and only paths that pass through a Python frame were watched.

**Fix.** The files that the process holds open or mapped after the import count too, and so do the paths inside f-strings and SQL.
Workers must have equal files. A file that native code opens and closes under a wholly computed name still needs a new `version`.

**Tests.** `test_identity_covers_a_database_that_an_import_opens`.
