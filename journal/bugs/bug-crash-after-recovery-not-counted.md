# A job that killed its scheduler at dispatch crashed drivers without a limit

**Found by** a review of the code (a model).

**Symptom.** A planted SIGKILL in the first dispatch ended every driver whose workers joined after the job's recovery.

**Cause.** The marker that attributes a signal to a job was removed once the job waited only for workers.

**Fix.** A [second marker](../job-crashes.md) stays until a task commits. A job fails once 20 schedulers in a row have ended without one of
its tasks committing, whatever has ended them. It costs a lookup, a creation and a removal for each job after a takeover, and for every job
with several schedulers.

**Test.** `tests/faults/test_job_crashes.py`.
