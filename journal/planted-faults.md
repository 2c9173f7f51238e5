# Planted faults

## Method

A reader who had not written the ledger planted 60 faults, one at a time, by editing the source of one function in a forked
process. Each ran through the real scheduler and commit (`InProcessCluster`), on 600 rows in 12 row groups:

1. With every `IntegrityError` disabled. A counter showed that the fault fired, and the output differed from DuckDB's.
   Faults 32, 42 and 47 fired, but failed the job even so, through a crash or a checksum.
2. As a small job, in which every row group is checked.
3. With the sampling of a large job (`VALUE_CHECK_BYTES = 1`).

The goal was that none commits. **It was missed.** At first 20 committed in a small job, and 28 with sampling. The first changes left 3 and 14.
The second left 0 and 3, and the third found those three.
**Of a second reader's 43 further faults, 4 still commit in a large job.**
A dash marks a fault whose first form did not fire or changed no row. It was corrected after the changes below.

| | Fault | Committed at first | Commits now |
|---|---|---|---|
| 1 | Scan: one task's row range starts and ends one row early | **always** | no |
| 2 | Scan: files of one size get each other's positions | **if large** | no |
| 3 | Scan: one task gets the previous row group | no | no |
| 4 | Scan: one task gets the previous file | **always** | no |
| 5 | Snapshot: one file lacks its last row group | **always** | no |
| 6 | Snapshot: one file replaces another | **always** | no |
| 7 | Scan: statistics wrongly prove that a column has no NULL | **always** | no |
| 8 | Divided scan: a50e757 reverted | no | no |
| 9 | Divided scan: the last part is omitted | - | no |
| 10 | Divided scan: a part includes the next one's first file | - | no |
| 11 | Delta scan: deleted rows are off by one | no | no |
| 12 | Fetch: one row gets the next row's values | - | no |
| 13 | Fetch: every batch has rotated values | no | no |
| 14 | Fetch: one position replaces another | no | no |
| 15 | Decoder: two texts are swapped in one batch | **if large** | no |
| 16 | Page selection: indexes after a skipped page are off by one | **if large** | no |
| 17 | Page selection: the previous page is read, in one chunk | **if large** | no |
| 18 | Text decoder: NULLs move by one row | **if large** | no |
| 19 | Column bypass: indexes are off by one in one batch | no | no |
| 20 | Narrow query: computed values are swapped in one batch | no | no |
| 21 | Narrow query: the index column is rotated before DuckDB | **if large** | no |
| 22 | Narrow query: one result row replaces others | - | no |
| 23 | Narrow query: the result loses a row | - | no |
| 24 | Into DuckDB: one row replaces another | **always** | no |
| 25 | Out of DuckDB: one row replaces another | **always** | no |
| 26 | Exchange: one block repeats a row | - | no |
| 27 | Exchange: two texts are swapped in one block | no | no |
| 28 | Exchange: one task omits a file | - | no |
| 29 | Merge: one row replaces another | - | no |
| 30 | Hot key: the indexes are rotated against the rows | **always** | no |
| 31 | Hot key: the mask is rotated | no | no |
| 32 | Retained run: a removed file is not masked | no | no |
| 33 | Retained run: files of one size get each other's positions | **always** | no |
| 34 | Retained run: row groups are rotated among the rows | - | no |
| 35 | Sink: a row group is lost at the start of one file | no | no |
| 36 | Encoder: texts are rotated in one chunk | **if large** | no |
| 37 | Encoder: texts are rotated in chunks with a NULL | **if large** | no |
| 38 | Fan-out: one batch has a rotated condition | no | no |
| 39 | Fan-out: files go to the other output's directory | **always** | no |
| 40 | Shards: a piece starts one row early | no | no |
| 41 | PARTITION_BY: directories are reversed in one batch | no | no |
| 42 | Compaction: one file replaces another | no | no |
| 43 | Compaction: a file gets another partition | **always** | no |
| 44 | Compaction: a replaced file is published too | no | no |
| 45 | Staging: one file replaces another of equal row count | **always** | no |
| 46 | Staging: a file is named into another partition | **always** | no |
| 47 | Staging: a name is linked to another file | - | no |
| 48 | Deletion vector: the rows of one are off by one | no | no |
| 49 | Deletion vector: one file's change is skipped | no | no |
| 50 | Deletion vector: the log pairs files with each other's vectors | **always** | no |
| 51 | Log entry: one remove action is omitted | **always** | no |
| 52 | Log entry: one add action is omitted | **always** | no |
| 53 | Log entry: a file has another partition value | **always** | no |
| 54 | Rewrite: the mask is rotated in one batch | no | no |
| 55 | Rewrite: two texts are swapped as the old file is read | **always** | no |
| 56 | Rewrite: one file is omitted | no | no |
| 57 | Rejected rows: the mask is rotated | no | no |
| 58 | Copy from the table: the previous row is fetched | **always** | no |
| 59 | Difference: stored identities are rotated against their positions | **always** | no |
| 60 | Difference: one stored row is not read | no | no |

