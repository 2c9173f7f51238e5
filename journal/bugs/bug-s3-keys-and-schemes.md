# An unrelated key, or the scheme s3a, made an input unreadable

**Found by** a tester (a model).

**Symptom.** The key `Icon\r`, which macOS creates, failed every glob over its directory without being named. A log that named its files with `s3a://` was refused.

**Cause.** obstore rejects a whole page for one such key. Log paths accepted only `s3://`.

**Fix.** botocore lists such a directory. Only a read of that key fails, and names it. `s3a` and `s3n` mean `s3`.

**Test.** `tests/object_store/cases/test_refusals.py`
