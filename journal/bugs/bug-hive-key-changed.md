# A hive key changed with its detected type

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** `day=26-01-02` became the year 26, and `shard=0x1F` the number 31, as in DuckDB.

**Cause.** The checks of detected types covered stored columns only.

**Fix.** A query that uses such a key is refused unless the call states `hive_types`.

**Test.** `tests/sources/test_hive_key_values.py`.
