# One way to read

**Problem.** Five bugs had one cause: SQL reached a file that Partita had not listed. `glob()` fell back to DuckDB's listing after any
refusal, and so did a path in double quotes. `histogram('f.parquet', x)` and `json_execute_serialized_sql` were never seen. Each miss was
silent: no input record, no check for a replaced output, no update in place.

## Enforcement

What DuckDB 2.0.1 does, by experiment:

- `enable_external_access = false` covers opens and globs, and cannot be undone. `allowed_paths` cannot change afterwards.
  `disabled_filesystems` cannot be undone either.
- `allowed_paths` took 2.0 s for 100,000 paths.
- `allowed_directories` turns `x://` into `x:///`, and no URL with a `..` component passes. The URLs of CSV pieces now allow for both.
- `read_text`, `read_json_objects`, `sniff_csv` and the Parquet metadata functions bind without an open. `read_duckdb` and `read_single_*`
  do not, and `read_duckdb` also opens a `.wal` file. These four, which the manual never named, are now refused.

| Option | Outcome |
|---|---|
| One database, whose `allowed_paths` grow | Impossible, see above. This was the first guess. |
| Bind again in a new database whenever a variable needs more files | Not enough. The k-th of n variables runs n - k + 1 times, and a random choice of files need not converge. |
| A registered file system for all reads | Not built. It serves only URLs, whose prefix would show in `filename` and `file_name`. |
| Macros that shadow the table functions | Not built. `system.main.glob` inside a string passes. |
| A database without access for binding, and one for each variable over files | Built first (`984000ef`), and wrong: see below. |
| **Discover the paths in a pass with access, then bind again in one database that allows only them** | Chosen. Schemas, samples and file checks use another connection, on which only generated SQL runs. |

The database for each variable needed a copy of the script's state. Values moved through Arrow, which carried all columns of
`test_all_types()` in 13 ms each, and definitions ran again. The wrong guess was that a type's name and a definition's text are the whole
state. A tester lost a collation and the sign of a zero, and got other macros, since DuckDB evaluates a default at `CREATE MACRO`. A copy
through a database file was not tried again: it would also have to be proven equal, and would copy each variable for each later one.

Now the values that count come from one database that runs the statements in order, so nothing is copied:

- The first binding has no access. It restarts at the first variable that opens a file.
- If a later variable may read files too, a pass with access collects their paths. It evaluates a variable over files only if a statement
  may read it, and its values are discarded. So it may be wrong or incomplete, which costs a restart and no row.
- A second restart also allows all matches of `glob()`, so that a random choice among them converges. Other random paths are refused
  after three restarts for one statement.
- A file stays allowed for the later statements. It is a recorded input, and a reader of it that Partita has not replaced is refused.

A session's own connection still has access, because it reads results. It only describes a dataset, which each job binds again.

`partita explain`, five alternating runs on 4 cores at a load average of 90 on 32, in seconds:

| Script | Before | After |
|---|---|---|
| One reader | 0.89, 0.67, 0.68, 0.85, 0.99 | 0.72, 0.69, 0.71, 1.04, 1.03 |
| One variable over a file, in a database of its own | 0.85, 0.88, 1.12, 1.22, 1.46 | 1.17, 1.44, 1.19, 1.65, 1.81 |

The same on 3 cores at a load average of about 60, three alternating runs. In a chain, each path is the value of the previous variable.

| Variables over files | A database for each | One database |
|---|---|---|
| 1 | 1.59, 1.77, 1.60 | 1.11, 1.15, 1.11 |
| 50 | 11.41, 11.43, 11.63 | 3.39, 3.29, 3.24 |
| 100 | not measured | 5.28, 5.28, 5.73 |
| A chain of 50 | 11.69, 10.77, 11.41 | 3.61, 3.80, 3.94 |
| A chain of 100 | not measured | 6.59, 7.00, 7.18 |

## The checks of `glob()`

Refusing all that a reader refuses would hit `glob('out/*')`, which matches `_manifest.json`, and any script that filters the names. So a
check that concerns an omission applies at once: a replaced output, a missing file of a manifest, a dangling link. A check of a surplus
file applies when a reader is given that path. At first only the path connected the two, which refused a literal that equalled such a
match. Now a reader is exempt if its path reads no variable that depends on a path function (`binding/path_origins.py`).

## Absent outputs

The listing and the test for an update in place both matched a glob against one invented file name. They now ask whether the glob and the
set of all names of an output intersect (`sources/output_names.py`). "Any name below the output" would have been simpler, but then
`lake/*/*.csv` needs a job id to overwrite the Parquet output `lake/out`.

## The job's own output

A directory is identified by its device and inode number, and an absent one by its nearest existing ancestor and the remaining names. Each
MooseFS or NFS mount has its own device number, so there the mount's source replaces it. The inode number alone would make the roots of all
ext4 disks equal. A data file with the commit id in its name needs a job id too, even if it is a copy. The input record omits it
only if its directory has the inode number of the output's, because a copy is still an input after the overwrite.
Identifying 10,000 local directories took 0.4 s, which a table's `--overwrite` now pays as well.

Not recognized: an output that does not exist yet, through a mount that names the same file service by another source.
