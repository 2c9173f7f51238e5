# The parts of a divided hot key saw different rows on the other side of a join

**Status: fixed. Found by** a reader of the planner (a model), as a lead.

**Symptom.** In `pages LEFT JOIN (SELECT host, draw_label(max(size)) ... GROUP BY host)`, the 18,004 pages of one host got four labels instead of one.

**Cause.** If the other side is already partitioned on the join key, it runs in the join's stage. Each part of a hot key then evaluates it again.

**What did not repeat.** `any_value`, `arg_max` with ties and a sum of `DOUBLE` gave one value in all 36 runs of the real scheduler with a divided key, 33 of them with injected faults.
A task has one thread and reads its files in a fixed order. Nothing guarantees that across a spill or a recomputed producer, so the fix covers them too.

**Fix.** An input is divisible only if the other sides have one valid result (`optimizer/distribution/divisibility.py`): no Python function, no tie that file order leaves open, and no floating-point sum.
Otherwise, beside an input of 512 MiB or more, the planner stores the other side in an exchange, and the input is divisible again.

| Option | Outcome |
|---|---|
| Never divide such a join | One task would join a whole hot host to its `avg`, at any size. Chosen below 512 MiB, or if the other side is the larger one. |
| Always exchange the other side | Small jobs would pay for a stage that cannot help them. Chosen from 512 MiB. |

**Cost.** One more stage for those joins, which was not timed. `examples/clean.sql` has none.

**Test.** `tests/planner/test_divisibility.py`.
