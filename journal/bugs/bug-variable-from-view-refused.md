# A variable could not read a view over files

**Found by** a tester (a model).

**Symptom.** `SET VARIABLE cutoff = (SELECT median(score) FROM pages)` exited with 3 if `pages` was a view, and ran if it was a table. The manual
listed no such refusal.

**Cause.** The client lists only the files that the variable's own query names, and [the refusal](bug-variable-reads-empty-view.md) preceded the
variables that a job computes.

**Fix.** The job computes such a variable, as it does one over a table, so it cannot be a reader's argument. A view or macro that calls `read_blob`,
`glob` or the like is still refused.

**Test.** `test_job_computes_a_variable_over_a_definition_that_reads_files`.
