# The row ledger

## The problem

With a planted row drop in the fetch, the main job committed 51,244 of 51,252 rows and its ledger balanced. A scan
reported its footers' counts, which were compared with the same counts. Nothing related a stage's output to its input.

## Counting inside a query

| Option | Cost | Outcome |
|---|---|---|
| `nextval` in a filter | 41 ns per row and probe | Too slow for 8 probes, and DuckDB pushes other filters below it |
| An Arrow function in Python | 50 ns per row and probe | The same cost |
| A `LIMIT` that names the step, read from the profile | About 0.1 ms per query | Chosen. No filter passes it, so the counts are exact. |

Statistics propagation removes such limits; tasks already disable it. A probe on a Parquet scan would end filter pushdown,
so a second query counts that view, for 3 to 40 ms per task.

Probes also stop join reordering and join filters within a stage. On TPC-H at scale factor 1, in one process, Q5 fell from
15.8 to 2.4 CPU seconds, and the other 21 queries rose from 23.1 to 31.6. With the executors' allocator settings, Q6, Q7,
Q11, Q18, Q19 and Q20 rose by 21, 23, 9, 22, 43 and 41%. The count of the view was 45% of that rise. Not tried: counting
the view only in sampled tasks.

## The fingerprint

DuckDB's `hash` reads 1.6 GB/s, which is 8 s per pass over the main job's text. So NumPy hashes a string's length and its
first and last four bytes. The last four cost a cache miss per page of text, an estimated 0.6% of the job. They stay,
because texts of one length and prefix would otherwise be interchangeable. An unaligned gather takes 7 ns for any dtype.

- The first version salted each column with its name. Fuzz seed 1615 failed a correct job, because a retained run can have
  other column names in the job that reuses it. The salt is now the index.
- The first version trusted a join's inputs, which DuckDB may stop reading. A planted drop there committed. A stream that
  DuckDB has exhausted is now compared with its probe.
- A fan-out can write one row to one output twice (seed 249), so its write steps have no bound.

## The value check

Running one whole task again through plain SQL would have cost an estimated 2% of the main job, and doubled the wall time
of a job with one task per core. It also cannot work with Python functions. Three separate comparisons (decoder, bypass,
encoder) cost about 0.25 s per row group of 40 MB, and only the second evaluates the user's SQL.

Reading a written row group back with `LIMIT ... OFFSET` ran out of memory: DuckDB turns that into a join and a sort. A
filter on `file_row_number` streams.

## Cost of the main job

The target was 3%. Alternating runs on the busy machine varied by 10%: four pairs against version 0.4.0 gave 2.9% more CPU
time and equal wall time. Running both versions at once on the same cores was steadier.

| Version | CPU time over the code without checks |
|---|---|
| First, a quarter of the input, by timers around the checks | 4.4% |
| Exchange digests computed once, `np.sort` for row indexes, 1 row group in 1,024 instead of 256; 4 pairs | 4.8% |
| Also exchange batches of 2 MiB instead of 512 KiB (the join stage alone: 1.04 to 0.86 s, and 0.75 without checks), and a streamed read-back; 6 pairs | 3.1%, wall time 3.8% |

The timers of the first version attributed 1.8% to the two fingerprints of the fetch stage, 1.2% to those of exchanges,
0.9% to the value check, 0.4% to counting views and 0.2% to reading profiles. The fingerprints are bound by NumPy's passes
and cache misses; only native code or fewer covered bytes would cut them further.

## Cost of version 0.5.0

**The checks cost 3.8%, and still miss the goal of 3%.** That is `benchmarks.check_cost --concurrent` at 7dff400: the median
of four pairs on the reference crawl and 8 cores, while the machine's other cores were overloaded.

| CPU seconds of the tasks | Checked | Unchecked |
|---|---|---|
| Both at once | 84.2, 79.8, 77.7, 74.8 | 81.2, 74.1, 76.7, 72.0 |
| Alternately | 89.6, 80.7, 96.0, 70.5 | 75.7, 71.9, 73.1, 72.5 |

The alternating pairs have a median of 15%, and 10% in wall time. But they range from -3 to 31%, and the checked job alone
took between 11.8 and 20.7 s, so they measure the other load. A quiet machine has not been tried.

Timers around the checks' functions, in one process, give 3.3 of 84.7 s, or 3.9%. They omit the probes and sequence numbers
inside DuckDB.

| Part | Seconds | Calls |
|---|---|---|
| Ends and digests of decoded text | 0.53 | 3,200 pages |
| Digests of the other decoded columns | 0.26 | 350 |
| Ends of encoded text | 0.33 | 1,990 pages |
| Digests of the other encoded columns | 0.32 | 289 |
| Digests of query results | 0.23 | 127 |
| Tallies of exchange inputs and of a fetch's positions | 0.40 | 569 |
| Counts of scans | 0.25 | 24 |
| Rows that a filter dropped | 0.23 | 308 |
| DuckDB's profiles | 0.14 | 364 |
| Value check | 0.14 | 3 |
| Tallies of narrow queries | 0.12 | 324 |
| Routing keys | 0.10 | 40 |
| Others | 0.26 | |

No part exceeds 0.7%, so reaching 3% means removing about 0.8 s: for example both digests of the text, which are what finds
[faults 12, 15 and 36](planted-faults.md). We kept them. Native code would remove NumPy's passes, but the project is Python only.

## Size

The ledger, the tagged unions and the single narrow query added about 1,150 lines to `execution/`, `physical/` and
`model/`, where the aim was none. The three narrow queries that were merged had only about 150 lines between them.

