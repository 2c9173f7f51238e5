# The next update was refused after `resume` and `gc`

**Found by** a developer (a model), from the code (`bug-overlapping-append-regressions.md`), and then reproduced.

**Symptom.** An unnamed in-place update was resumed with a repaired lookup file. After `gc`, the next batch was refused as its retry.

**Cause.** `gc` removed the listings, and the client found no input in the update's manifest.

**Fix.** `gc` keeps the listings of an unnamed update that was resumed with replaced files.

**Cost.** One file stays for each such job. **Test.** `test_next_update_runs_after_resume_and_gc` in `tests/delta/test_resumed_writes.py`.
