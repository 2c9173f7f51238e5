# A module that a function imports in its body lacked its files

**Found by** a tester (a model).

**Symptom.** After a blocklist changed, the next job reused the old results. A relative glob matched nothing on a worker.

**Cause.** The new process imported only the modules that the program had imported.

**Fix.** It imports the others after it has loaded the function, and records their files and the variables that a call may read.
A tester (a model) showed that files alone miss a directory listing and DuckDB's globs. Workers import them with those files and the
program's working directory. Such a function starts that process at each submission, since no variable shows an edit.
If the import fails on the submitting machine, only the files that it had opened until then count.

**Tests.** `tests/api/test_import_inputs.py`.
