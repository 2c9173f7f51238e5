# Skew and out-of-memory tasks

## A large bucket of many keys

The first design repartitioned such a bucket on further hash bits, which is a stage that rewrites it. Exchange files are
sorted by a 32-bit routing key, so the scheduler instead cuts the bucket's key range, assuming that keys are uniform within
a bucket. The repartition stage was never built. A bucket of 40 times the mean became 41 tasks, and four jobs ran in
0.95–1.06 times their time on uniform data.

## One hot key

Producers report their largest routing keys, and the scheduler subtracts those bytes from their buckets, so that the
uniform assumption holds for the rest. A divisible input is divided by file index modulo m. The index counts all files of
the exchange, not only those that overlap the task's range: otherwise a later split of one part by key range would renumber
the files, and rows would be lost or repeated. The left join's hot key became 40 tasks, at 0.96 times the uniform time.

A key's rows within one exchange file are never divided.

NULL and the empty string, 0.5 GB each under a limit of 400 MiB, gave DuckDB's rows without a failed attempt in 16 joins:
inner, left, right, full, semi, anti, `IN`, `NOT IN` and as-of, some with the hot keys on the right. A full join with 1 GB of
NULL keys on both sides failed three attempts and finished with more slots, at 1,300 MiB. Such rows match nothing, so they
could be spread over all tasks. That is not built.

### A key that must be seen whole

Numbering all rows of the hot key took 1.29 times the uniform time on 8 cores; the target is 1.15. A profile of its task,
6.1 s on a busy machine:

| Step | Seconds |
|---|---|
| Decode the 1.76 GB for the narrow window query | 1.0 |
| The window and its two sorts | 1.3 |
| Decode again, attach the results and pass the rows through DuckDB | 1.8 |
| Encode Parquet | 1.9 |

The other cores are idle by then, so a second thread now overlaps the last two steps. By itself, in three alternating runs,
that took the job from 10.4, 11.2 and 9.9 s to 9.1, 10.2 and 9.1 s, and its peak from 296-336 to 362-393 MiB. The ratio is
1.22, **still a miss**. The same thread took an external sort over its memory limit, so only stages that stream have it.

The first two steps and the encoding remain serial, 4.2 of the 6.1 s. Several tasks could each compute the whole window and
write a share of the rows; with four I estimate 1.07. That is not built: the tasks would have to break ties and round sums
identically under different memory limits, or the output would be wrong.

## Peak memory at ten times the data

The peak of the main job's payload shuffle grew by 22%, and now grows by 6 to 7%. No change aimed at it, and I did not find
out which of the concurrent changes to the exchange and the writer removed the rest. The peaks of single tasks show two causes.
The small job's consumers have at most 96 MiB and peak at 282-306 MiB; the large job's have 170 MiB and peak at 284-317 MiB.
And an executor's producers rise from 215 to about 280 MiB over its first ten tasks of equal size, and then stay level, which
fits the allocators keeping freed pages. Returning those after every task was not tried, because page faults are what the
allocator settings in [main-job-speed](main-job-speed.md) avoid.

## Out of memory

| Option | Drawback |
|---|---|
| Always give more slots | Halves the parallelism of a stage whose tasks are merely too large |
| Always split | Never ends if the cause is a broadcast input or one key: each child fails again |
| **Split twice, then double the slots, then split again** | Chosen |

A stage also gets more slots for all its tasks when failures outnumber its successes by four. I first counted every failure.
A whole first wave can fail before any child has run, so a stage could be resized although one split was enough. I
suspected that when an aggregation reported a peak of 415 MiB with a 400 MiB limit per slot, after exactly four failures.
Now children run first, and only failures of children and of unsplittable tasks count. With that and smaller producers, the
same job's peak was 268 MiB.

### Aggregates that did not spill

The skew benchmark's aggregation had 7 failed attempts per run, and 16 with the hot key. All were DuckDB's out-of-memory
error in the partial aggregate of the scan.

| Guess | Result |
|---|---|
| The tasks are too large for the limit | Halving them left 2 failures and slowed the consumers by 1.5 to 2 s. The same aggregate spilled five times as many rows in plain DuckDB. |
| DuckDB starts to spill too late | `operator_memory_limit` from 96 down to 48 MiB changed nothing. |
| **Only tasks that cross a file boundary fail** | Confirmed. Such a scan is a `UNION ALL`, and DuckDB's aggregate cannot repartition once one branch has ended. It fails under a limit of 384 MiB too. |

A large scan now runs as one query for each partly read file and one for the whole files between them. No attempt fails
any more. `debug_force_external` fixed only some shapes, at up to twice the CPU time. A scan with row positions over files
of different layouts is still a union, and relies on the split.

Not done: splitting the remaining tasks of a stage before they fail. Each oversized task still costs one failed attempt.

## Rules and limits

The details behind [exchange.md](../docs/internals/exchange.md), for format version 5.

### Memory

`--task-memory` limits an executor's resident memory. After 160 MiB for the interpreter, it is divided as follows.

| Use | Share | At most |
|---|---|---|
| DuckDB, which spills beyond it | 2/5 | |
| Sort buffer | 1/7 | 1 GiB |
| Exchange rows in one execution of the stage's SQL | 1/8 | 512 MiB |
| Reading ahead | 1/24 | 64 MiB |

| Input | How it stays within the limit |
|---|---|
| A key range larger than its share | The SQL runs once per sub-range. |
| Top k per key, `DISTINCT ON` | A first query over the key and ordering columns picks row indexes. The other columns stream past. |
| A window over wide rows | It is computed from the columns that it reads, and attached to a second scan by position. |
| One key larger than memory | The two forms above read it twice. Joins, aggregates and the narrow window spill in DuckDB. |
| `lag(text)` over such a key, or a window after a join | Strings and blobs that the stage only passes on wait on local disk, and DuckDB sorts references to them. |
| Any other window, top k, join, aggregate, sort or large `LIMIT` of wide values | The divided SQL |
| A page of long text that is not compressed with LZ4 | It is decompressed in pieces. The entries of a dictionary that exceeds the sort buffer wait on local disk. |
| NULL keys in a full join | A hash of the whole row is a further key, so an exchange spreads these rows over all tasks. Bucketed inputs are exchanged too. |
| One `ORDER BY` range of wide rows that is larger than memory | The executor merges sorted runs on local disk. |
| A large scan below an aggregate | The SQL runs separately for each partly read file, because DuckDB cannot spill an aggregate over a union. |
| `PARTITION_BY` | The rows are sorted by directory, on local disk if necessary, so one file is open at a time. |
| Narrow rows from which the stage computes long text | A result batch has up to 65,536 rows. If splitting and more slots do not help, each retry divides that by 16, and the executor sorts an ordered result. |
| Very wide Parquet rows | Batches are sized from each row group's metadata, because DuckDB decodes 2,048 rows at once. If splitting and more slots do not help, a retry sizes them from the page headers. |

### Limits

A task that still runs out of memory is [split or given more](../docs/internals/scheduling.md). Before the [memory fallback](memory-fallback.md), these had to fit in memory:

- One value, such as a group's `list` or `string_agg`. The error states its size if the divided SQL has computed it.
- The rows of one key that is large on both sides of a join, without their wide values.
- The wide values of one key that a window passes to `approx_top_k` or a histogram with bins, or compares if they are nested.
- 2,048 rows of JSON and bucketed inputs, and of columns that [DuckDB decodes](../docs/internals/architecture.md#reading-and-writing-parquet).
- A Parquet page that is compressed with LZ4, or holds anything but long text or blobs.
