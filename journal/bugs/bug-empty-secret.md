# An empty secret admitted any peer

**Status: fixed. Found by** a tester (a model).

**Symptom.** After an interrupted restore left an empty `secret`, a user who could not read it passed the handshake. `doctor` reported no problem.

**Cause.** `load_secret` returned the existing file without looking at it.

**Fix.** Every node and client requires 64 hexadecimal digits, which also rejects a truncated or zero-filled file. Replacing the file automatically
would race with the other drivers. `doctor` also names each group or user that may read the secret but not write to the storage directory, and a world-writable one.

**Test.** `tests/cli/test_secret.py`.
