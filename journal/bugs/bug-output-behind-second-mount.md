# A second mount hid an update in place

**Found by** a tester (a model).

**Symptom.** A script read its output through a bind mount. It ran without a job id, and `resume` deleted another job's rows.

**Cause.** Real paths were compared.

**Fix.** The identities of directories and the commit id in a file's name decide, also for tables and for several `COPY` statements. See
`../one-way-to-read.md`.

**Test.** `tests/client/test_own_output.py`.
