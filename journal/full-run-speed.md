# Full runs beside DuckDB

## Problem

Each job of `benchmarks/forms` and `benchmarks/web_forms` should run at 1.25 times the speed of tuned DuckDB, with a median
of 1.6. The median was 1.18. **Both targets are still missed.**

All runs here had 8 reserved cores of a virtual machine whose other 24 cores and disk were saturated. The same job varied
by up to 30%. Only Partita fsyncs its output, so the busy disk counts against it.

## Changes

| Commit | Change | Gain by itself |
|---|---|---|
| 71d60c3 | [Faster forms of calls on text](text-calls.md) | In that entry |
| c53d20f | A scan that computes from long text uses our decoder. DuckDB spends 36% of `host_statistics` on validating UTF-8, and we 11%. | That job's scan, alternating: 49.8, 41.4, 42.9 CPU s with DuckDB's reader, and 41.0, 40.9, 37.4 with ours |
| eb7358d | An exchange sorts string views without copying them first, and gathers 16 blocks at a time | The producers of `global_shuffle` on 1.5 GB: 21.7, 19.9, 21.1 to 20.3, 17.5, 19.0 CPU s. Narrow exchanges: within the noise. |
| 8ce7f5c | The ledger numbers a result with a sequence. Above a join or union, `row_number() OVER ()` buffered all rows. | Not isolated |
| dd1a73f, bb50235 | Small output files share a directory check, and fewer get a value check. Huge footers are parsed less often. | Not isolated. A file with 30,000 row groups takes 20.7 s, against DuckDB's 8.2. |
| 8f33b3f | Estimates of distinct keys, filtered widths and compression | Estimated MB: `good_hosts` 144 to 35, `short_documents` 1,260 to 78, `ordered_distinct_on` 10,019 to 4,300 |
| de84def | [Fallback plans](fallback-plans.md) | In that entry |

## Result

Single runs of eb7358d, each followed by DuckDB. All outputs had DuckDB's row count and sum of row hashes. The median is
1.25, and 10 of 20 reach 1.25 before rounding. Every estimate is within a factor of 2.

| Job | Partita s | DuckDB s | Speedup | Estimated MB | Exchanged MB |
|---|---|---|---|---|---|
| Crawl `capture_count` | 22.6 | 21.6 | 0.96 | 567 | 559 |
| Crawl `host_cap` | 16.9 | 19.5 | 1.15 | 867 | 728 |
| Crawl `join_back` | 20.4 | 19.4 | 0.95 | 819 | 783 |
| Crawl `joined_weight` | 23.0 | 23.8 | 1.03 | 573 | 582 |
| Crawl `longest_text` | 27.4 | 34.4 | 1.26 | 541 | 542 |
| Crawl `ordered_distinct_on` | 26.0 | 35.2 | 1.35 | 4,300 | 4,524 |
| Crawl `text_rules_first` | 30.2 | 37.7 | 1.25 | 449 | 470 |
| Crawl `two_crawls` | 22.0 | 25.9 | 1.18 | 769 | 723 |
| Crawl `url_then_content` | 51.7 | 46.7 | 0.90 | 1,000 | 958 |
| Crawl `clean` | 14.5 | 23.1 | 1.59 |  | 554 |
| Web `best_tenth` | 10.7 | 21.7 | 2.03 | 781 | 1,028 |
| Web `good_hosts` | 17.3 | 24.0 | 1.39 | 35 | 35 |
| Web `heuristic_filters` | 10.9 | 18.5 | 1.70 | 0 | 0 |
| Web `host_cap` | 13.9 | 17.0 | 1.22 | 172 | 206 |
| Web `host_statistics` | 8.8 | 7.5 | 0.85 | 199 | 296 |
| Web `near_duplicates` | 30.2 | 26.5 | 0.88 | 476 | 549 |
| Web `several_blocklists` | 19.1 | 27.6 | 1.45 | 396 | 387 |
| Web `short_documents` | 7.5 | 16.3 | 2.17 | 78 | 135 |
| Web `url_history` | 23.9 | 32.8 | 1.37 | 587 | 909 |
| Web `url_then_content` | 17.6 | 38.0 | 2.16 | 664 | 753 |

Other processes used the reserved cores during three pairs: `join_back` (22.0 and 50.9 s), `longest_text` (40.3 and 59.9) and
the crawl's `url_then_content`. For the first two, the table has earlier runs under `perf`, four minutes apart. The third is unreliable.

## Why each miss remains

Shares of all `perf` samples, in percent. Compression counts only zstd's match finder and sequence encoder, so it is a lower bound.

