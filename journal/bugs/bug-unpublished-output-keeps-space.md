# Output files of lost attempts kept their space on MooseFS

**Found by** a tester (a model).

**Symptom.** They were freed 11 to 16 minutes after their removal, so a retry on full storage found no room.

**Cause.** Only exchange files were truncated, because a program may still read an output file after its removal.

**Fix.** A file that was never published gets the suffix of an exchange file. That holds for the files of an attempt that raised, and at a job's cleanup for a file with one link whose size is in no manifest of the job. If a manifest is gone, no file qualifies.

**Rejected.** Comparing the change time with the modification time, which have whole seconds. **Cost** (not timed). One more listing of the job directory at the cleanup. **Limit.** The files of a killed attempt stay until its job ends.

**Test.** `tests/moosefs/test_space_release.py`
