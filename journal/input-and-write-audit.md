# Directed audit of listings, write identities and the log reader

A reader who had not written this code tried to obtain exit code 0 with wrong data.

## A change just after a large listing

**Problem.** On MooseFS with 5,102 files, a file was rewritten as two right after `run --detach` returned. All 3 jobs
committed 500 of 1,000 rows. The listing's time was read after the names and rounded up, so the rewrite counted as earlier.

| Option | Outcome |
|---|---|
| Round the time down | Fails a job whose input was written in the same second as its submission. Not built. |
| Read every version in recently changed directories | Still fails after a rewrite in place, which leaves the directory unchanged. Not built. |
| Always list twice | Doubles the cost for idle input too. Not built. |
| **Read the clock a tick after the listing's start; list again only if a directory may have changed** | Chosen. Files that only the second listing has get versions, so a crawler fails no job. |

All 3 jobs now fail and name the file. Their submission took 2.2 to 2.7 s instead of 1.4 to 1.8 s. Seconds to list 300,000
local files in 100 directories, in three alternating runs on a busy machine:

| | Before | After |
|---|---|---|
| Idle | 1.22, 1.37, 1.56 | 1.40, 1.38, 1.81 |
| A directory changed just before | 1.18, 1.12, 1.64 | 2.73, 2.85, 3.07 |

A `chmod` still fails such a job: without an earlier version, it looks like `cp -p` over the file. The inode numbers stay
too, because the files of a directory that is renamed into the path keep their change times.

## A rewrite between the names and their `stat` calls

Up to 5,000 files, and on other mounts, a file that was split in that interval was recorded in its new version, without the
file that got its other rows. Version 0.4.0 has the same interval. Comparing change times would need the clock of every mount,
and a wait of a second on MooseFS. So the names are listed again after the `stat` calls, until no file is new. Tasks check the
versions later, so each held throughout that last listing. Failing after four repetitions would fail every job beside a fast
crawler, so the files that only the fifth listing has are accepted unconfirmed.

## Other findings

| Finding | Fix |
|---|---|
| Two queued in-place updates of version 0.4.0, `+ 1` and `+ 10`, both exited with 0 after the upgrade, and 1 became 11 | The precondition comes from the commit id in the names of the listed files |
| A Python program that submits an append without waiting never reported it, so every identical later run wrote nothing | Closing the session detaches the job |
| No overwrite marker for a name above 219 bytes, or without space | A hash in the marker's name; the job fails and keeps the old output |
| A marker's members could be removed while a listing read them | The listing looks the output up again. Found by reading; it has no test. |
| A bad file that was restored between its last read and its `stat` stayed skipped | The first failed attempt's change time counts |
| No wait for a whole-second modification time if the job directory's time had a fraction | Compare with a margin of a second |
| `--max-deleted-rows 100` meant 100%, and so no limit | The percent sign is required |
| An empty checkpoint file, or `NaN` in the statistics, made a table unreadable; deltalake reads both | Both are ignored |
| The simulator exempted any outcome of an expired entry in a renamed table | Only a failure whose message says to check the log |

Detaching at interpreter exit was rejected: `atexit` cannot see the exit code, so a terminated program's retry would append twice.

## A paused driver deleted a committed version

Table schedule 28901853, one of 16,000: a driver paused before its verdict. Another committed the version, the job's records
were removed, and its id was reused. The first driver then saw the version as a conflict, won the verdict's name in the new
job's directory, and deleted the version's files. Version 0.4.0 has the same code. The verdict is now written only in the
directory of its own submission, and files are deleted only while the staged entry exists and is in no log.

## Attempts without a finding

- Hand-made logs gave deltalake's file counts: multi-part, incomplete and V2 checkpoints, one without statistics, a stale
  `_last_checkpoint`, compaction files, CRLF, encoded partition values, unknown actions, restore and optimize. Both refuse
  gaps and unknown features. Both compare the paths of `add` and `remove` as text, and accept an empty entry.
- Polars read a table with deletion vectors from our checkpoint, without the earlier entries.
- Identical appends, named and unnamed, alternated between local runs and a cluster. Ids of version 0.4.0 were recognized.
- A refresh and a vacuum after another writer's restore were exact.
- `verify --storage` failed for a flipped bit and a missing file, in both output formats.
- By reading only: the catalog is searched after the permission check, its key covers what the content checks use, and
  retries bypass the read cache.

## Left

- Only 129 files of a large listing are checked to lie on the mount whose clock was read.
- By reading: the backup path of an overwrite also lies in the record directory. A driver that pauses just before that rename,
  while the records are removed by hand and the id is reused, could move the current output there. Since [fixed](late-drivers.md).
- A log with a checkpoint and no entry is not recognized as a table. Since [fixed](late-drivers.md).
- A named append whose rows a restore has removed still counts as applied, as any Delta `txn` does.

## Second audit: what a reader detects

Generated listings of 2 to 12 small files drifted in dialect, header, types, date formats, column order, field ids and hive
values, under random reader options. About 10,000 were read file by file and compared with one DuckDB scan; every difference,
and 600 further listings, ran as jobs. They found one wrong result. Directed attempts after reading DuckDB's JSON binder found the others.

| Finding | Fix |
|---|---|
| Tasks state the detected JSON types with `columns`. With one column, DuckDB then detects for each file whether it holds records, so a file with `{}`, a scalar or 300 keys gave whole records as text | `records = true`. A stated column with one sampled file is sampled again. |
| `columns` casts dates, and detection parses them. After 32 files of ISO dates, `24-01-02` became the year 24, and under `ignore_errors` `13-02-2024` became NULL | The content check fails the job. It reads `DATE` and `TIMESTAMP` fields once more: 35 to 39 ms of its 85 to 102 ms of CPU time for 41 MB. |
| A `.geojson` file makes DuckDB flatten the later `.json` files too | Such a listing is sampled again |
| The content check rejected an empty CSV file under `header = true` or `names` | Empty content is not checked |

