# Frozen mounts delayed or failed a job that had healthy workers

**Found by** a review of the scheduler (a model).

**Symptom.** A task whose duplicate went to a second frozen mount waited 60 s for a third attempt. A function that blocked on a frozen mount
failed the job at a short stall timeout, although its duplicate progressed.

**Cause.** Each attempt counted as evidence that the task's own files block, and a function's stall counted regardless of its worker's
health.

**Fix.** Within the budget of blocked writes, a duplicate on an overdue mount does not count if it has neither progress nor a blocked read.
Ignoring every such attempt would bring back the [cascade on a frozen server](../speculation.md). A stall on an unhealthy worker does
not count while the task has an attempt on a healthy one. A mount is unhealthy only after 10 to 23 s, so a shorter stall timeout still fails
the job.

**Test.** `tests/scheduler/test_frozen_mounts.py`.
