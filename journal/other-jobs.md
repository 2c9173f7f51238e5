# Jobs that sort, aggregate or move the text

## Problem

At commit 30a9ba1, three of nine training-data jobs were slower than one DuckDB process: `narrow_rows` 2.3x, `exact_text`
1.4x and `host_statistics` 1.2x. With the payload shuffle forced, `clean.sql` took 19.3 s where the target needed 17.
The first changes below left them at 1.6x, 1.2x and 1.3x, and the payload shuffle at 17.2 s. [The later ones](#closing-the-gaps)
reached 1.26x, 1.03x and 1.21x: see [the runs](earlier-measurements.md#other-jobs).
The earlier ratios came from a machine with other work on it.

Unless marked *loaded*, the runs here are three alternating rounds on 8 cores of an idle virtual machine at d34ed84, with
one change undone at a time. They checked only that the job committed. The machine's speed drifted by 15% between runs. On the
loaded development machine CPU times varied by a factor of two, so its times show only large differences.

## A final ORDER BY

| `narrow_rows` | Wall s | Tasks' CPU s |
|---|---|---|
| dd1cbf7 | 1.70, 1.90, 1.90 | 5.9, 7.7, 7.2 |
| Batch size ignores the list of boundaries | 1.54, 1.82, 1.76 | 4.8, 5.8, 5.8 |
| Also one exchange for the deduplication and the order | 1.19, 1.41, 1.51 | 4.1, 5.0, 5.1 |
| DuckDB | 0.89, 0.88, 0.98 | 3.9, 3.9, 4.4 |

The CPU column omits stages under 0.3 s.

**Wrong guess: the binary search.** The routing stage cost 2.7 CPU-s, but its SQL alone took 0.7. The executor sized
batches from the width of all inputs, and the broadcast list of boundaries is one row of 92 KB, so batches had 90 rows.
With 65,535 boundaries they would have had one. The planner now marks inputs from which no variable-width output derives,
and the stage takes 1.1 to 1.4 CPU-s. PyArrow's `search_sorted` took 0.37 s against 0.39 s for the SQL search, so the SQL stays.

**One exchange.** If the keys of a deduplication or window are the first sort keys, rows are routed by ranges of those keys
and grouped in the sorting task: 154 MB shuffled instead of 417. Two things had to follow. The sample hashes positions,
because a sample of key hashes over billions of rows and few keys would hold almost no key. The hot key filter gets a hash
column, because every range looks like a hot routing key. Aggregates are excluded: their partial aggregate may leave few rows,
and the planner cannot tell. Sorting by the routing key first gained nothing (0.078 against 0.080 s per task).

The reference for this job wrote one file per thread, and the files overlapped, so it was not ordered. It now keeps the order.

## Text as the key

`exact_text` groups by the text. Hashes now go first. A row with a unique hash is a whole group, so its aggregates are
computed on narrow columns and its text is fetched into the output. The other rows are grouped on the real text.

| Wall s | No repeated text | 22% of the rows repeat |
|---|---|---|
| Payload shuffle | 9.07, 9.81, 9.89 | 9.96, 10.47, 10.60 |
| Hashes first | 6.66, 7.37, 7.22 | 9.59, 10.19, 10.34 |
| DuckDB | 6.08, 6.10, 6.29 | 7.10, 6.28, 6.74 |

**The generated crawl has no repeated text, which is this rule's best case.** With repeats in every row group the text is
decoded a third time, and on a local disk the gain is almost gone; only the repeated texts are shuffled. A stage has one
output, so one fetch cannot write both the unique rows and the exchange. Giving it two would save that decode, about 8 of 67 CPU-s.
If every text occurs twice, the rule loses: 16.4, 18.3 and 18.9 s against 14.1, 13.0 and 14.0 (*loaded*). The planner cannot
see that, because a sample of 1,024 rows almost never holds both copies.

- Hashes are counted by an aggregate and a mark join, not a window, at the cost of one stage. With 90% empty texts the
  scheduler divided the hot hash among seven tasks.
- The first version trusted the estimated key width. A key that was really a tenth as wide then cost twice the CPU
  (*loaded*), and `regexp_extract(text, ...)` has the same estimate as the text. Computed keys are now sampled.
- A fingerprint of the length and both ends would save up to 2 CPU-s of hashing. It was rejected without a run, because
  pages of one site share their ends.

The job still needs two decodes and one encode, 44 to 47 CPU-s without the narrow stages, where DuckDB decodes once and keeps 5.4 GB in memory, 42 CPU-s in all.

## Five jobs that nobody had tuned for

One run each, *loaded*, in wall seconds:

| Job | Partita | DuckDB |
|---|---|---|
| `chunks` | 8.8 | 11.3 |
| `host_quality` | 5.8 | 7.2 |
| `token_budget` | 5.1 | 6.2 |
| `vocabulary` | 2.7 | 2.0 |
| `newest_text` | 14.7 | 9.7 |

`newest_text` uses `arg_max(text, ...)`, which had been left out because it skips NULL and so needs the text in the first pass.
A decode costs a sixth of a shuffle, so that was a mistake. The same aggregate now selects the position: 0.2 GB shuffled
instead of 2.8, and 6.39, 6.70 and 8.00 s against DuckDB's 10.67, 7.46 and 8.96.

The plans of 22 other query shapes showed one more gap. A deduplication followed by `ORDER BY` exchanged the text twice,
once only to sample it, and a CTE read twice exchanged it once. Each reader now fetches for itself. Joins on the text itself still
exchange it, and so does a key taken from a struct that the query builds around the text.

## Short jobs

`host_statistics` and `vocabulary` decode all text and little else. Their tasks use 10 to 30% more CPU than DuckDB's whole
process (10.3-11.7 against 9.3-10.0, and 13.7-16.9 against 12.3-12.7 CPU-s), for 42 partial aggregates and their exchange.
The command spends another 0.35 to 0.5 s outside the job. Both engines run the same decoder, so no plan can win that back.

## The payload shuffle

Roofline: the codec floor is 45 CPU-s, and the shuffle codec adds 22 for 12.4 GB ([shuffle format](shuffle-format.md)).
That is 8.4 s on 8 cores. The disk takes 7 GB of exchange and 3.8 GB of output.

| `clean.sql`, late materialization off | Wall s | Consumers' over producers' CPU |
|---|---|---|
| dd1cbf7 | 27.7, 19.0, 18.2 | 1.01, 1.07, 1.18 |
| Both changes | 16.2, 17.2, 19.8 | 1.01, 0.98, 0.90 |
| Without the weighted row counts | 19.1, 18.6, 17.8 | 1.04, 1.01, 1.03 |
| Without string views | 19.1, 18.8, 17.7 | 1.11, 1.16, 1.03 |
| Both, `--shuffle-compression none` | 20.3, 22.9, 23.9 | |

The producers ran the same code in the three middle rows, so the last column cancels part of the drift: about 5% and 10% of the
consumers' CPU. In wall time neither change exceeds the noise.

- **Build side.** A profile of page faults showed DuckDB copying the pages into the anti join's hash table and probing with the
  blocklist, because it compares row counts. Scaling the counts by width removed 0.8 of 3.4 million faults.
- **Views.** The deduplication's survivors were copied by `take`, and DuckDB received batches of 150 rows.
- **Copies that remain** outside the Parquet codec: the gather into a block, its serialization, and DuckDB's Arrow export.

Shares of the CPU time now (*loaded*): Parquet encoding 29%, decoding 17%, shuffle compression 13%, decompression 10%, DuckDB
with its export 8%, gathering 6%. No other line reaches 1.5%. Across those, `memmove` is 7% and page faults are 5%.

| Tried or estimated | Result |
|---|---|
| No compression | 15 to 30 CPU-s less, and slower: the disk binds |
| Ranges of 128 MB instead of 512 | A fifth fewer faults, 12% more bytes read, no less CPU (*loaded*) |
| Also producers of 50 MB | Half the faults, 33% more bytes read, no less CPU (*loaded*) |
| python-zstandard's decoder; windows of 32 KiB and 1 MiB | 0.88 against 0.86 s/GB; 2.27 and 2.07 against 2.05 s/GB |
| Sorting the string views once instead of per block | 4.76 against 4.71 s. Removed. |
| Sending NULL for the text of rows that the later filter drops | Not built. They must still take part in the deduplication, and hold 8.0% of the text, so at most 2.5% of the CPU. Where a filter drops more, late materialization applies. |

## Closing the gaps

| Ratio to DuckDB | ac18284, seed 321 | 427a74b, seed 331 |
|---|---|---|
| `narrow_rows` | 1.56 | 1.26 |
| `host_statistics` | 1.29 | 1.21 |
| `vocabulary` | 1.27 | 1.14 |
| `exact_text` | 1.16 | 1.03 |

The two columns are from different machines of one kind, whose speed drifts: `narrow_rows` had a median of 1.15 s, and of
1.33 s a few minutes later on another. [Forked nodes](command-start-up.md#forking-without-a-new-interpreter) gained 0.15 to 0.2 s
in each job. The changes for [small inputs](small-inputs.md) gained nothing measurable on this input.

**The reader of a first pass (c617c61).** Any unfiltered row-wise scan of wide rows used PyArrow, so that unchanged columns
could bypass DuckDB. But the first pass of `exact_text`, `content_hash`, `token_budget` and `two_keys` returns no text: it paid for
PyArrow's copy, a separate validation and Python's work per batch, and gained nothing. The choice now depends on the width
of the unchanged columns.

| `exact_text`, this change by itself | Wall s | CPU s, median |
|---|---|---|
| Before | 6.89, 7.43, 7.23 | 52.0 |
| After | 6.26, 6.83, 7.07 | 49.2 |
| DuckDB | 5.97, 6.50, 6.31 | 42.5 |

### Where the time goes

Seconds from the start of the command, with the tasks' CPU seconds in parentheses. One run each on the idle machine, seed 321.

| Job | First scan starts | Stages | Exit after the last stage | Total | DuckDB, median |
|---|---|---|---|---|---|
| `narrow_rows` | 0.40 | Sample 0.10 (0.4), route 0.28 (1.8), deduplicate and sort 0.31 (2.0) | 0.10 | 1.19 | 0.98 (4.4) |
| `host_statistics` | 0.40 | Scan 1.19 (8.8), final aggregate 0.07 (0.4) | 0.07 | 1.73 | 1.49 (9.6) |
| `exact_text` | 0.42 | Hash 1.18 (8.9), six narrow stages 0.39 (2.0), fetch and write 4.13 (32.0) | 0.14 | 6.26 | 6.31 (42.5) |
| `clean.sql` | 0.45 | Keys 0.71 (4.2), fetch and write 3.62 (27.8) | 0.14 | 4.92 | 4.65 (31.6) in two passes |

The tasks now use about as much CPU as DuckDB's whole process, so the loss is the half second around them. `vocabulary` has the
shape of `host_statistics`: its scan is 94% of the tasks' CPU (*loaded*). The half second is mostly
[imports and planning](command-start-up.md#what-remains).

In the main job's fetch stage (*loaded*, 44.7 CPU-s), PyArrow's writer is 56%, its decoder 29%, UTF-8 validation 2.6%, and
positions, views, the file writer and the row filter 1 to 2% each. Nothing of ours is large enough to close the distance
to 1.35 times the codec floor.

### Why the planner does not detect repeated texts

If every text occurs twice, the first pass and the narrow stages are wasted: 14.1 CPU-s beside 64.9 for the fetch and the final aggregate,
where the payload shuffle needs 60.4 (*loaded*, medians). On the idle machine the wall time was 1.00, 1.21 and 1.18 times that of the shuffle.

A larger sample would not decide. A sample of s of n rows holds about s²/2n × f × (m − 1) equal pairs, if a share f of the
rows is in groups of m. So "every text twice" and "1% of the rows in groups of 101" give the same count, and need opposite
plans. Only the first pass can tell them apart, and by then its cost is paid. This is a calculation, not a run.

### What did not work

| Tried or considered | Result |
|---|---|
| PyArrow's decoder for `host_statistics` and `vocabulary` | 2.9 to 3.2 CPU-s with validation, against DuckDB's 3.0 on the same ten files (*loaded*) |
| Dropping the sort keys that follow a unique one in `narrow_rows` | 109 and 132 against 108 and 126 ms for 90,000 rows (*loaded*) |
| Sizing a fetch by its positions instead of its source | Not built. The empty fetch of `exact_text` has 42 tasks but costs 0.1 to 0.2 CPU-s, and few clustered positions would become one long task. |
| Skipping validation for batches that are all ASCII | Not built. It would gain at most 2.6% on generated text, and nothing on a real crawl. |
| Treating a 128-bit hash as the text | Not built. A collision would change the result. |
