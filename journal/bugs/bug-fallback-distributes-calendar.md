# A switch for a hot key failed the job's calendar

**Found by** a tester of the memory fallback (a model).

**Symptom.** A job joined the median of each day to a calendar of four years from `WITH RECURSIVE`. The median of a hot day made it switch, and 46 s later it failed with "has not ended after 1,000 iterations".

**Cause.** A job has one fallback plan, which turned every recursion into stages, whichever operator had run out of memory.

**Fix.** A recursion with at most one row in each iteration stays in one task. Its fallback then has no loop, so the job also keeps its switch by size.
A recursion with several rows in an iteration still becomes stages, because the planner cannot tell which operator will lack memory.

**Test.** `test_calendar_stays_in_one_task_after_a_switch` in `tests/planner/test_memory_fallback.py`.