Sampling again for every date column would equal DuckDB, but every task would read 32 more files, a union of more than 256
would be refused, and DuckDB reads `01-02-2020` as January or February depending on the neighbouring rows. Pinning `records`
for a stated column was built and was wrong: with two or more sampled files, DuckDB 2.0.1 itself decides for each file.

No finding: 34 range searches, 56 queries with rewritten or shared text calls under forced sampling, and 20 key types
through the check of routing keys.

Left:

- A CSV union fails, unlike DuckDB, if a file lacks a column that `types` or `names` states, holds only a byte order mark
  under `header = true`, or has a quoted line break under `null_padding`.
- A later `2024/01/02` in a JSON `DATE`, or a date in a `TIMESTAMP`, is read. DuckDB fails, or gives NULL under `ignore_errors`.
  Fixed below.

## Third audit: casts in readers, and the specifications

About 400 directed jobs were compared with DuckDB as text.

| Wrong result | Fix |
|---|---|
| After ISO dates in JSON, `24/01/03` became the year 24 and nanoseconds were cut off, where DuckDB fails. Under `ignore_errors`, `2024/01/03` and a date in a `TIMESTAMP` had a value, where DuckDB has NULL. | The content check listed the bad formats. It now lists the accepted ones, and fails on any other text that the cast accepts. |
| `x::VARCHAR` of a CSV column was `2.50` instead of `2.5` under `WHERE id > 1 ORDER BY id LIMIT 5`: the filter shared a conjunction with the Top-N's optional one, and was ignored with it | A conjunction is optional only if all its parts are |
| The same under `WHERE random() < hive_key`, which no reader absorbs | A volatile filter stops the cast |
| The reverse under a filter on both a hive key and `filename` | The columns of a multi-column filter are read |
| The same as the second beside the cast of a long `IN` list, which DuckDB turns into a join | Refused if the plans with and without that rewrite have different casts |

No finding:

- Parquet: the page decoder and encoder, read against `Encodings.md` and the page headers of `parquet.thrift`. 24 files with six
  codecs, both page versions, dictionary fallback and pages of NULLs equalled DuckDB.
- Delta: reconciliation, deletion vectors and partition values, read against `PROTOCOL.md`. 27 jobs on hand-made logs had widened
  types under filters, added struct fields, and a partition column that the file also stores.
- NFS, by reading `fs/nfs/dir.c` only: an exclusive lookup repeats a cached positive entry at the server, but sends nothing for an
  uncached or negative one. So `confirm_absence` adds no evidence there, and relies on the required `lookupcache=positive`.
- Dates and timestamps that are mixed in a JSON sample become `VARCHAR`, also with one sampled file.

Left:

- After the sample, a JSON `TIMESTAMP` that mixes a space and a `T` is read. DuckDB fails, or gives NULL under `ignore_errors`, if
  both are in neighbouring rows. The reference states this.
- `PROTOCOL.md` expects data files outside directories that start with `_`, and ours are in `_data`. It also asks readers to
  validate `delta.typeChanges`, and we cast any stored type.
- `csv_casts.py` imitates an optimizer rule, and four of about 160 queries found a fault in it, so it may have more.

## Fourth audit: a guard for CSV casts

A generator combined readers, subqueries, filters, select items and outer queries, and compared each job's rows with DuckDB's.
**23 of about 1,300 queries had a wrong result**, such as `1.50` for `1.5`, or 3 for 2. Each time, the plan over the stand-in tables
differed from the plan over readers:

- A correlated `EXISTS` gets an `IS NOT NULL` filter, but not under the binder's `delim_join_as_cte = false`.
- A reader does not absorb every filter on a hive key: not a lambda, `TRY`, or `p % 2 = 1` above a view.

`csv_cast_bounds.py` now explains the query over real CSV readers with stated columns, which open no file. If DuckDB pushes no cast,
neither does the job. If the imitation's counts of columns and scans are outside the bounds that `EXPLAIN` gives, the query is refused.

| Option | Outcome |
|---|---|
| Read the types from the serialized plan | `CSVReaderSerialize not implemented` |
| Compare `EXPLAIN` with and without `type_pushdown` | Used. It misses `x::INT AS x`, because it prints aliases. |
| Spell the reader's columns in another case | Still misses `COLUMNS(*)::INT`, and names without letters |
| `EXPLAIN (SQL)`, which fails on a reader with changed types | Used, for whether any cast is pushed |
| Bound the scans by those below a projection | 4 of 270 queries with several scans stayed wrong: a scan without casts counted for a filtered one. Beside a filtered scan, only visible casts now count. |

Afterwards, the 23 queries equalled DuckDB. Of about 1,550 new ones, none was wrong, and the guard refused one in which DuckDB pushes a cast that the
imitation misses. Of 180 with several scans, biased towards those filters, none was wrong and 14 were refused, some needlessly.

Left:

- The guard compares counts, so two opposite errors in one query would pass, as would a missed `x::INT AS x` beside another pushed cast.
- A filter that excludes all hive partitions does not prevent a pushed cast from failing on the first file. DuckDB returns no rows.
- Since a reader in `SET VARIABLE` is checked like any other, `WITH ORDINALITY` is refused there too.
