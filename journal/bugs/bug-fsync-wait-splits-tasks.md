# A wait in fsync made tasks smaller

**Found by** the simulator, seed 930091 with `--state --slow-writes --functions`, which missed its deadline of 1,500 s. That was taken for
too much work, until a reviewer (a model) traced it.

**Symptom and cause.** A stage is split if its median task takes over two minutes. That time included the final wait in fsync, both for
committed tasks and for running ones. Each piece waits again, so on slow storage the split added waits. The rows stayed exact.

**Fix.** Both estimates end at the first heartbeat that reports the fsync. Up to one heartbeat interval of the wait still counts, as does
that of a group. A measurement by the worker would be exact, but adds a field to every task record, for one second in 120.

Other changes have since altered that seed's schedule, so that it passes without the fix. These figures are of 0.7.0 (35404bd1):

| | Pieces of splits | End of the schedule |
|---|---|---|
| Without the fix | 1,257 | Deadline missed |
| With the fix | 877 | 1,191 s, no violation |
| Without slow writes, either version | 582 | No violation |

**Test.** `test_stage_that_waits_in_fsync_is_not_split` in `tests/scheduler/test_resizing.py` fails if either estimate includes the wait.
`tests/simulation/test_slow_writes.py` runs the seed, with the same deadline.
