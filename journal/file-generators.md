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
| Batch size | Starts at one row and grows by at most 4x, within the task's batch bytes | A fixed row count: the size of nested values is known only after their conversion. |

`FileFormat.format_scan` did not fit, because it returns SQL over paths. `SourceRelation` defines a stream view instead.

`test_rows_of_a_file_may_exceed_the_task_memory` writes 1.5 GB of rows from one file in a task of 1 GB, without a failed attempt.

**Left.** One file is one task, also below a slow function: parts by position would lose rows if the generator's order varied. A plan that scans a source twice, such as the sample of an `ORDER BY`, runs the generator twice.
A script for `partita run` cannot name a generator.