## Rules and limits

The details behind [ledger.md](../docs/internals/ledger.md), for format version 5.

### Steps

A task is a pipeline: its inputs yield batches, the stage's query transforms them, and a sink writes them. The planner
lists the *steps* of each stage (`physical/steps.py`): its inputs, each operator that can change the number of rows, and
its destinations. `partita status JOB_ID`, the report and the manifest give their totals over the committed tasks.

These are the steps of the optimized plan, so the terms of one `WHERE` can appear in several stages. A scan does not
count the files whose [retained run](../docs/internals/state.md) it reuses; the status and the report have their totals in a *reuse* step. Below a `LIMIT`, or a join whose other side is empty, a step
counts only the rows that were needed.

DuckDB counts the rows inside a query. Each step ends in a *probe*, a `LIMIT` too large to drop a row, whose value is the
step's index and whose row count is in the query's profile. A Parquet scan has none, because it would keep filters out of
the reader. A second query counts the rows of that view.

### Row set checksums

A *row set checksum* is a row count and a fingerprint: the sum of a hash of each row, so it depends on no order or division
(`execution/arrow/fingerprint.py`). The hash covers all columns, and changes when a value moves to another row. These
checks cover every row:

| Rows | Must equal |
|---|---|
| Delivered by a Parquet or Delta scan, and the sum of their positions | The snapshot, less deletion vectors and the row groups outside a sample. The positions must ascend. |
| In the files and row groups that a scan's tasks received | The snapshot, which must agree with the listing and with each opened footer. DuckDB must read each file, and the other decoders each column chunk. |
| Delivered by a bucketed input, over all tasks | The snapshot |
| Delivered by an exchange or a fetch, over all tasks and after all merge levels | What the producers' queries returned. A retained run stores that for each source file, and the index for each block that a recursion skips. An exchange's rows must lie in the task's key range. |
| That DuckDB received, and those that it returned | The executor's counts on its side. Each row also carries a sequence number, which the other side checks. |
| Decoded by a fetch, a streamed scan or a refresh | The digests that were taken at the decoder for their positions |
| With a NULL in a column that a scan omits because of its statistics | None, according to DuckDB's reader |
| Out of a filter, top-k, grouping, or a semi, anti, mark or left join | The bound that its input sets |
| Joined to the result of a narrow query by index | That result. Each index occurs once, and carries a digest of its row through DuckDB. |
| Kept by a hot-key reduction | The keys and ordering values that DuckDB selected |
| In a text page before its compression, given to PyArrow's or DuckDB's writer, or written to an exchange | The query's result, less the rows that a hot-key reduction or an output's condition excludes |
| In a written footer, and in each flat column chunk | Those given to the encoder |
| In compacted files | The bytes, chunk offsets and directories of the files that they replace |
| In a refresh's deletion vectors and rewritten files | The stale positions, and the live rows of the old files in each partition |
| Added and removed by a table's log entry, as a reader decodes it | The files and deletion vectors that the tasks reported |
| In the staged files | The totals of the steps that write. Each file is staged once, in the directory of its rows. |

A row's *digest* is the sum of one hash per column. `scan/decoded_digests.py` takes those hashes from the bytes of a text
page, or from a batch as PyArrow or DuckDB returns it, and adds them up by stored row number. Only then are rows selected
and their columns joined. Each resulting row gets its digest by position. Where columns pass around DuckDB, the sink must
find that same digest, so one comparison spans the stage; the rows that a filter drops are compared at once.

With several outputs, a written row's digest includes the index of its output.
Code that drops or changes rows between the query and the writer must state which ones, with `Ledger.add_consumed_rows`.

### The value check

For sampled row groups, DuckDB hashes every byte on both sides of each part that runs outside it.

| Part | Compared with |
|---|---|
| The decoders of a fetch or a streamed scan | DuckDB's own reader, joined on the positions |
| Columns that pass around DuckDB | The stage's plain SQL over the same rows. A stage that calls a Python function skips this, so no call is repeated. |
| The encoder | DuckDB's reader over the written file |
| The rows that a refresh compares or rewrites | DuckDB's reader over the table's file |
| The number of rows in a task's CSV or JSON files | A plain count of those files |

Everything is checked if the job's largest input has at most 128 MiB, or 512 MiB decoded, or 16 MiB of text. Above that,
the share falls with the square of the size, down to 1 row group in 1,024. The sample of any job also has:

- The first row group of each stage.
- Up to 256 of the first rows that each task sends to an exchange, whose routing keys DuckDB computes again.
- One row group of each *kind* in a stage, so that a systematic fault cannot spare the sample. The first task to meet a
  kind claims it with a link in the job directory. If that task is split or runs out of memory, the kind may stay unchecked.
  For a decoded column, the kinds distinguish the codec, the text decoder, a dictionary, an offset index, selected
  pages and NULLs. For the encoder, each type with a NULL is a kind.

The decoders' check reads only the first 4 MiB of those row groups, or up to the stage's first fetched row. Beyond
them, a fetch of under a quarter of a source above 16 MiB checks a sixteenth of its rows at most, on average. These reads
bypass the read cache, and count in `input_bytes`. A task that has run out of memory skips the check. Only a stage's
first task checks the decoding of a file whose footer exceeds 16 MiB, and a task's output is sampled from its 33rd row group.

A mismatch suggests more wrong values outside the sample. So the executor itself records the job's failure, no task is
retried, and the job cannot be resumed.
[The earlier figures](earlier-measurements.md#the-row-ledger) have the cost.
