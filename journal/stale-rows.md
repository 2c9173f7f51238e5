# Directed attempts to get a stale row

A reader who had not written the refresh or the retained runs read both, and then ran 82 directed sequences of about 400
jobs on an in-process cluster. Each result was compared with plain DuckDB's as text, so that -0.0 differs from 0.0.

## Findings

All came from reading; the random nights had found none. Each of the first four needs two nearly equal queries in a row.

| Finding | Cause | Fix |
|---|---|---|
| Stale values: `SELECT lo, hi, lo AS pick`, then `hi AS pick`, over an aggregate changed no row | Without an origin, the identity hashed each distinct attribute once, and no fingerprint said which column holds it | Hash the columns |
| Lost rows, also in Parquet outputs: two nested `unnest` calls gave 600 of 1,200 rows after a job that zipped the same lists | A derivation's steps were one flat list | Each operator states its operand count |
| Every refresh failed as corrupt after a key changed, in a self-union whose branches have different keys | Equal rows were numbered per key, so only the key hash told them apart | Such keys are not used for the comparison |
| A refresh failed where DuckDB succeeds: a changed filter raised an error on the stored measure of a row that the query no longer selects | The test of stored measures ran on all stored rows | It runs under `TRY`. For `error()`, see the second reader. |
| A leak: the table's files held `hash(account_id)`, or `account_id` itself as a measure, although the query dropped that column | Keys and measures were chosen by cost alone | The output columns must determine both, except for measures of wide columns and of Python calls |

A shorter key hash would not hide a key: routing needs 32 bits, which identify an IPv4 address. A secret salt would make
the runs specific to one table. A job that drops its key and that key's inputs now pays one more exchange of identities,
which was not timed. `clean.sql` and the nine benchmarked forms keep their comparison keys and their stage counts.

Wrong guess: `ln(0)` does not raise an error in DuckDB 2.0, so the first test of the fourth finding passed without the fix.

An uncompressed Parquet file in which one value is overwritten, with an equal size, footer and modification time, once kept its old row. That no longer
occurs: `FileSnapshot.version_id` includes the change time, also for the files of Partita's outputs. `tests/sources/test_unchecked_files.py` covers both kinds.

## Left as they are

- A `rejected-*` file that is damaged but keeps its size fails the refresh until `--full-refresh`, like a data file.
- Lengths and Python scores of rejected rows stay in the table's directory.
- The order of a `dict` is not part of a function's identity (evidence-for-reuse.md).

## Attempts that equalled DuckDB

| Kind | Tried |
|---|---|
| Query edits | Null and sort order, integer division, time zone, macro defaults, variables, enum order, lambda parameters, struct member names, aggregate arguments, `COLLATE`, set operations, exchanged join sides, `OFFSET`, thresholds up and down, `NOT IN` with NULL |
| Carried values | -0.0, map order, NULL against empty at each depth, a zero byte in a list element |
| Readers | Hive options, a file without the hive key, another first file, `union_by_name`, spellings of `filename`, CSV `nullstr` and `ignore_errors` |
| Files | Swapped, restored, hard-linked, a retargeted symbolic link, bad and then repaired, ties after each; Delta versions in any order and in unions; a table that reads itself |
| The table | deltalake's restore, also across a rewrite, optimize, update, append, added column and full vacuum; copied, moved and reverted tables; `rejected-*` files that vanish and return; all rows rejected |
| Errors | Casts, lambdas, JSON, patterns and scalar subqueries that fail only on removed rows |

Columns with the clock or `random()` were written again each night. Page selection, byte planes and the code digest were
only read. Jobs that write state at the same time were not tried.

## Random nights

Two property tests became one: the first drew all query forms but never damaged state, and the second damaged state but
wrote no table. A sequence takes about 15 CPU seconds on a loaded machine. Bugs were planted by patching one function, and
each seed that failed was then run without the patch.

| Planted bug | Sequences until a table differed from DuckDB's result |
|---|---|
| A run covers a file by its path alone | 1 |
| A stored row stays whatever the thresholds are | 4 |
| All carried values hash alike | 5 |
| A file version is identified by its path alone | 10 |

## A second reader

Another reader read the fingerprints, `optimizer/incremental`, shared calls, the range search and the sample, and compared
jobs on an in-process cluster with DuckDB as text. No job committed a wrong row. Three kinds of job failed where DuckDB succeeds.

