# `partita_jobs` omits a job that a new driver only publishes (open)

**Found by** the author of [another fix](bug-unknown-job-published-twice.md) (a model).

**Symptom.** A job whose commit was decided before a takeover is counted in no final state. `unknown` usually arises that way.

**Cause.** `Job._finish` builds a final status only from a loaded run, and the scheduler retains no job without one.

**Rejected, untried.** A status without figures would also be passed to `FinalizeJob` and served to clients instead of the stored
one. The metric needs its own list of outcomes.

**Test.** `tests/known_issues/test_takeover_report.py`.
