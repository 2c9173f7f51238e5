# Damage to a table's log, and the constraints of other writers

## A lost last entry

Without its last entry, a table looked like one whose last commit was unfinished, so jobs read or extended the previous version.

| Option | Outcome |
|---|---|
| A pointer to the latest version | It would be rewritten in place, and a late writer could move it back. |
| Delta's `VERSION.crc` file | It is in the log's directory, so a bad restore or copy loses both. |
| **An empty `_committed` in the version's directory, after the link** | Costs one create and one fsync for a commit, and one listing of `_data` for a plan. |

A mark beyond the log's end is damage only if a second listing of the log still lacks the entry, since a commit can fall between
the two listings. If another program has since taken the version's name, the mark beside its entry shows that too.

0.6.0 and earlier wrote no mark, but their version's directory with its manifest remains beyond the log's end. 0.6.0 creates
`.VERSION.pending` before the link and removes it before the outcome, so with that file the commit is unfinished. Without it, a lost
entry and a driver that was killed just after it moved the directory leave the same files (`publish_after_rename` in
`interrupted_commits_0.6.0.tar.xz`). Both are refused, with both remedies. Only the job itself passes, so that it can finish its commit.

## Checkpoints

| Option for a checksum | Outcome |
|---|---|
| A file beside the checkpoint | Not built. Another program may write the same version's checkpoint again, which would look like damage. |
| **Parquet's page CRCs** | deltalake writes none, so PyArrow copies the file with them. The same check covers any other writer's CRCs. |

`verify` also compares the JSON statistics with the remaining entries. Nothing checks the statistics of another program's
checkpoint without CRCs once its entries have expired, or its `stats_parsed`.

An unreadable checkpoint is refused with its remedy instead of being bypassed. deltalake fails on it too, so a version that we
committed on top would be unreadable for others.

A full refresh used to checkpoint the previous version only if a manifest showed damage. Another program's entry has no
manifest, so the checkpoint is now unconditional.

## NOT NULL

An overwrite replaced the schema with a nullable one, and an append was refused. Refusing both would have hit every table that
was created from a schema with a required field. So the sink compares Arrow's null counts, and the constraint is part of the
files' tag: a refresh can restore a deleted row that no task reads. `CHAR(n)` and `VARCHAR(n)` are in no protocol feature, only in
a field's metadata. Refusing them stopped jobs that 0.6.0 had run, so the sink compares the lengths too.

## An empty partitioned output

Its one file had no hive directory, so DuckDB detected no keys in a glob over several outputs. It is now under
`KEY=__HIVE_DEFAULT_PARTITION__`. Measured with DuckDB 2.0, Polars 2.2 and PyArrow 27:

| The file | Before other outputs in a glob | Alone |
|---|---|---|
| Stores the keys | PyArrow cannot merge the types, and DuckDB changes the column order | Polars has the types |
| **Omits them, like its siblings** | All three are right | The keys are `VARCHAR` |

An output with hive directories cannot be overwritten, which left a job stuck after one empty night. Permitting it is not enough: a reader
that has listed the directory of NULL keys would find the new output's rows with NULL keys there, and only those. So the file
is below `empty/`, which no output with rows has. All three readers find the keys at that depth. With `KEY=NULL` instead, Polars and
PyArrow read every key as a string.

Alone, PyArrow raises an error for both. Partita takes the keys' types from the manifest, so `day + 1` still binds on an empty night.

## Rules and limits

The details behind [refresh.md](../docs/internals/refresh.md), for format version 5.

- The plan checker proves that both sides of `Difference` are routed alike, and that each position belongs to its source.
- Each page of a table file has a CRC, and the file's name holds its checksum and its footer's hash (`file_suffix.py`).
  Tasks verify the footer and the pages that they read, and the whole file before they rewrite it. A damaged data file
  fails the job. The rows of a damaged `rejected-*` file match nothing, and a damaged deletion vector is written again.
- Before the commit intent, the driver checks the size and footer of each file that the version keeps, and the CRC of each
  kept deletion vector (`kept_files.py`). Above 2,000 files, snapshot tasks do that after the last stage. The driver then checks
  only the files that they could not confirm, or confirmed more than 5 minutes ago. In a resumed job it checks all.
- The commit fails unless the new version's live and rejected rows add up to those that the core selected, as the
  [ledger](../docs/internals/ledger.md) counted them.

`python -m tests.delta.nights FIRST_SEED COUNT --processes N` draws query forms, nightly changes, other jobs over the same
inputs, and faults of nodes and state. It compares every result with DuckDB.
One in ten seeds of the [fuzzer](../docs/internals/fuzzing.md) refreshes a table.
