# `cluster start` lost its options or its nodes on full storage

**Found by** a tester (a model).

**Symptom.** A repeated start deleted the saved options. A first start waited for 60 s, named no cause and killed its nodes.

**Cause.** The file was unlinked before its write. A worker waits until it can probe its mount, and only its log said so.

**Fix.** The file is replaced by a rename, and only if it differs. After 5 s the command probes the mount itself. If it is full, it says so and leaves the nodes running.

**Test.** `tests/cli/test_start_on_full_storage.py`