| Job | Compression | All of libarrow, with decompression | DuckDB | Python and NumPy | Kernel |
|---|---|---|---|---|---|
| `join_back` | 56 | 74 | 5 | 8 | 7 |
| `longest_text` | 46 | 68 | 4 | 8 | 12 |
| `near_duplicates` | 46 | 65 | 4 | 13 | 6 |
| `good_hosts` | 48 | 68 | 3 | 13 | 7 |
| Web `host_cap` | 40 | 61 | 6 | 17 | 5 |
| `host_statistics` | 0 | 30 | 11 | 31 | 9 |

- **Jobs that keep most of the text** are bound by the codec. They state no level, so both systems compress at level 3. In
  DuckDB's own run of `join_back`, the same two functions take 58%. A program that did nothing else would be 1.7 times
  as fast, before it decompressed a page. The other crawl jobs that miss write the same text, and were not profiled.
- **`longest_text` and the crawl's `url_then_content`** also decode the text twice, where DuckDB holds it in memory. For
  `longest_text` the first pass is 31 of 178 CPU s. Exchanging the text would write it to storage instead.
- **`host_statistics`** spends 38% on decompression, 11% on validation and 3% on finding the values. Its CPU time equals
  DuckDB's. About 0.7 s before the job, 0.4 s after it and 0.7 s in two small stages make it slower.
- **Short texts.** With 100 to 700 characters in 1.1 GB of Snappy files, five jobs took 5.3, 5.5, 6.5, 4.2 and 4.2 s against
  DuckDB's 4.0, 3.9, 4.1, 1.5 and 2.0: a key of five regular expressions, a content hash, changed versions, two `NOT IN`
  with few survivors, and a plain filter. Start-up and exit are about 1 s of each. No function of ours exceeds 4%, and the
  key stages wait for the disk about as long as they compute. 5 GB of short texts were not tried.
- **`global_shuffle`.** Alternating, it takes 38.9, 41.2 and 38.5 s, against 37.7, 36.4 and 34.7 at 408e014, so **that target is
  missed** by 7%. Its producers take 79 to 85 CPU s against 68 to 77. They now plan the range search again for each group of
  batches, and that query is 7% of their samples. The command also ends 0.5 to 1.2 s later after the commit. `explain` gives
  4.6 GB for 6.3 exchanged.
- **2,000 output partitions of 100 rows** take 7.8, 8.1 and 9.0 s on two slots, where 0.4.0 takes 5.2, 6.3 and 5.3 and DuckDB
  1.4 to 2.8. That is a regression. The value check is 16% of the executors' samples, creating files 15%, the footer check 8%
  and fsync 7%. The checks were kept.

## Two reported workloads over their limits

Both return the correct rows, and **both limits are missed**. No small fix was found that keeps every check, so the source is
unchanged. These runs alternated on shared, busy cores, with two slots against two DuckDB threads. Times are in seconds.

| Workload | Limit | DuckDB | Commit | Command | Job | Ratio of medians |
|---|---|---|---|---|---|---|
| A filter over one zstd JSONL file with 3.1 GB of text | 3 times | 3.0, 2.6, 3.0 | 58171a2 | 12.5, 11.5, 11.7 | 11.6, 10.8, 10.1 | 3.9 |
| The same | | | 89de69d | 11.4, 13.0, 10.8 | 10.6, 12.2, 10.0 | 3.8 |
| 2,000 output partitions of 100 rows | 5 times | 1.4, 1.3, 1.7 | 58171a2 | 13.7, 14.7, 10.1 | 11.4, 9.5, 7.7 | 9.7 |

**The JSONL file is read three times, in sequence.** The snapshot stage takes 5.8 to 6.8 s and the scan 4.3 to 4.7. Timed alone
on one thread, the snapshot's two passes take 0.9 s to verify the zstd stream and 6.2 s to detect the types of all rows
(`sample_size = -1`), which finds values that the planned schema would lose.

- Wrong guess: that c171872, cc4828a or efb2fed added a pass, because an earlier run of 89de69d met the limit. That commit is
  as slow here, with a snapshot stage of 5.6 to 7.3 s. The pass that c171872 added needs a date or timestamp column, and
  this file has none.
- Not tried: verifying the stream concurrently with detection would save at most 0.9 s of the 2.7 s excess. Running the
  check concurrently with the scan could meet the limit, but changes the order of the stages.

**Each output partition costs two fsyncs and a guard directory.** The writing stage takes 5.7 to 8.8 s, and its profile is
above. `strace` shows what follows it:

- Before the commit, about 6,000 `linkat` calls and 2,000 more fsyncs. For each partition, the staged directory and its
  [guard directory](recursive-globs.md) each receive a link.
