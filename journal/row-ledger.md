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
