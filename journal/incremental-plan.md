# One plan for every form of the refresh

The first refresh ([refresh.md](refresh.md)) served only queries whose output depends on one source row. Six of eleven
independently written jobs rewrote the table each night, as did any changed length threshold. It also postponed a `WHERE`
past an aggregate, which the plan checker happened to refuse. Its five NumPy stages were added after validation.

Unless a section says otherwise, times come from a shared machine at a load of 30 to 70, where a full run took 15 s instead of 9. Byte counts
do not depend on that.

## What the table's state is

| Option | Outcome |
|---|---|
| A committed run of identities beside each version | Not built. It needs a commit of its own, and can disagree with the files. |
| Identities in hidden columns, masked by deletion vectors | Not built. Vectors change in nearly every file each night, so either every file is scanned again, or each core task reads all vectors: about 6 GB at 200 TB. |
| The same, cancelled by tombstone files | Not built. A second record of deletions, with its own compaction. |
| **Hidden columns, deletion vectors ignored** | The table is one more immutable input. Each vector is recomputed from the unmatched rows, so a row that returns needs no fetch. Deleted rows pass through the difference exchange every night until their file is rewritten. |

## The difference

Nanoseconds per row in DuckDB on one thread, with 400,000 rows a side:

| Form | ns |
|---|---|
| **Full join**, which needs distinct identities | 142 |
| Full join after numbering both sides | 404 |
| Group by identity, with a list of table positions | 413 |
| Group, then join the unbalanced identities back | 409 to 437 |

So the number of a repeated row is stored in its identity, and computed only if uniqueness is not proved. MD5 of a sort key
costs 189 ns, and SHA-256 321. A sort key maps -0.0 to 0.0, so such types add their text.

The first check for a stored duplicate used two `count(*) OVER ()`. They took 60 of a task's 210 ms in DuckDB. The ledger's
count of selected rows replaced them at no cost, and is the stronger check.

## Evaluating only the changed keys

A prototype took one eighth of the reference crawl's keys from Arrow tables (400,000 pages, 200,000 blocked keys, 255,000
identities, 6,215 changed keys). Both forms gave the same 4,990 rows. Minimum and median of five runs, in ms:

| | Minimum | Median |
|---|---|---|
| All keys | 150 | 164 |
| Changed keys, with their filter | 34 | 45 |

That saves 0.9 CPU seconds of a refresh, or 0.12 s on 8 cores. For 100 billion rows it extrapolates to 2.3 s on 12,800 slots.
It saves no byte, because 2% of the keys touch every block, and reading took 40% of a profiled core task. It would not apply
under a clock or a changed broadcast input, a second stage would need stored results, and a missed difference would persist.
**All keys are evaluated.** The prototype never ran in the product.

## Filters on the text

| Option | Outcome |
|---|---|
| Always derive `strlen(text)` in the scan | Needs no rejected rows, but reads the text twice: 11.4 instead of 5.8 GB on the first night. It would pass removed rows to Python. Used before a deduplication, where nothing else works. |
| Make the filter part of the identity, as before | A changed threshold rewrites the table. |
| **Store what the filter compared** | Tonight's thresholds are applied to the stored numbers. NULL cannot mean "not computed", so a row also stores which filter rejected it. |

## Counts that change in old rows

A wrong guess: that fetching by page would serve `count(*) OVER (PARTITION BY url_key)`. One new file changes the count of
11,500 old winners, one in 190, which touch every page of the input. Each step by itself, for a full run of 10,600 MB:

| Step | MB moved | CPU seconds of the fetch |
|---|---|---|
| Fetch from the source | 6,138 | 34 |
| Copy from the table, with pages of 4 MiB | 4,017 | 27 + 2 |
| Text pages of 32 KiB with an offset index | 780 | 27 + 4 |
| PyArrow for small pages, NumPy for the index | 782 | 16 + 3 |

The small pages make the table 16% larger (4,139 for 3,567 MB at zstd level 3; on a sample of the web corpus 5%), so only
tables with a count or rank get them. Other columns are still read whole, so a table with large nested columns gains less.
**This form misses the time target.** Its profile has 11,500 header reads and 11,500 page reads, each parsed in Python; the
headers are read one at a time on a local disk. On hard disks, one seek in 190 rows is no cheaper than reading everything.
A narrow table of counts, joined when read, avoids all of it.

## Wide keys

`DISTINCT ON (text)` used the ordinary plan for repeated hashes, which fetched all duplicates again: 1,233 MB of input for
one new file in twelve. Tables now group by SHA-256. MD5 would be faster, but colliding texts can be published.

## Ten forms

One run each on the reference crawl, a running cluster of 8 cores and the busy machine. The second and third night each add
one of 64 files, and the blocklist stays. Every last table equalled the Parquet output. Wall seconds, with start-up:

