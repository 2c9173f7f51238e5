# Another program's glob omitted an output during `--overwrite`

**Found by** a tester (a model).

**Symptom.** A driver died between the two renames, and DuckDB's `lake/*/*.parquet` returned the other days without an
error.

**Cause.** The path is absent then, and only Partita reads the hidden marker.

**Fix.** A visible sibling holds an invalid Parquet file from before the first rename until after the second. Its name
starts and ends with the output's, so that `day=*` and `*.parquet` match it. The file is a link to the staged manifest, so a
late driver cannot create one after the outcome.

**Rejected.** MooseFS lacks `RENAME_EXCHANGE`, and a late driver would undo it. A rename replaces only an empty directory,
which readers skip. A symbolic link that resolves only between the renames would not resolve for other users. None of these
was built.

**Still open.** A pattern that spells out the output's name, such as `lake/*/clean/*.parquet`, matches no sibling. A listing
of the parent can also precede the guard, or a partition filter can exclude it.

**Cost.** Such globs fail during each overwrite, and after a driver's death there until another finishes the commit, even if
the output is present.

**Test.** `tests/storage/test_replacement_readers.py`.

## Second attempt: none is possible on the supported file systems

A reader resolves `lake/1/clean` by name, so that name must hold the old or the new output at every moment.

| Way | Why not |
|---|---|
| One `rename` | POSIX replaces only an empty directory. |
| `renameat2(RENAME_EXCHANGE)` | MooseFS and GlusterFS answer EINVAL ([measured earlier](../commit-protocol.md#overwrite)), so the fault would stay where clusters run. On a local disk it is not idempotent: a paused driver that repeats it puts the old output back, and readers see old rows after new ones. |
| Exchange the files inside the directory | Readers would get a mix of both outputs. |
| A symbolic link as the output | It can be replaced atomically, but DuckDB's `**` skips links, so `lake/**/*.parquet` would always omit the output. |
| An invalid file at the path between the renames | The directory that holds it is not empty, so it needs two more renames, each with the same gap. |

This is reasoning from those measurements; nothing new was built. A Delta table has no such gap.

DuckDB's glob also skips a `PARTITION_BY` directory that it cannot list, and returns the other rows. That happens in the reader, on an intact output, at any
time after the commit, so no writer can prevent it.

**Tests.** Both are expected failures in `tests/known_issues/test_foreign_globs.py`.
