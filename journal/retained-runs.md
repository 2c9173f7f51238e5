# Retained runs

## Problem

Version 0.4.0 kept the exchange file of each scan task of a table's previous version. A file was valid only for the same
task boundaries, bucket count and output path, so random file names fragmented the scans, and at 200 TB all 7 TB of keys
passed through a merge level again each night.

## Design

| Question | Options | Choice |
|---|---|---|
| What identifies a row in a run? | A (file id, row number) column, or the position that the writing job used, with a table of file ids | The position. A job's own files then become a run by hard links, and consumers see ordinary positions, so ties and fetches are unchanged. |
| How does a reader translate it? | Binary search over up to 600,000 segments; a table per row group, of up to 100 million entries; a table over the top 21 bits | The last, by estimate; the others were not built. Files that stay adjacent share a segment, and a run whose files have not moved needs no map. |
| How does the map reach tasks? | In each assignment; one file per selection | A file: 8,192 copies of megabytes would occupy the driver. Files that turn out bad later are masked by ranges in the assignment, so that a skip needs no new selection. |
| What follows the loss of a run? | Keep the layout and rerun by lineage; select and plan again | The second. One task of a 2% layout could otherwise get 98% of the corpus. Loading the job again reuses the recovery code. |
| When is a compacted run removed? | At once; when its recorded users have left it; when a sample shows that its unlisted files are gone | The sample. With the first, a job over half of a glob would destroy the other job's run each night. Globs with dates defeat the second. |

## Where the merge runs

The first version let consumers wait for the merged run. On 10 workers of 4 cores and a file service with 3 ms of latency,
that delayed the first night by 5 s of 84, the first refresh by 2.5 s, and later ones by 0.5 to 1.1 s of 11.7. Consumers now
read the scan's files, and the merge starts after them, unless they would need more than 200,000 opens. A merge after the
commit would leave the critical path entirely, but needs a job that outlives its directory; it was not built.

The first version also deleted the scan's files after their merge. Skipping one bad file then repeated every scan task, so
they now stay until the job ends.

## Encoding

The keys of the reference crawl, 95 bytes per row decoded. CPU nanoseconds per row, the best of five on a busy machine:

| Rows per block | zstd 1: bytes, encode, decode | Byte planes: bytes, encode, decode |
|---|---|---|
| 170 | 39.2, 491, 214 | 29.0, 1,462, 410 |
| 700 | 38.0, 312, 144 | 26.2, 616, 226 |
| 2,700 (a full block) | 36.6, 261, 115 | 25.5, 305, 116 |
| 11,000 | 32.4, 277, 93 | 25.3, 228, 70 |

Planes are used from 1,024 rows. One frame per plane was about as small, and took two to four times as long for the numbers.
Levels 3 and 6 made the strings larger (11.3 and 10.3 bytes against 10.0), and a smaller hash table gained 0.4 bytes.
A position that only masking needs keeps just its row group. Both changes together took the crawl's state from 154 to
106 MB: the pages' run, which has only the planes, from 116.5 to 81.8 MB, and the blocklist's from 37.6 to 24.2 MB.

## Cost of the first run

`examples/clean.sql` to plain Parquet, 5.9 GB, a running cluster on 8 cores of a busy machine, alternating runs. The fetch
stage varies more than the difference, so the CPU seconds of the other stages say more than the wall time.

| Version | Key stages without state, CPU s | With state | Job without state, s | With state |
|---|---|---|---|---|
| Every file of the exchange is compressed | 11.3, 10.0, 11.2, 12.1 | 21.7, 18.5, 19.9, 18.2 | 14.8, 13.4, 14.4, 15.0 | 13.3, 13.8, 16.8, 13.0 |
| Only the files of the run are | 9.7, 10.1, 9.6 | 14.5, 13.8, 13.8 | 10.8, 11.1, 11.2 | 11.5, 11.0, 11.7 |

## Evaluating only the changed keys

A prototype dropped, directly after decoding, every row whose routing key (its low 24 bits) occurs in no new file. It ran
the real comparison stage of a refresh with 1 of 51 files and 1% of the blocklist new, and found as many differences.

| | Rows into DuckDB | CPU s, three runs on a busy machine |
|---|---|---|
| All keys | 5,856,151 | 5.5, 5.2, 5.7 |
| Changed keys | 118,559 | 2.8, 2.9, 3.0 |

An earlier prototype of one bucket had suggested a factor of seven. Here every row is still read, verified and
decoded. The gain is 0.3 s of a refresh on 8 cores. At 200 TB the same bytes are read, and those bind.
The price would be the table's previous listing, the keys of removed files (which another job may have compacted away), a
rule for each operator, and a rotating full check. All keys are therefore evaluated. The prototype patched the reader in one
process and was not committed.

## Opens at 200 TB

The first version scanned 2% of the files in 25,600 tasks and merged them in 9,600, because 12,800 slots were idle. A
retained scan now has about 512 tasks, and a run's files are twice the size of other tasks. Nights 2 to 6 then made 2.18,
1.60, 1.75, 1.88 and 2.77 million opens, against a target of 2. The merge levels of the two position exchanges still had
10,000 tasks for about 400 files, so a level now has no more tasks than files.
With that bound, night 2 made 1.84 million opens; later nights were not repeated.

