# Fixed costs per column, file and query

Jobs with 1,500 columns, 2,000 output partitions, text inputs or many short stages were two to five times slower than DuckDB.
Each was profiled on four cores of a loaded machine. CPU seconds of equal runs differed by up to 15%, and wall times by more.
`benchmarks.input_layouts`, `benchmarks.shapes --shapes many_partitions` and `benchmarks.tpch` repeat the comparisons.

## What gained

| Job | Cause | Change | Before | After |
|---|---|---|---|---|
| 1,500 columns, 680 MB | A batch of 3 MiB has arrays of 2 kB, and each array costs about 20 calls. DuckDB bound a query of 1,500 casts to learn each Arrow schema. | Arrays of 64 KiB; one lookup per SQL type | 32 CPU s in the fetch | 16.5 |
| | The narrow query and its view named every column, and the value check joined them all. | Name only what is read; hash before the join | 16.5 | 12.6 |
| | `FieldUsage.includes` and `_trace_attribute` were quadratic. | Membership tests | 2.4 s until the fetch starts | 1.4 |
| 15,000 row groups in one file | See below | A query covers 1/64 of its task, or all of a file with a footer above 1 MiB | Stopped after 10 minutes | 14 s under the profiler; DuckDB 2.6 |
| 2,000 partitions, 700 MB | Each slice of string views lists all buffers of its sorted block. | Join the buffers if directories and buffers are many | 23.7, 25.9 CPU s in the last stage | 21.7, 23.1 |
| | Each file started a thread for its read-back. | Read one extent directly | 22.4, 23.0 | 20.6, 19.7 |
| Quoted CSV, 8 files of 60 MB | Planning copied each sample repeatedly, and counted its values although no type was new. | Skip both | 10.4 s until the snapshot | 5.7 |
| JSONL.zst, 480 MB of text | The snapshot decompressed each file three times. | Check the decompressed copy, as for gzip | 4.5 CPU s | 3.3 |
| Planning TPC-H | `walk_operators` nested its generators. | A stack | 7.0, 8.1 CPU s | 5.9, 7.0 |

At first the zstd copy was wasted on a repetitive file with 3 GB of text: its snapshot took 7.2 and 9.1 s instead of 6.4 and 6.3.
So a copy now ends at eight times the file's size, and starts only if that much would fit. One more pair of runs took 8.8 and 7.5 s.

### Queries that shrink

A task that may commit a prefix sizes each query at 2 s of its mean rate. That assumes no fixed cost. DuckDB parses the footer for the
query and again for the count of its rows. Once both took 2 s, every query had one row group of 32 rows. A line fitted through the
durations would find any fixed cost, but it needs a larger trial query, which delays the drain of a slow Python function.

### gzip

Each byte of a JSONL.gz file is inflated in the snapshot and in the scan, and the first 20,480 rows of 32 files also in planning. It is parsed
for the file's own schema, for its dates and in the scan. CPU seconds for one file with 81 MB of text:

| Step | Before | After |
|---|---|---|
| Inflating in the snapshot | 0.42 (zlib) | 0.20 (ISA-L); zlib-ng took 0.32 to 0.40 |
| The scan, of which parsing is 0.04 | 0.48 | 0.28, through a virtual file of stored blocks |

The virtual file first gained nothing. It needed ISA-L, a reused read buffer, and chunks of 256 KiB instead of 1 MiB.

**Wrong guess: planning should use it too.** On three cores the job fell from 17.7, 16.6 and 15.8 CPU s to 12.5, 12.5 and 12.1. But on eight
idle cores, 16 files then took 12.2, 15.2 and 10.4 s instead of 8.7, 9.1 and 6.8. Detection runs on threads, and each read of 32 KiB
takes the GIL: it needed 4.5 and 4.7 s instead of 2.8 and 2.6. Only tasks use the virtual file now. The same job then took 7.5, 5.9 and 6.1 s
instead of 8.8, 9.3 and 7.3, and DuckDB 9.9 to 11.5.

The second inflation remains, because a bad file must be known before any of its rows is used, and another machine may scan it.

### Row groups of many columns

With 1,500 columns, 32 MiB are chunks of 22 kB. At least 96 KiB per column took the job from 30.3 and 29.9 CPU s to 24.1 and 23.7; DuckDB takes 9.9.
Python still has 28% of the samples, and a decoded batch is limited to 32 MiB. DuckDB has 14%, mostly for the value checks.

