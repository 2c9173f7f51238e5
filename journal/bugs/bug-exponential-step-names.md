# Planning took exponential time if CTEs redefined a column named `key`

**Found** by a tester (a model). With 12 CTEs that each use `key` three times, `explain` took 7 s instead of 0.8 s, and with 16 it did not end in 15 s.

**Cause.** The name of a step or of a hot key shows a computed key as its expression. The optimizer calls such a column `key`, so a user's
column of that name was expanded too, at each use and through every projection. The text was truncated only at the end, and that of a hot key never.

**Fix.** Each definition is described once and truncated to 200 characters. An operator's keys also share one walk of the plan: 1,500 keys had taken 2 s.

**Test.** `test_names_stay_short_if_many_projections_redefine_a_column_named_key`.
