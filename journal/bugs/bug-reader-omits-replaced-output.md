# Some patterns of a reader omitted an output that was being replaced

**Found by** a tester (a model).

**Symptom.** A glob for one shard or for the manifests, a list of directories under `allow_empty`, and a link named like `b.v2` each lost
that output.

**Cause.** The glob was matched against one invented file name. An absent path and a dangling link with an extension were never checked for
a marker.

**Fix.** `find_absent_output` checks every absent path and dangling link, and a glob is compared with all names that an output can have.

**Test.** `tests/sources/test_replaced_inputs.py`.
