# `verify` reported a lost chunk as an outage

**Found by** a tester (a model).

**Symptom.** It exited with 5 at the first such file, and omitted the other problems.

**Cause.** Both give `EIO`, and `verify` passed the error on.

**Fix.** It repeats the read, and between the reads it reads the manifest or the log entry without the page cache. If those succeed, the file has a problem. A lost manifest or log file is compared with a data file in the same way. The probe is a read, because the user may lack write permission.

**Limit.** Without `mfstimeout`, a read can block for over 60 s, and the command then still exits with 5.

**Test.** `tests/storage/test_unreadable_outputs.py`, `tests/moosefs/test_verify_lost_chunk.py`