| Finding | Cause | Fix |
|---|---|---|
| `f(text) <> '' AND f(text)::INTEGER IN (1, 3)` raised a conversion error | A shared or moved call makes the guard a comparison of a column. Outside a scan, DuckDB evaluates those last. | The printer repeats such a comparison under `COALESCE` if a later predicate can fail |
| A changed filter called `error()` for a stored row that the query no longer selects | `TRY` rejects `error()` | Such a filter stays in the core |
| The plan check refused a table whose wide column comes from a union on the right of a left join | The check dropped the union's branch number at the join | It keeps the constants of the right side |

Wrong guess: sharing no call in a filter that can fail. That split the text three times in a filter with a ratio,
and left the same failure above a window, where `compute_summaries_early` moves the call. The printer's list of calls comes
from trials: DuckDB also simplifies `x - 1 > 4` and `length(x) > 0`. A guard that it simplifies from other calls can still run late.

| Attempts that equalled DuckDB | Tried |
|---|---|
| Query mutations | 1,510 jobs in 98 sequences on shared state, about 70% into one table. Each step redrew one of 21 parts of a query, reverted it, or replaced a file. The parts were readers, unions, joins, windows, columns, filters and aggregates. One more job gave the third finding. |
| Shared calls and reused definitions | Left, full and ASOF joins, `ROLLUP`, `lag` defaults, lambdas, `TRY`, collations, unnamed structs, `unnest`, `arg_max`, materialized CTEs |
| Range search | NULL, NaN and -0.0; overlapping, empty and inverted ranges; strict bounds; strings, `COLLATE`, blobs, UUIDs, decimals, time zones; `ANY` and `ALL`; 16 searches in one query |
| Samples, forced on small inputs | An empty file, a quote in a path, a stored `file_row_number`, hive keys, `filename`, VARIANT, maps, guarded casts |
| Copied rows | Floats, structs, lists, maps, blobs, decimals, timestamps and partition columns, while a threshold changes |

Resuming was only read: a job's fingerprint hashes the script, settings and listings, and not the plan. Python functions and
damaged files under a sample were not tried.

## A third reader

This reader read the round's last changes, and submitted about 150 directed jobs. No refresh and no retained run gave a wrong row. The faults
were in the upgrade and in retried appends. Each was found by reading, and then reproduced.

| Finding | Cause | Fix |
|---|---|---|
| A migrated job of 0.4.0 with a clock filter on a hive key committed no rows | The new clock filtered a listing that the old clock had pruned | The migration fails |
| After the upgrade, a repeated append exited with 0 and wrote nothing | 0.4.0 kept the marker of a reported append | Refused if the earlier release recorded the commit |
| After a killed client, an append whose `SET VARIABLE` read a changed file wrote nothing | That file is in no listing | Refused as ambiguous |
| A killed local append was retried on a cluster, and killed before it printed. The next retry doubled it. | That path still removed the generated id first | It prints first |
| `--detach` exited with 5 after it had removed the id, so a later retry was a new write | The same order | The same steps as after a commit |

Hashing the variable's value was rejected: an unordered `list` or the clock differs in a true retry, which would double it.

Equal to DuckDB: CSV files with stated columns while the first file changes; a failed refresh, resumed after files were replaced;
a job queued across a rebuild of its runs; files listed several times; order-dependent aggregates after renames; renamed and linked
hive directories; changed partition values in an input's log; a skipped and then restored page; a count as partition column;
exchanges of long text and blobs with NULL and empty values.

Left as they are:

- After `--full-refresh` with another key, another program's restore, a refresh and a second change of the key, each refresh fails
  as corrupt until `--full-refresh`. The restored files have the earlier key's hash.
- The retry of an unreported append is reported as committed even if `current_date` has changed. Refusing it would also refuse
  every retry of a job that only stores `now()`.
- By reading: DuckDB itself reads the files of `SET VARIABLE`, so no listing check or precondition covers them.

## A fourth reader

This reader took up the last two items above, and the migration. Each finding came from reading, and was then reproduced on a cluster.

