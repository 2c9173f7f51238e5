# A chain of 80 cleaning steps was refused

**Found by** the author of [the fix of its planning time](bug-cleaning-steps-planning-time.md) (a model).

**Symptom.** 80 CTEs that each rewrite and filter the text are refused as nesting too deeply, with advice about `+` and `||`.
The limit depends on the plan: over 50 short rows, 80 steps are planned and 200 are not.

**Cause.** Planning exceeds Python's recursion limit.

**Tried.** Neither `--late-materialization off` nor, at 200 steps, `MATERIALIZED` avoids it. The message now also advises
splitting the chain into several jobs.

**Fix.** Planning raises the process's recursion limit to 2,000. Expressions may now nest 250 levels, and 300 are refused.

**Cost.** Planning such a chain takes 22 to 27 CPU seconds at 60 to 80 steps, mostly in the alternatives of late materialization. A higher limit
would turn refusals into very long waits: 300 steps are refused after 20 s, and 400 after 1 s. The largest accepted chain was not found.

**Test.** `tests/planner/test_chained_ctes.py`, and `test_deep_nesting_is_refused_with_a_remedy` for the message.

**Second fix.** A CTE of more than 170 operators in depth now becomes a shared subplan, like a deep table. That costs one exchange of its rows for
about 85 steps. 110 cleaning steps had come to exceed the depth of DuckDB's parser, which was reported as an invalid plan after 28 s.
900 simple steps are planned in 15 CPU s, and DuckDB itself refuses 1,500. Cleaning steps that rewrite the text cost about 0.2 s each.
The test is `test_chain_of_ctes_may_exceed_the_recursion_limit` in `tests/planner/test_growth.py`.
