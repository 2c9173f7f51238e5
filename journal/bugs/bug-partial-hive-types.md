# `hive_types` for one key turned off the check of the others

**Found by** a tester (a model).

**Symptom.** With `hive_types = {'shard': 'VARCHAR'}`, the key `day=26-01-02` was read as the year 26.

**Cause.** The check was skipped if the option was present, although DuckDB detects the types of the keys that it omits.

**Fix.** A key is checked if its type differs from that under `hive_types_autocast = false`, which costs one more binding.

**Test.** `tests/sources/test_hive_key_values.py`.
