# One slow attempt split a whole stage

**Found by** the simulator, seed 930091 with `--state --slow-writes --functions`, after a change to the order of storage calls had altered its schedule.

**Symptom.** Two of five jobs missed the liveness deadline. Tasks kept committing and the rows stayed exact, but a job of higher priority held the only unit
of a resource for 1,250 s, and ran about 1,200 tasks.

**Cause.** A stage gets a size limit when its median task is too slow. With one running task, that median was a single timing. One slow attempt
then set a limit of a seventieth of its size, and every waiting task was cut to it. The pieces could not raise the limit, because their fixed cost exceeded it.

**Fix.** While tasks of the stage wait to start, the limit needs two timings. In 48 schedules with those options and the same limit, splits fell from 1,572 to 1,270.

**Cost.** A slow stage that has one slot runs its first task unsplit. That task can still commit prefixes.

**Test.** `test_one_slow_attempt_on_the_only_slot_does_not_split_the_waiting_tasks` in `tests/scheduler/test_resizing.py`, and the seed in `tests/simulation/test_slow_writes.py`.
