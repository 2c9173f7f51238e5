# The error of a refused task commit quoted the whole record

**Found by** a tester (a model).

**Symptom.** Under a quota, the message had up to 4 KB of encoded text.

**Cause.** Python's error for `symlink` includes the target, which is the record.

**Fix.** The error names only the path.

**Test.** `tests/storage/test_inline_records.py`
