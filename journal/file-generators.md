# Reading any format with a generator

**Problem.** WARC input needed a table of paths and `map_batches`. It ran as one task, held a whole file's records in memory, and hid
the files from the version checks, the ledger and `--max-bad-files`.

| Decision | Chosen | Rejected, and why (by reasoning, not by measurement) |
|---|---|---|
| Place in the plan | A source of the format `python`, whose files are units like those of JSON. Listing, snapshot, skipping and retention needed no change. | A batch function over a table of paths: each of those would need a second implementation. |
| The generator's argument | An open stream of the listed version | A path. `s3://` would need a second client, and a parser can turn an I/O error into "truncated file" or into the end of the file. The stream records its error, and the task raises that whatever the generator did. |
| When a bad file is found | By the scan | In the snapshot, as for JSON: it would parse each file twice, and the parser is the expensive part. |
| The ledger | The stream counts its rows, and a second scan in one query must agree | The sampled recount of JSON, which would repeat the parser and check less. |
| Row widths | The planner runs the generator on up to 64 rows of the largest file, in a child process, for at most 10 s | The default of 32 bytes. The widths size result batches and decide what is retained. |
| Batch size | Starts at one row and grows by at most 4x, within the task's batch bytes | A fixed row count. Also a size estimate of top-level values only, the first version: when nested values suddenly grew, a batch of 1 MB reached 20 MB. |

`FileFormat.format_scan` did not fit, because it returns SQL over paths. `SourceRelation` defines a stream view instead.

`test_rows_of_a_file_may_exceed_the_task_memory` writes 1.5 GB of rows from one file in a task of 1 GB, without a failed attempt.

Rows of two short values cost 2.7 to 3.5 us each (three runs, one core). If rows grow from 3 bytes to 1 MB after the sample, a task
of 1 GB fails 2 attempts, or 4 with nested values, and the job then commits.

## The first real model

`examples/wet_pipeline.py`, single runs on 4 shared cores, with 3 workers of 2 slots, `gpu=2` on one of them, and MiniLM on the CPU:

| | Pages | Scored texts | The model's stage | Job |
|---|---|---|---|---|
| First run | 16,000 | 5,854 | 35.0 s | 39.4 s |
| One more file | 17,000 | 409 | 4.5 s | 9.7 s |

Resources and the cache needed no change. These went wrong:

- warcio ends silently at a truncated file, because it catches `EOFError`, which `gzip.open` raises too. Reading the gzip stream once
  more after the loop missed a cut inside a member's header. PyArrow's gzip stream raises `OSError` for every cut inside a member.
- Every model of the hub names its tokenizer `tokenizer.json`, and `get_file_path` refuses two different files of one name in a module.
  The example sends the second as a value. A mapping from names to paths in `files=` would be the fix.

**Left.** One file is one task, also below a slow function: parts by position would lose rows if the generator's order varied. A plan that scans a source twice, such as the sample of an `ORDER BY`, runs the generator twice.
A script for `partita run` cannot name a generator.
