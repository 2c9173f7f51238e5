# A program's memory grew with each job

**Found by** a tester (a model).

**Symptom.** A client grew from 244 to 878 MB over 2,880 appends.

**Cause.** Each call of the API ran in a new thread, and the native allocators kept memory for each arena or heap that such a thread had
used. Between 100 and 700 appends, the resident size rose from 286 to 387 MB, and malloc's live bytes by only 11 MB. `malloc_trim`,
`MALLOC_ARENA_MAX=1`, PyArrow's `release_unused` and decoding checkpoints without threads each left most of the growth.

**Fix.** Calls reuse their thread, unless it was abandoned. The same appends then took the client from 279 to 312 MB, with 290 to 308 MB in
between (one run each). About 16 KB for each distinct reader call remain, for which a session keeps an empty table.

**Test.** `tests/client/test_call_threads.py`.
