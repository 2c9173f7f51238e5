# An outer range join from a small input to a large one was refused

**Found by** a tester (a model).

**Symptom.** `bins LEFT JOIN pages ON score >= low AND score < high` exited with 3, although the manual says that inequality joins with a small side
run. So did full, semi and anti joins, and `EXISTS` from a small input.

**Cause.** Only the side that a join neither preserves nor tests could be broadcast.

**Fix.** `split_preserving_joins.py` gives the small input row ids. An inner join finds the matched ids, and a join on them yields the unmatched rows
or the test's result. An outer join therefore reads its large input twice, and stores it if it is more than a scan. For 100 million rows and 10 bins,
the inner join's stage took 3.4 s, and the left join's two stages 3.2 and 6.6 s (one run each). Within the step of a recursion, such a join is still
refused.

**Test.** The last five cases of `tests/planner/fixtures/joins.sql`.