| Form | Parquet | New table | Night 2 | Night 3 | Fewer bytes, night 2 |
|---|---|---|---|---|---|
| `clean.sql` | 16.3 | 18.8 | 4.6 | 3.9 | 25 |
| A count per key | 32.4 | 25.7 | 10.0 | 7.5 | 13 |
| A cap per host | 22.3 | 21.6 | 4.6 | 4.2 | 16 |
| A join back to the text | 27.7 | 29.6 | 5.3 | 5.0 | 12 |
| A joined weight | 22.7 | 26.3 | 4.7 | 4.1 | 23 |
| The longest text | 39.5 | 41.2 | 4.7 | 3.7 | 33 |
| `DISTINCT ON` with `ORDER BY` | 42.4 | 25.7 | 3.7 | 3.5 | 53 |
| Text rules first | 43.5 | 28.6 | 4.3 | 3.6 | 35 |
| Two crawls and a clock | 25.3 | 26.6 | 3.8 | 4.1 | 26 |
| URL, then content | 34.7 | 37.3 | 4.3 | 4.5 | 18 |

**The first five are less than 6 times as fast.** A second night of `clean.sql` that took 2.9 s spent 0.7 outside the job, 0.9 in
the core and 0.65 in the fetch, which gets five tasks because the new file has five row groups. The same full run varied from
22 to 32 s, so these runs cannot settle whether a new table stays within 1.1 times.

## Twenty jobs on an idle machine

