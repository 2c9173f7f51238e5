# The driver's time was cubic in the iterations of a recursion

**Found by** a tester (a model).

**Symptom.** The driver's CPU time rose from 1.8 s at 50 iterations to 67 s at 500. It repeats with `UNION`, but not with `UNION ALL`.

**Cause.** Each iteration reads all earlier ones. After each task set, `release_unneeded_files` tested the inputs of all its inputs, each with two levels of consumers.

**Fix.** It skips an input whose own consumers are incomplete, and tests each set once. It releases the same files in the same order. With a sampling profiler,
500 iterations cost 24 s. A quadratic part remains, since each iteration resolves the files of all earlier ones.

**Test.** `test_search_for_unneeded_files_is_not_cubic_in_the_iterations` in `tests/scheduler/test_iterations.py`.