Three causes remain, by the task counts. Night 2 scans the identities of the whole table, because its files have ids only
after their commit. The difference includes all rows that earlier nights deleted, so it grows until files are rewritten. And
in a compaction, five times as many merge tasks each open all new scan files; merging those first would avoid that.
[Night 30](refresh-at-scale.md) was measured later, with that merge.

## What the simulator found

| Finding | Fix |
|---|---|
| The size limit evicted a run that a job was reading | Markers of unfinished jobs protect a run |
| A job replaced its own run after a bad file, while another job read it | The same |
| A job marked a run between the remover's check and its rename | The remover checks again after the rename, and renames the run back |

Each cost a scan, not a row.

## Not replaced: the reuse of fetch output

`execution/fetch_reuse.py` stays. Masking makes a bad file free for the key stages, but those are an eighth of the job. The
file's keys pass to rows in nearly every fetch task, and without that module each of those tasks would write its output
again. Only a table can take a difference, and plain Parquet has no deletion vectors.

## Rules and limits

The details behind [state.md](../docs/internals/state.md), for format version 5.

### Retained runs

A *derivation* is a scan stage whose every row depends on one input file alone, such as the keys of the main job. A run is
the exchange that one job's derivation wrote: hard links to its files, and a manifest of the file versions that it covers.
Runs belong to the derivation's fingerprint, so they serve any output, analyst, glob, listing order and bucket count.
`explain` marks the retained stages, and `reused_file_count` in the report counts the files that were not scanned.

| A stage is not retained if | Because |
|---|---|
| A value depends on the clock, the row's position or a sample; or it joins, limits or aggregates across row groups | Its rows depend on more than the file |
| It calls a Python function without a `version`, with `on_error="null"` or under `TRY`, or `map_batches` | The result may differ next time |
| In a plain job, it computes a join key that can fail, such as a cast | It must ignore that error if the other side is empty, as DuckDB does |
| Its rows average over 1 KiB, or its exchange exceeds both 64 MiB and a quarter of the input | Scanning again costs as much |

If a union, a join or the clock would prevent the retention of a scan that reduces text to narrow values, a plain job gives
that scan a stage of its own, as a [refresh](../docs/internals/refresh.md) does. Otherwise it derives other rows than the same query's Delta job,
so the two share few runs.

A file is matched by its version id and, in a Delta input, its deletion vector. A hot key is reduced only within each file.

### In a job

| Step | What happens |
|---|---|
| Selection | After the snapshot, the driver assigns each file to at most one run, the run with the most files first. It commits that choice like a layout. |
| Scan, `stage0` | Its tasks read the other files. Each records the count and fingerprint of its rows per file. |
| Reuse, `stage0-retained` | Consumers read the runs beside the scan's files. One lookup per row translates its position into the current listing, or masks it. Ties therefore follow the current listing. |
| Merge, `stage0-run` | If the scan had more than 8 tasks, or runs are due for compaction (`stage0-compacted`), tasks merge both into files of disjoint key ranges. They start after the consumers. Consumers wait for them only to save over 200,000 opens. In that case, if the compacted runs have more files than the scan, `stage0-ranges` first merges the scan's files alone. |
| Publication | The driver links the files into a new directory, and renames that. The job's outcome does not matter. |

The [ledger](../docs/internals/ledger.md) expects, from each run, the sum over its unmasked files. The runs' checksums and position maps are
part of each consumer's lineage. Runs count among the shuffle bytes.

A run is compacted when more than a quarter of its rows are masked, or when it is one of the four or more smallest runs
and the largest of those does not exceed the sum of the others. The smallest are also compacted to keep at most twelve.

If a run's file is found [lost](../docs/internals/scheduling.md#lost-intermediate-files), the driver removes the run, commits the next
selection and loads the job again. A resumed job does the same if a covered file was replaced. The fifth selection has no runs.
If a stage fails a ledger check, the driver treats all runs that it read as lost. A failed check without runs fails the job.

### Removal

| By | What |
|---|---|
| The driver, after each job | A run that the job's listing no longer needs, unless an unfinished job uses it or a sample of 32 finds one of its other files still present |
| The driver, after each job | State that no job has used for 7 days, and the least recently used state beyond `--state-limit`. Runs that unfinished jobs use may exceed the limit. |
| The driver, when a task finds storage full | All state that no unfinished job uses |
| `gc`, as the cluster's user | State that no job has used within the retention period |
| `--full-refresh` | The runs of its derivations that cover a listed file. The job publishes new ones. |
| `--purge-deleted`, before its commit | The runs that the table has used, and all runs of any job over the table, or over a directory of those runs or of the current inputs. Neither the job nor any job that is unfinished at that time publishes such a run. |
| The same | The results of its cached calls, and of any that the table has used, except the run of those that it has looked up |

Only the driver's user can open `state/`, and a job reads only rows of files that its submitter may read. Workers of
another user cannot read runs, so their jobs scan every file.