- After the commit, the removal of 2,000 task files, and then of the 2,000 guard directories, which `remove_entries` visits
  sequentially. Under `strace` these took about 1.5 and 8 s, including a stall of about 3 s. A local run reports only after
  this cleanup. Without `strace`, the command exceeds the job's time by 2.3 to 5.2 s, of which 0.7 to 1.0 s is start-up.
- Not tried: removing the guard directories in parallel. The job's own median is already 6.7 times DuckDB's, so no change to
  the cleanup meets the limit.

## Tried and not kept

None of these was committed.

| Option | Result |
|---|---|
| Smaller output pages at level 3 | On busy cores, 128 KiB compressed 1.6 times as fast as 4 MiB, into 6 to 11% more bytes. On reserved cores, 1 MiB gained 5% of the codec's time for 0.5 to 2.3% more bytes, which a storage-bound cluster would pay for. |
| Level 1 by default | Not measured: it would no longer be DuckDB's output. |
| python-zstandard or cramjam at level 3 | 88 and 84 MB/s against PyArrow's 107 on ASCII; 94 and 98 against 93 on the web corpus. Neither decompresses faster. |
| cramjam to compress Snappy | 273 against 269 MB/s |
| Huge pages for zstd's tables and the pages | 1 to 9% in a loop. Web `host_cap` took 89, 92 and 97 task CPU s, against 98, 81 and 84. |
| UTF-8 validation in reused arrays, skipping the rules of absent leading bytes | 1,760 against 1,480 MB/s in a loop. The scan of `host_statistics` took 38.5, 41.7 and 36.8 CPU s, against 37.2, 39.4 and 33.9. |
| Our decoder and encoder from 320 bytes per row, for short texts | The plain filter took 16.4 and 16.8 CPU s, against 11.7 and 13.2. |
| `struct.unpack_from` to find the values | 92 to 99 against 104 ns per value |
| The range search without `CASE` | 5.5 against 4.7 ms for 8,000 rows. One row takes as long, so the cost is planning. |
| Removing local exchange files on 8 threads | 0.09 to 0.11 against 0.12 to 0.17 s for 600 MB |

The variants with huge pages and lower thresholds had no compiled bytecode, which added a little to their start-up.

## No regression since 0.6.0

A median of 0.8 times DuckDB's speed, where 0.5.0 had 1.2, looked like a regression. 29 of the jobs ran once each on DuckDB, 707dfd4 and
b3147a14 in turn, on 6 cores of a loaded machine, over a crawl of 1.4 GB and a web corpus of 1.6 GB. Their outputs were not compared.

| Median of the jobs | |
|---|---|
| Wall time of b3147a14 over 707dfd4 | 0.97 |
| The same for the tasks' CPU time | 1.01 |
| Speedup over DuckDB: 707dfd4; b3147a14 | 1.03; 0.99 |
| Seconds outside any stage; of the whole command | 1.4; 10.0 |

Five jobs took over 1.1 times as long as with 707dfd4, at least four of them while a profiler shared the cores. They ran again with 3f148ff3.
The outputs of the first three rows were equal.

| Wall seconds | 707dfd4 | 3f148ff3 |
|---|---|---|
| `clean` | 6.8, 6.4, 5.9 | 6.0, 5.6, 6.7 |
| `capture_count` | 10.0, 9.7, 10.4 | 9.9, 9.9, 10.9 |
| `joined_weight` | 10.4, 9.6, 10.3 | 9.4, 10.0, 10.8 |
| `word_heuristics` | 11.3, 12.3 | 10.6, 11.5 |
| `longest_text` | 18.2, 19.0 | 18.8, 20.4 |
| Web `host_cap`, beside other processes | 8.7, 10.5, 15.7, 15.2, 18.2 | 10.0, 11.4, 16.3, 15.4, 18.5 |

The last two were slower in every pair. In its last three pairs, the tasks of `host_cap` used 0 to 5% more CPU time, and no cause was found.

Both versions miss 1.2 at this size. The 1.2 came from 5 to 6 GB, where the same 1.4 s weigh less. 0.5.0 itself did not run.

**What stands in the way.** Before the first task, imports take 0.36 s and planning 0.2 to 1.3 s. Of planning, the footers take 16 to 51 ms per source,
the samples 80 to 450 ms, and the search for late materialization up to 0.55 s under `ORDER BY`. Deleting the exchanges takes up to 0.2 s after the commit.
Five of the slowest jobs were profiled: the codecs and DuckDB's queries lead, and no line of NumPy or Python exceeds 3% of the tasks' samples.
