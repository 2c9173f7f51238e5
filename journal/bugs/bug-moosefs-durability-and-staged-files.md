# Two limits that remain: MooseFS's defaults, and readers that skip invalid files

**Found by** a developer (a model), by reading the code.

**MooseFS.** Its default settings lose confirmed writes at a power loss. A node can read two of the three settings: on
MooseFS 3.0.117, the request `ANTOAN_GET_CONFIG` needs no session, and returned 1 and 0 for the default
`CHANGELOG_SAVE_MODE` and `HDD_FSYNC_BEFORE_CLOSE`, and 2 and 1 for the durable ones. The query went to the servers' own
ports.

**Why 0.7.0 did not refuse** (later releases [do](../moosefs-durability-check.md))**.** The third setting, `chattr +S`, is not visible, and writes were lost without it, so a passed
check would prove nothing. A refusal would also stop every existing cluster with default settings, until its operator
accepts severalfold slower commits.

**Why no client can make a write durable.** In MooseFS's source, the master syncs a change to its log only under `CHANGELOG_SAVE_MODE = 2`
(`changelog_mr`), and a chunkserver syncs a written chunk only under `HDD_FSYNC_BEFORE_CLOSE`, in a background thread (`hdd_delayed_ops`).
Neither condition depends on the request. Reading back is answered from the servers' memory, and a wait for their kernels' writeback would
be a guess. Only a refusal remains, so no fix keeps clusters with default settings running.

**Staged files.** `pyarrow.dataset(..., exclude_invalid_files=True)` over a tree that contains a storage directory skips the
guard and returns unpublished rows. A name that PyArrow ignores for the staged directory would not help, because the tasks'
files in `work-ID` are valid Parquet too. Hiding them needs another layout of the storage directory, which was not
attempted.

**Test.** Both are expected failures in `tests/known_issues/test_storage_readers.py`.