## Changes

The first checks followed rows through a task. Most faults that passed them confused files, and kept every count.

| Change | Finds |
|---|---|
| The driver predicts the sum of file version times routing key over a scan's splits. | 4 |
| The snapshot is compared with the listing, and with each opened footer. | 5, 6 |
| A sampled scan without positions sums them in a second query. | 1, in the sample |
| A hot-key filter returns the hash of each selected row with its index. | 30 |
| A position's row group multiplies the row's hash. It had been added, so any permutation kept the sum. The factor 1 + 2**32 * row group lets the driver shift a stored fingerprint without another field. | 33, 34 |
| Compaction balances by directory, and staging checks names. | 39, 43, 45, 46 |
| The log entry is decoded, and compared with the tasks' reports. Nothing had checked it. | 50 to 53 |
| The value check covers the reader of a table's files. | 55, 59, in the sample |
| A row copied from a table converts its position back. | 58 |

Their cost was not timed. An exchange that is not retained and starts with a `UBIGINT` pays one more digest pass.
The wider fingerprints first failed correct jobs: the driver took their maximum with 0, and they can now be negative.

## Second changes

| Change | Finds |
|---|---|
| Every scan of a partial file sums its positions. | 1 |
| Each executor checks its first row group of each kind. A scan of several files is a kind, and its positions must ascend. | 2, 18, 37 |
| DuckDB counts the NULLs of a column that a scan omits. It prunes by its own reading of the statistics. | 7 |
| Every page selection is converted back to row indexes through the offsets of its headers. It reads nothing. | 16, 17 |
| A row enters DuckDB with an index that must equal `row_number() OVER ()`, and leaves with such a number. | 21, 24, 25 |
| The indexes of a narrow query's result must be distinct. | 22 |

- A hash inside DuckDB at both boundaries was not built. It needs a second run, whose result may rightly differ.
- The input's filter costs 10 ns a row. DuckDB estimates that it keeps a fifth, so the stream reports five times its rows.
  That restores the input's estimate, but divides a join's by five. Large stages with three inputs therefore omit it.
- A sample by executor is not repeatable: another executor could commit the retry of a task that failed a check. So a
  retry checks every row group. A speculative attempt that is already running does not.
- A whole row group for each kind and executor would be too much for a refresh, so the check reads a prefix of 8 MiB.

## Cost after the second changes

Thread CPU time inside the checks' functions, with the main job on the reference crawl in one process, on a machine with
a load of 45 to 75. It omits the probes and sequence numbers inside DuckDB, and the samples of further executors.

| Seconds, of 107 | Two gathers per string | One gather |
|---|---|---|
| Digests of the rows given to the encoder | 0.84 | 0.94 |
| Digests of the columns that pass around DuckDB | 0.63 | 0.74 |
| Digests of narrow rows: exchanges and retained runs | 1.41 | 1.16 |
| Tallies of narrow queries | 0.28 | 0.28 |
| Value check | 0.47 | 0.48 |
| Counts of scans | 0.33 | 0.33 |
| DuckDB's profiles | 0.24 | 0.25 |
| All checks | 4.41 | 4.41 |

**That is 4.1%, and misses the goal of 3%.** Two thirds are digests, and their largest part is the gather of each string's
ends: 10 ns for a URL, and 80 ns for a text, which misses the cache. One 8-byte gather for a tail and the next head
helps only strings that are not views; the noise of the other rows hid that gain. Void and byte-string types, aligned
gathers with shifts, and a prefetching gather were not faster at all widths. Not tried: digesting a text while its page is
in the cache. Omitting a text's tail would hide a swap of texts with one length and prefix.

## Third changes

Faults 12, 15 and 36 move a value in one batch of a kind that was already checked. We had concluded that only a second
decoding could tie a value to its row. That was wrong: ef73e44 digests each value where the decoder produces it, by its
stored row number, and the sink takes its digests from the page that it is about to compress. A second reader planted
the three faults again, and reverted a50e757. All four jobs fail, even with the sample disabled.
Since 3e1e13c, one task of a stage checks each kind, and since f8482d1 a mismatch ends the job instead of causing a retry.

## A fault in every function

`tests/execution/fault_campaign.py` drops a row, replaces a row and swaps two values in each argument and result that is
annotated as Arrow rows, without any sample. In its eight scenarios of plain jobs, faults commit at three sites:

