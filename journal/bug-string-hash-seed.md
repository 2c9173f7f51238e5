# The hash of a string differed between workers

**Found by** a tester of the clients (a model).

**Symptom.** A deduplication by `hash(text)` or `" ".join(set(words))` kept each row once for each worker.

**Cause.** Each worker's fork server had a random hash seed.

**Fix.** The fork server and the client's process for constant calls get `PYTHONHASHSEED=0`, whatever the node's value is.

**Limit.** A hash that Python derives from an address still differs: that of a plain instance, of NaN and, in 3.11, of `None`.

**Cost.** An author of input can now prepare strings that collide in a function's `dict`, which slows it. Not measured.

**Test.** `test_string_hash_is_equal_in_every_process`.
