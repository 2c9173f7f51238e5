# Upgrading stored jobs to format version 2

**Problem.** Plans, task records and exchange files changed, but what 0.3.0 stored must open. Keeping the old execution code
would have kept its wrong results too, so the driver plans an unfinished job again from its script. That costs its saved work.

## Check with the real release

0.3.0 wrote 30 small scenarios, and 0.4.0 continued them: an `--overwrite` killed at ten crash points, on a cluster and as a
local run; new outputs and in-place updates killed around the commit; committed, failed and bucketed jobs; eight spellings of a
relative path; and Python functions. The stored fixture had passed, but these found two kinds of fault.

| Fault | Cause | Fix |
|---|---|---|
| Five of eight relative paths failed with "no files match": `./in/*`, `in`, `in/`, a name with a comma, and a list that starts with an absolute path | Version 1 stores no working directory, and it was inferred from the first pattern, as a literal glob | Every pattern of the description is normalized, and matched as a glob or directory |
| Repeating an unnamed job started a second one. One of the two then failed on the taken output path, and an in-place update that was killed after its rename was applied twice. | The fingerprint includes the format version, and version 1 has no marker for in-place updates | An open job of version 1 is matched by its request, paths and modification times |

Two limits remain. `map_batches` generates another script, so its program is refused under the old job id, although
`partita wait` finishes that job. An in-place update that 0.3.0 had already cleaned up cannot be told from a reported one, and
is applied again, as it was in 0.3.0.