Commit 3d78680, with the method and columns of [the performance page](earlier-measurements.md#nightly-jobs). Each of three
rounds ran 0.4.0 (11.7, 9.4, 9.0 s), the same local command on this commit (10.3, 9.6, 9.2 s), `clean` alone, and then a third
of each corpus's jobs. The corpora ran concurrently to save time, on cores 8-15 and 24-31. Only Partita fsyncs its
output, so the shared disk may cost it more than DuckDB; that was not measured. DuckDB ran only with `parallel-output`.

| Corpus | Job | DuckDB | Local | Cluster | First night | Refresh | Byte ratio | Estimated MB | Exchanged MB |
|---|---|---|---|---|---|---|---|---|---|
| crawl | clean | 13.43 | 9.81 | 10.49 | 10.31 | 2.18 | 20.1 | 550 | 554 |
| crawl | clean | 13.15 | 9.76 | 9.61 | 10.24 | 1.97 | 20.1 | 550 | 554 |
| crawl | clean | 12.09 | 9.51 | 9.7 | 10.48 | 1.88 | 20.1 | 550 | 554 |
| crawl | capture_count | 22.9 | 15.41 | 15.59 | 17.3 | 5.56 | 10.6 | 567 | 559 |
| crawl | host_cap | 17.4 | 13.26 | 13.61 | 13.57 | 2.71 | 17.6 | 870 | 732 |
| crawl | join_back | 16.26 | 15.95 | 15.33 | 15.63 | 2.58 | 13.4 | 819 | 783 |
| crawl | joined_weight | 18.72 | 15.79 | 16.54 | 17.55 | 2.55 | 19.5 | 573 | 583 |
| crawl | longest_text | 25.88 | 25.37 | 25.11 | 23.5 | 2.07 | 25.5 | 541 | 542 |
| crawl | ordered_distinct_on | 32.53 | 24.46 | 28.68 | 18.95 | 2.42 | 41.0 | 10019 | 4524 |
| crawl | text_rules_first | 29.09 | 24.22 | 24.01 | 23.67 | 2.48 | 27.5 | 448 | 470 |
| crawl | two_crawls | 17.77 | 15.08 | 15.82 | 16.13 | 2.41 | 20.7 | 769 | 723 |
| crawl | url_then_content | 32.47 | 27.72 | 28.79 | 28.37 | 2.94 | 18.9 | 1022 | 958 |
| web | best_tenth | 20.76 | 8.55 | 8.57 | 8.89 | 2.58 | 12.9 | 1340 | 1028 |
| web | good_hosts | 17.47 | 16.17 | 16.42 | 15.87 | 5.03 | 1.7 | 144 | 36 |
| web | heuristic_filters | 22.33 | 20.91 | 19.71 | 26.73 | 3.92 | 16.0 | 0 | 0 |
| web | host_cap | 12.57 | 12.13 | 12.43 | 11.7 | 2.5 | 21.8 | 172 | 208 |
| web | host_statistics | 5.68 | 6.98 | 6.14 | 6.7 | 1.81 | 17.6 | 411 | 300 |
| web | near_duplicates | 18.99 | 20.28 | 21.11 | 23.14 | 4.82 | 10.8 | 476 | 550 |
| web | short_documents | 11.56 | 5.83 | 5.72 | 21.52 | 2.85 | 12.0 | 1260 | 142 |
| web | url_history | 29.36 | 19.25 | 19.13 | 19.19 | 5.1 | 9.6 | 816 | 910 |
| web | url_then_content | 50.71 | 50.48 | 44.32 | 42.76 | 6.2 | 6.1 | 681 | 773 |

The first night of `several_blocklists` was refused, because Delta has no type for `minhash UINTEGER[]`, and its earlier
timings were not printed. With a cast, on 50 files (3.1 GB) of another web corpus and a machine at a load of 50, its columns
were 27.02, 19.13, 17.57, 14.8, 3.08, 18.5, 306 and 288, and its rows equalled DuckDB's. The counts omit it.

| Target | Met, of 19 | Median | Largest misses |
|---|---|---|---|
| 1.25 times DuckDB | 7 | 1.18 | `host_statistics` 0.81, `near_duplicates` 0.94 |
| 10 times fewer bytes | 16 | 17.6 | `good_hosts` 1.7, web `url_then_content` 6.1, `url_history` 9.6 |
| Refresh 6 times as fast | 7 | 5.0 | `short_documents` 2.0, `capture_count` 2.8; `clean` itself has 4.9 |
| First night within 1.1 times | 16 | 1.02 | `short_documents` 3.76, `heuristic_filters` 1.36, `capture_count` 1.11 |
| Estimate within 2 times | 16 | | `short_documents` 8.9, `good_hosts` 4.0, `ordered_distinct_on` 2.2, all too high |

The first night has 2% less input than the run that it is compared with. `heuristic_filters` has no exchange, and counts as
a correct estimate. None of these runs was profiled.

## Surprises

- DuckDB takes a `BOOLEAN` as one byte in our transport encoding. PyArrow's bits from a table file gave wrong measures
  without an error. The results stayed right, and only the assertion that an unchanged night writes nothing caught it.
- The binder evaluates `now()` inside `date_diff` itself, so marking the clock's literal is not enough.
- Sizing the fetch by files alone gave 8 tasks on 40 slots, and 3.2 of 11.7 s on VMs. It now fills one wave.
- When every deleted row of a file came back, the file got an empty deletion vector, which `--purge-deleted` then kept.

## Not built

- Rejecting a stored row without a fetch. A stricter threshold on the text reads the page of each row that it deletes.
- An origin for `unnest` and `map_batches`, whose wide outputs still rewrite the table.
- Retained results of a Python function between two deduplications.
- Writing the table's run on the night that writes its rows. The first refresh scans all hidden columns: 0.3 to 0.4 s here.

## Rules and limits

The details behind [refresh.md](../docs/internals/refresh.md), for format version 5.

### Stages

| Stage | Reads | Writes |
|---|---|---|
| Derive | The new files of each input | Narrow values, by the key that the core needs first |
| Scan the table | The hidden columns of its new files | Identities, by their stored key hash |
| Core, ending in `Difference` | One key range of all runs | The rows that only one side has, by position: one exchange for each stage below (`fuse_exchanges.py`) |
| Fetch | The pages with added rows | New files |
| Copy | The table's pages with rows whose carried values changed | New files |
| Update | The stale positions of some files | Deletion vectors, and rewritten files |

Each task of the last three stages leaves a file. They get one task for each file of the table's size, and more only while
the opens of all tasks take less time than one task computes.

The scan of the table ignores deletion vectors, so it is a derivation of immutable files too. Each new vector is exactly
the rows of its file that nothing matched. A deleted row that the query selects again leaves its vector, without a fetch.

### Identity

Data files have these `UBIGINT` columns, which are not in the table's schema (`identity.py`).

Each branch of a union has its own origin and projection, and so do the unmatched rows of a left join. Rows are numbered
only if the planner cannot prove them unique. Without such keys, or if a later query lacks them, both sides are routed by origin.

`optimizer/fingerprints.py` ignores aliases, ids, estimates, paths and unread columns. It includes whether a missing column
is read as NULL, and the pinned options of a CSV or JSON reader. `RESULT_VERSION` is the only
link to a release: increment it when Partita or DuckDB computes another value from the same row.

### Filters

| Filter | Runs in | A changed constant costs |
|---|---|---|
| Any other range test, or anything with the clock | The core | Nothing |
| Before the first join or grouping: an equality or pattern; a narrow range test before a costly call such as `md5(text)`, until it first changes; any filter before a Python call | The derivation | A scan of the derivation's columns |
| One that reads a wide column or calls Python, after the last grouping | The projection | A rewrite of the table |

Filters of the last kind are part of the projection's fingerprint, so the table stores no length or score. A rejected row keeps
only its identity and the number of the filter that it failed (`rejected_by`), in a `rejected-*` file outside the log. Such a
filter stays in the core if it was added after the table was written, or if there are more than 64 and it calls no Python
function. So does one that has changed once and has a bound on a narrow value, such as a date.

A later filter that can fail follows them into the projection. If it compares a narrow value with constants, as
`CAST(day AS DATE) >= '2027-01-01'` does, the core compares under `TRY` and the projection only evaluates the value, so
the constants may change.

An expression that moves below a filter or join runs under `TRY`, and fails the job only if such a row reaches its original
operator. A Python call never moves down.

### Stored choices

Estimates choose the origin, the late filters, the digested keys and the comparison keys of a new table. The version's
manifest records them as a `RowLayout`, and `division.py` repeats them for as long as they let rows be reused. File names
end in the layout's tag, which covers the comparison keys. A file without it, such as another program's, is removed and its
rows are written again. So is one that is missing or has another size.

Sampled widths also decide whether a filter that can fail gets an early copy. A stored late filter that is such a copy is derived again from its original.
