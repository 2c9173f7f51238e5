# The size of the executor

**Problem.** `execution/`, `physical/` and `model/` should be no larger than at 1604760: 9,120 lines. At 535ab1c they had
11,761. **That target is missed:** the changes below deleted 250 lines, and moved none to another package.

## Where the lines are

| New files at 535ab1c | Lines |
|---|---|
| The [ledger](row-ledger.md) and its value checks | 799 |
| [Retained runs](retained-runs.md) | 424 |
| [Fetching by page](page-selection.md), and from a table | 320 |
| The read cache, the hot-key report, the thresholds, the migration's plan summary and the check of Delta timestamps | 353 |

**Wrong guess:** that much of the growth would be dead code. 2,168 tests and 330 fuzzer seeds ran all but 94 of 8,011
statements. The rest are error paths, fallbacks, and code for Python functions and migration, whose tests were not
among them. vulture reported only names that a format or a library needs.

## Removed

| Change | Cost |
|---|---|
| One external sort for exchanges, `ORDER BY` and `PARTITION_BY`. Every spilled batch now has a checksum, as only exchange runs had. | See below |
| One function each to cut batches by size, to group them by key, and to join them as string views | |
| The file writer verifies its own file | |
| Exchange indexes are read on threads if the mount is remote, instead of after timing the first reads | Not timed |
| The hot-key filter copies the kept rows, instead of slicing around a few dropped ones | 0.3 CPU-s per GB of affected batches |
| The adjustable read-ahead limit, which served the congestion window | |

`write_exchange` by itself, three alternating runs on a busy machine. The files had equal checksums.

| Rows, task memory | CPU seconds before | After | Peak MiB before, after |
|---|---|---|---|
| 431 MiB of text, 8,000 MiB | 2.78, 0.73, 0.94 | 0.70, 1.43, 0.80 | 608, 608 |
| The same, 512 MiB | 1.56, 1.49, 1.75 | **2.31, 2.24, 2.19** | 186, 185 |
| 252 MiB of URLs, 8,000 MiB | 2.89, 1.22, 1.94 | 2.48, 1.28, 2.25 | 747, 744 |
| The same, 512 MiB | 2.08, 2.23, 2.24 | 2.24, 2.16, 2.37 | 223, 193 |

A producer of text that spills is slower. A profile showed no single cause; the merge now takes many small steps. I accepted
that, because the scheduler sizes producers to fit their sort buffer.

Two faults appeared on the way. `Table.cast` damages a list of NULLs even if its type stays, so only text columns are cast.
And `PARTITION_BY` failed if only some key ranges of a task had string views. The sink had a special case for such batches
and the sort had none; a task now has one schema.

## Kept

**`fetch_reuse.py`.** `benchmarks.bad_files --corrupt-text-index 2950` on 8 reserved cores of a busy machine, all exact. The
two series ran one after the other.

| Fetch tasks whose positions changed | Intact, s | 3 corrupt files, s | Ratio; the limit is 1.5 |
|---|---|---|---|
| Append the rows that they gained | 16.0, 17.2, 13.2 | 20.8, 19.3, 16.0 | 1.30, 1.12, 1.21 |
| Run again | 11.4, 12.5, 12.6 | 24.4, 23.2, 22.4 | 2.14, 1.86, 1.78 |

Retained runs spare only the key stages, and the fetch is two thirds of the job. Ordinary task reuse fails because the
skipped file's keys pass to rows in nearly every task. Skipping a file at once, instead of after its stage, would help only
if it is read early; that was not built.

**The table's own file reader.** Five 64-bit columns took 0.3 ms for a file of 2,000 rows and 10 ms for 250,000. Through
`SourceRelation`, without sampled checks, they took 4.9 and 92 ms, and a second open. The table's fetch already uses that
class, and only translates positions.

Medians of five alternating runs, in CPU milliseconds:

| Own code | Work | With it | Without it |
|---|---|---|---|
| `arrow/utf8.py` | 106 MB with Cyrillic letters | 56 | 157 with PyArrow, 473 with `str` |
| The lookup table of `PositionMap` | 3 million positions, 12,000 segments | 68 | 416 with `searchsorted` |
| Sorting (key, index) words | 3 million keys | 71 | 679 with a stable `argsort` |
| `thrift.decode_integer_table` | 100 offset indexes of 500 pages | 20 | 424 with `decode_struct_list` |
| `thrift.read_integers` | 1,000 page headers | 7 | 16 with `read_struct` |
| `physical/null_tests.py` | `text IS NOT NULL` on one crawl file, in plain DuckDB | 16 without the test | 493 |

The [text reader and writer](text-pages.md), [byte planes](retained-runs.md), [value files](wide-rows.md) and the
[prefetch](storage-congestion.md), which fills the read cache, stay on their recorded gains. I did not time them again.
