# Retries of an earlier release's jobs lost or doubled rows

**Found by** a tester of the operator's tools (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After a detached append of 0.4.0, identical appends exited with 0 and wrote nothing | Its marker was taken for proof of a retry | A marker of 0.4.0 or 0.5.0 only causes a refusal |
| After `gc`, each append exited with 5 | The comparison needed the job's removed listings | Without them, input that is newer than the job counts as changed |
| The retry of a failed named job omitted new files | The migration ignores them, as `resume` does | The client compares the paths first |
| An update in place erased the previous job's id, whose retry was applied twice | A manifest of 0.4.0 has `job_id` but no `writes` | `job_id` counts as a write |

The digests of Python functions differ from those of 0.5.0, and a Parquet output treats a known id with another digest as
new. An update in place now refuses such an id, as a table does.

**Open.** A tester of retries (a model) found that an unnamed append of 0.5.0 is applied again if it was detached, which leaves
no marker, or if an input file is newer than its marker. No fix was written. A detached job looks like a reported one, and
nothing removes a marker of 0.5.0, so accepting newer input would refuse every later run of the script.
`tests/known_issues/test_unrecognized_retries.py` shows both.

**Cost.** The unnamed retry of an earlier release's append or update needs `--job-id`; the message names the id.

**Tests.** `tests/storage/test_stored_format.py`, and the last two tests of `tests/cli/test_overwrite_retries.py`.