| Site | Fault | Why |
|---|---|---|
| Argument of `DecodedDigests.add_batches` | Replaced row, swapped values | It is a wrong answer of PyArrow, before the first digest |
| Result of `ExchangeSlice._digest_batches` | Replaced row, swapped values | After the last digest before DuckDB |
| Result of `ExchangeSlice._check_view` | Swapped values | The same |

Moving a digest only moves these sites. No sample covers the last two. The three refresh scenarios ran later, with
most of the checks below. Of their 613 faults, 352 failed a check, 52 crashed, 205 changed no row, and 4 committed, at the same sites.
The campaign's limit: it changes batches, never the choice of a file, chunk or destination. And it does not plant a fault
again that one scenario has detected, so it missed the positions of a scan's filter, which share `Cursor.read_batches`.

## A second reader's faults

47 faults were planted by editing the source, with the sampling of a large job, and again in a copy that raises no
`IntegrityError`. Four changed no row there. Of the other 43, **13 committed, and 4 still do.**

| Fault that committed | Check that finds it now |
|---|---|
| Scan: a file replaces its neighbour of equal size in DuckDB's list (two variants) | DuckDB must have read each file |
| Scan: another file is opened for a split | The opened path is compared with the task's |
| Scan: a filter's positions are off by one in one batch. The stage's own filter then drops those rows. | DuckDB also returns each position XOR its sequence number |
| Fetch: the text comes from the previous row group | Each chunk of a request must have been read |
| Sink: two files get each other's partition directories | The result is compared with the request |
| Fan-out: one output gets another's condition | The expected tally takes the condition from the plan |
| Fan-out: two outputs get each other's rows in one batch | The output's index is added to each digest |
| Compaction: one file's pages replace another's of equal size | The new file's checksum is predicted from the bytes that were read |
| Decoder: one page's NULL levels are rotated | **Only the sample** |
| Encoder: a row group gets the previous one's chunk of a narrow column | **Only the sample** |
| Encoder: a compressed text page is written in place of the next | **Only the sample** |
| File writer: bytes change in its buffer | **Only the sample**, the read-back on a network mount, and `partita verify` |

Two more were found only because they fell into the sample: two columns with each other's chunks, and a repeated row from
PyArrow during a table's rewrite. So were a row lost from a cached broadcast, which is now counted, and PyArrow reading
the neighbouring row group, which now leaves a chunk unread.
Finding the four in every row group needs a second decoding of the input's levels or of the whole output, or a second
checksum of it. None was built, because the checks already exceed their [budget](row-ledger.md#cost-of-version-050).

The 30 that never committed hit a scan's union and row groups (3), a fetch (5), text views (1), exchanges and their sort (7), the
sink (4), compaction (3) and table updates (7). Two of them end in an exception other than `IntegrityError`. These checks
were added just before, so the 13 understate what the earlier code committed:

- Each producer computes the routing keys of its first 256 rows again, for 2.5 ms. A consumer's rows must lie in its key range.
- A compaction reports which files it has read, and its footer must locate their chunks.
- Rewritten rows balance in each partition. The log entry is compared by path and by the extent of each deletion vector.
- Stale positions are hashed. Their plain sum stayed the same if two files exchanged a row number.
- The file of deletion vectors must have the checksum of the vectors that were decoded. A draft read it back from
  storage instead, which cost a refresh one more open for each task.

## Review of the tests whose target had moved

| Test | Finding |
|---|---|
| Partition directory, shards, divided scan, positions of files | The same fault as before |
| Hot-key filter | Weaker: it dropped a row of the blocklist, which has no hot key. A case on the pages was added. |
| Rewritten values | Weaker: the fault had moved behind the digest, so nothing tested that sample. The earlier fault was added again. |
| A row dropped before the encoder, now a replaced row | The dropped row still fails the job, but with NumPy's `ValueError` |

The fixture that disables the sample also disables the check of routing keys. That check's query would otherwise receive
the faults that are planted in the first stream into DuckDB.

## Audit

Reading the same code found no wrong result, but a crash. Since 81033a8 a producer's batches carried their digests,
except in a key range that sorted references to wide values, so a task with both kinds of range failed in `cast_text`.
200 fuzzed queries found another: the count of a scan did not bind if its task had a partial file and two whole ones, and a
stored column such as `file_row_number` hid DuckDB's virtual one. After the fix, 194 matched and 6 were refused.

62 directed jobs ran over files that differed in column order, letter case, nullability, struct field order and integer
width. Five differed from DuckDB, all with a predicate on a column with NaN; the two that were repeated with
`can_have_nan` matched, and so did 106 further jobs with that option.
3,000 sliced casts, 120 external sorts, 23 types of routing key and the file writer at its buffer
boundaries were exact.