| Finding | Cause | Fix |
|---|---|---|
| A job that read its Parquet output only in `SET VARIABLE` was applied twice by its retry, and replaced a concurrent job's output | The client did not see that read, so the job had no generated id and no precondition | The variable's readers are resolved like any others before DuckDB evaluates it. With several `COPY` statements, such a read is refused. |
| After an unreported append, the next one with a later clock was reported as committed and wrote nothing | The clock is in no digest | Refused as ambiguous, also for a job of 0.4.0 |
| After `Session.execute("SET VARIABLE r = random()")`, two jobs wrote 0.39 and 0.13. DuckDB keeps one value. | Each job's script repeats the statement | Refused for `FROM`, the clock and random values, also through a macro |
| A resumed job computed a share of 2.0 where DuckDB returns 1.0 | It accepted a replaced file, but kept the total that a variable had read from the earlier content | A job with such a variable accepts no replaced file |
| A migrated job with `WHERE value = getvariable('latest')` committed no rows, where DuckDB returns one at either time | The variable read a new file that the stored listing lacks. The earlier fix covered only partitioned inputs. | No job that pins the clock is migrated. It would have recomputed all tasks anyway. |

Rejected options:

- Refusing a retry only after the date has changed would still lose the rows of an hourly job. The price of the chosen rule is that
  an unnamed job that only stores `now()` needs `--job-id` for its retry.
- Replacing a session's variable by its value would change the script, so a retried program would append twice.

Sixteen table jobs equalled DuckDB while a variable from a file changed, became NULL and changed back. It was a threshold, an
aggregate's argument, a list, and part of a macro. `delta_scan` in a variable fails without DuckDB's extension, which was not tried.

Left as they are, by reading:

- DuckDB lists a variable's files again after the check, and the checks of tasks do not apply to them. `glob` and `read_text` are not resolved.
- If the clock selects other partitions at a retry, the input has changed, so the retry is a new write.
- A failed job that is repeated with its `--job-id` keeps its variables, like its clock, even if a file that only a variable reads has changed.

A fifth reader reviewed these three and changed none. The second is the documented rule for changed input; refusing it would stop each
nightly append after an unreported one. The third gives the result of the first submission. In one trial, an append with the clock was
retried while its first job was unfinished. That made two jobs for one table version, and only one committed.

## A reader of nightly deduplication

This reader **found no wrong result** and changed no source. The reading covered the guard for CSV casts, hot-key filters and their
retained runs, narrow queries, task splits, the merged readers of several outputs, skipped files, the file catalog and the dataset API.

| Attempts | Tried |
|---|---|
| 41 CSV casts | Filters that exclude the first file, `union_by_name`, stated types, views, macros and variables. 38 equalled DuckDB; three were refused for a virtual column or `CREATE TYPE`. |
| 556 jobs, in sequences of up to four nights with injected faults | Eight forms of deduplication and membership tests. Up to 95% of a file's rows had one key. Keys were NULL, collated, floating-point, nested or intervals. Files were added, replaced, renamed, removed and truncated. 281 jobs reused runs, 175 had three outputs, 118 had bad files, and 260 left ties to the file order. |
| 14 comparisons through the Python API | A refresh while a function's variable changes, `map_batches` and `limit` under several outputs, shards, buckets and bad files |

Eight results differed from the reference, and none was a fault:

- In seven, DuckDB changed the sign of a zero or a NaN, under `DISTINCT ON` or two deduplications. The job had the same rows with their
  stored values. The last 316 jobs had no such signs.
- Two outputs that filter one dataset on its `random()` column overlapped. That is DuckDB's behaviour for a view, and the reference states it.

All inputs were small and on a local disk. The read cache was only read.

## A needless rewrite in random nights

Seed 80200102 rewrote its table on the fifth and last night, and named a changed filter although the query was the same. The rows
equalled DuckDB's on every night. `id % 7 > 0` was a late filter, and its early copy under `TRY` had stayed in the core. Both have one
fingerprint, so repeating the stored choice moved both and never matched. Estimates gave the stored layout again until the sampled
width of the text fell from 278 to 100 bytes. The planner now also tries the stored fingerprints without those that moved too many
filters, under the same compatibility check. That night reuses all three rows. Separate fingerprints would have changed stored
layouts. A directed test with a simpler query passed without the fix, so the regression test runs the seed.

Seed 92015 had the opposite cause. The first guess was the new price of a broadcast, but the seed fails without it. `push_filters` copies a
filter that can fail only if its inputs are under 256 bytes wide, and a filter is late from 128 bytes on. So the copy was a stored late
filter, and vanished when the text grew. The disjunction that replaces the copy of a wide filter vanished likewise when the text shrank.
The planner now derives either again from the original. Dropping the copies instead was rejected, because one may guard a filter that precedes its original.
