# Several results were changed by a cast

**Status: fixed. Found by** a tester (a model), by reading the code.

**Symptom.** An Arrow function lost the offset of a `TIMETZ` and the mask of an array inside a list. A generator lost the nanoseconds of a zoned
timestamp, and 1e40 became an infinite `FLOAT`. The text `[1.5]` was rounded for `INTEGER[]`.

**Cause.** The check accepted whatever it had no rule for.

**Fix.** [One conversion](../result-conversion.md) runs before the call counts as a success.

**Test.** `test_exact_result_arrives_unchanged` and `test_inexact_result_is_invalid` in `tests/api/test_result_conversion.py`.
