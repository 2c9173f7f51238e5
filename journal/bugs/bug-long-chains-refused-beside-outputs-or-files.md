# Long chains were refused with several outputs or several files

**Found by** a tester (a model).

**Symptom.** 400 tables with two outputs, and 400 CTEs over two files, were refused as too deep. 300 CTEs with two outputs failed the plan's check.

**Cause.** To merge the readers of several outputs, the planner inlined each shared subplan that only filters another one, including those that cut
a chain. For several files, it decodes a plan in which DuckDB has inlined all CTEs, to find the columns that matter.

**Fix.** A subplan deeper than `MAX_TABLE_DEPTH` is not inlined. If the plan is too deep to decode, all columns count as used.

**Test.** `tests/planner/test_growth.py`.