### `ORDER BY` with 1,500 columns

An exchange block of 256 KiB held 40 rows, and a small producer's block fewer. Each block is sliced, concatenated, serialized, decoded and cast
column by column. The cast also searched a list of all names for each column, and so did two loops of the sink.
A block now has at least 1 KiB per column, which changes no exchange of up to 16 columns. All runs had 6 cores of a loaded machine.

| Input | Before: wall; CPU seconds | After |
|---|---|---|
| 170 MB in 20 files, one run, equal to DuckDB's output (2.9; 6) | 22.1; 76 | 19.0; 59 |
| 680 MB in 4 files (DuckDB, once: 7.3) | 27.7, 28.9, 24.9; 105, 109, 106 | 20.9, 19.3, 20.2; 75, 73, 76 |
| 2.7 GB in 16 files, one run | 80.6; 419 | 51.1; 235 |

| 680 MB, single runs that vary by 30% | CPU seconds of the producers | Of the consumers |
|---|---|---|
| Before | 22 | 52 |
| Without the quadratic loops, and casting only text columns | 36, which is noise: their code barely changed | 44 |
| **Also 1 KiB per column** | 24 | 37 |
| Instead 4 KiB per column. Not kept: it would enlarge the sparse reads of 5 to 64 columns. | 20 | 35 |
| 1 KiB, and fewer queries per task for many columns. Not kept. | 24 | 36 |

**It is still three to seven times slower than DuckDB.** DuckDB needs 0.25 s to parse, bind and run a query of 1,500 columns and ten rows, in time
linear in the columns. Each task runs one, and each value check two. On the input of 170 MB, the checks have 57% of the producers' samples.
In the consumers, DuckDB's sort has 28%. Sorting only the keys in DuckDB was not tried.

## What did not

- **Another zstd binding.** `zstandard` with a reused context had 0.87 to 1.02 times the speed of PyArrow's codec, at levels 1 and 3.
  In `host_reputation`, compression is 44% of the tasks' time and decompression 12%.
- **Copying all text of a partitioned output.** 21.7 and 21.0 CPU s, within the noise, and it would cost outputs of few partitions a copy.
- **A cheaper query for the footers' statistics.** It takes 29 ms per source, 28 with a select list and 23 without the limit per file.
- **glibc's `tcache_count=256` or `mxfast=0`.** `malloc` has a tenth of the samples with 1,500 columns, but their queries took 1.26 to 1.51 s against 1.26 and 1.29.
- **Shortcuts per column.** A cached multiplier took a digest from 9.2 to 8.7 µs per array. Counting distinct numbers by sorting took 10 to 20 µs instead of 7 to 30.
- **The garbage collector** takes 7 to 41 ms in the client, and 0.2% of the samples of 2,000 partitions.
- **The footers' query without DuckDB's optimizer** saves 2 to 9 ms per source, and was not built.
- **A failed import in each type inference of PyArrow** was a wrong guess. A logging finder saw none in the executors.

## What remains

- **TPC-H** has no dominant cost. At scale 2, planning takes 0.15 to 0.45 s per query, as long as DuckDB's whole query. Each of up to
  twelve stages adds 30 to 50 ms. A task with few rows costs 10 to 30 ms, in DuckDB's parser and binder, two views and three fsyncs.
  DuckDB's code has 43% of the executors' samples. On a shared cluster, Q4 and Q10 exchange `lineitem` in retained stages.
  At scale 3 on 6 cores, planning alone took 6.2 s and DuckDB's 22 queries 5.2 s. The cores were idle for half of the run.
  A scan has up to 30 tasks of 50 to 70 ms. With tasks of 128 MiB, the tasks used 67 and 69 CPU s instead of 86 and 90, and the jobs took
  37 and 51 s instead of 39 and 55, beside other processes. The sizing is unchanged, and needs a comparison on an idle machine.
- **CSV planning** reads 20,480 rows of ten files on one thread, which for web pages is 800 MB.
- **An output file** costs about 7 ms beside its compression, spread over PyArrow's writer, Thrift in Python and the digests.
- **2,000 partitions** of 1 GB take 40 CPU s, of which the last stage takes 28. With a fifth of the rows it takes 16, so a file costs 6 to 7 ms.
  The codecs have a quarter of the samples. No other line that computes reaches 4%.
- **A small job on a running cluster** spends 0.5 s in the client's imports and 0.2 s in planning. No module takes more than 25 ms.
