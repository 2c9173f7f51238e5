# Code audit

A reader who wrote none of the code read scan, fetch, the Parquet sink, `client`, `api` and most of `cli`, and compared
them by experiment with DuckDB 2.0.1, PyArrow 27 and Polars. The planner, scheduler and exchange were not part of it.

## Checked

| Experiment | Result |
|---|---|
| 54 kinds of PyArrow-written input, each in five queries (scan, row-wise filter, dense and sparse fetch, sort): INT96, stored dictionary, extension and time-zone types, legacy list names, required children, structs that drift between files with and without `union_by_name`, empty row groups, NULL and empty wide values | Equal to DuckDB, except narrow dictionary indexes |
| About 70 output types, column names, `COPY` options and partition values | Equal to DuckDB's `COPY` as read by DuckDB, and by PyArrow and Polars wherever they read DuckDB's file. `VARIANT` and `ROW_GROUP_SIZE 0` are refused. DuckDB marks a column without NULLs as required, and Partita never does. |
| Four combinations of `TZ` and `LC_ALL`, through the command | Equal to DuckDB |
| `map_batches` as the identity on 12 types, and with reordered, missing, extra or lossy columns | Exact, or an error |
| vulture, unused scheduler and job settings, duplicated blocks, vocabulary | Nothing to remove. The findings were public methods, report fields, protocol members, imports and field lists. |

## Found and fixed

| Finding | Fix |
|---|---|
| `--overwrite` deleted any directory that held a `_manifest.json`, whoever wrote it | The directory must also hold a file with Partita's part name. Parsing the manifest would add a read that races with another job's replacement. |
| `to_arrow` cut intervals to milliseconds, failed on negative ones, rounded nested `HUGEINT` to `DOUBLE` and shifted `TIMETZ` | These pass through Parquet as text, and every column is cast back to its type |
| An output path `link/../x` went beside the link, and DuckDB's beside its target | The part up to the last `..` is resolved |
| A wide scan failed on concatenated categoricals whose row group overflows the stored 8-bit index | DuckDB reads dictionaries with indexes below 32 bits |
| A waiting client never exited while a storage call blocked | The call runs in a thread that is abandoned at the stall timeout, and not before 30 s. Tested with a FIFO as the record, not on a hung mount. |
| An interrupted or failed local run kept its staged `*.parquet` files | They are removed when the run ends |

The wrong read through a `**` glob that this audit found has [its own entry](recursive-globs.md).

## Second audit: the caveats

Every warning and limit in the manual and the command's help was reread with one question: does it cover for a wrong
result or a loss under defaults? Following "a changed input fails the job" led to three wrong results that no page mentioned.

| Finding | Fix |
|---|---|
| The file that gave the schema could be rewritten between planning and the snapshot, which is long for a queued job. A `DOUBLE` 1.5 was then committed as the planned `INTEGER` 2. | The listing holds the size and time of those files from before they were read. The fingerprint omits them, or jobs of 0.1.0 would no longer resume. |
| Every CSV and JSON task samples the first files again, but checked only its own. After a title line was added to the first file, a later task dropped a row of an unchanged file. | Each such task also checks the sampled files |
| `to_arrow` cast to the types that the dataset had when it was defined, so it also returned 2 for 1.5 after the file was rewritten | It binds the dataset again and refuses other columns |
| A same-size rewrite within one second keeps a whole-second modification time | The snapshot task sleeps 1 s if such a time is recent, so every later write gets another one. Hashing text files would read them twice. The change time also moves when cleanup unlinks an output's second name. |
| Staging checked only sizes, so a file whose blocks were lost was published with exit code 0 | It reads the footer instead. On MooseFS that takes 9 requests per file instead of 6, and 2.5 s instead of 1.4 s for 2,000 files (one run each, busy machine). Page checksums were not tried: they would be checked only by a reader that asks for it, after the commit. |
| Submission, `status`, `cancel` and others blocked as long as the mount | A watchdog exits with 5 when the process has used no CPU time for the timeout. A deadline would also end a long listing or `gc`. With `mfsmount` stopped, the command exited on time. With the master stopped, it printed its message on time, but the kernel held the process until the mount answered. |
| A local run did not resume if the output's parent was created after the interruption | It searches all ancestors for its storage directory |
| A superseded local job with a decided commit was published concurrently with its successor (found by reading) | It is published first |
| Any DuckDB 2.0 patch release was accepted, although tasks use a private interface | The version is pinned exactly |

`examples/clean.sql`, a CSV file and a JSON Lines file were also run in 122 variants of encoding, line ends, separators and
value formats. Each input gave DuckDB's rows or was refused as by DuckDB, and the rejected scripts were invalid.

## Left

The caveats were reread for 0.3.0. That gave a cluster its guard file; these remain.

| Caveat | Why it stays |
|---|---|
| `--overwrite` refuses a `PARTITION_BY` output | A reader that lists the old root and then the new partitions gets part of the new output. An atomic exchange of the two directories would not prevent that. |
| The row ledger omits CSV, JSON and bucketed inputs | No count is known before they are read. For a Parquet scan, too, it only compares the assigned row groups with the footers. The coverage check includes all of them. |
| Intermediate files are deleted one stage late | It costs space, and saves recomputing two stages after one loss |
| `--overwrite` removes files that someone added to a Partita output | The option names the directory |
| `--overwrite` leaves the path absent between two renames | MooseFS and 3FS cannot exchange two directories, and [a late driver would undo the exchange](recursive-globs.md) |
| A glob such as `**/day=*/*.parquet` over a cluster's storage directory can read staged files | A guard file stops `**/*.parquet`, but [no guard matches every pattern](recursive-globs.md#a-clusters-storage-directory) |
| DuckDB's glob skips a directory that it cannot list | It is the reader's behaviour. The manifest names every file. |
| MooseFS with its default settings loses confirmed writes in a power loss | Only its servers' settings prevent that, and no call on a mount shows them |
| A Python function must be deterministic | It cannot be checked, and every attempt may call it again |
| Defining a dataset blocks on a hung mount, as DuckDB does | Nothing has been submitted yet. Submission and `cancel` [no longer block](storage-errors.md#a-hung-mount-in-the-python-api). |
| Lustre reports an incomplete listing of a striped directory only from `close` | `os.scandir` discards that error, and no Lustre was available to test a replacement |
| A non-ASCII path gives a traceback if Python's UTF-8 mode and locale coercion are both turned off | Plain `LC_ALL=C` works |
| Polars refuses an output directory because of `_manifest.json` | It reads the glob |

## Third audit: size estimates, the web UI and the structure

`sources/estimates.py` was run on 35 kinds of Parquet input with extreme or missing statistics, unusual encodings and
ambiguous names. `driver/web` was read against aiohttp and the records that it shows. Users' text reaches the page only
as text nodes, and reaches the estimates' SQL only through `quote_string`.

| Finding | Fix |
|---|---|
| Bounds of ±10^38 in any `DOUBLE`, `DECIMAL` or text column overflowed a subtraction, which refused the job | Only integer columns have a range |
| `parquet_metadata` fails on a millisecond timestamp near 2^63, although DuckDB reads the file's other columns | That file is left out of the sample. Without any footer, the size gives the estimate. |
| The last file is always sampled, so an incomplete file in the newest hive partition refused a job on an older one | The same. Outside hive partitions every file is read, so the early refusal stays. |
| PyArrow omits bounds above 4 KiB. Repeated 20 kB strings counted as 4 bytes, and a task exceeded 1 GB. | They count as 4 KiB, and the job commits |
| A `DECIMAL` between 0 and 1 had 2 distinct values, prefix-encoded 500-byte strings had 4 bytes, and a column whose case varies between files had a ninth of its width | Corrected. The plans of TPC-H, the main job and the 14 other jobs did not change. |
| The manual recommended a TLS proxy before a loopback UI. A proxy that rewrites `Host` made every request local, so none needed the secret. | A request with `Forwarded` or `X-Forwarded-For` needs it, and the manual states what the proxy must send |
| An unanswered request stopped the polling, and the page showed old figures without a notice | A 30 s timeout |
| A job of an earlier driver showed the internal states `expired` and `publishing`, lacked its error without a stored status, and, if expired, was read from storage at every poll | The UI, the client and the scheduler share `JobHistory.correct_status` |
| A link to an unknown job kept showing the previous job | The page is cleared |
| The documented alert `sum(partita_driver_active) < 1` has no series, and so does not fire, when all drivers are down | `absent(...)`. Not run against Prometheus. |

Left: a sample of 256 files can miss the few that have rows; a dictionary without any statistics, or of fixed-length
binary values, still hides its width; and the HTTP server, unlike the control port, does not limit idle connections.

All of `src/`, the benchmarks and `tools/chaos` were then read for structure. vulture and a search for repeated blocks
also covered the tests. They found only imports, field lists and members that a library or the page reads, so every
finding below came from reading.

| Written more than once, or unused | Now |
|---|---|
| The visible state and error of a job, three times | `JobHistory` |
| Dropping zero-row output files | `staging.select_output_files` |
| The cost test of late materialization | `costs.is_preferred` |
| The width of a source's row, three times | `Source.estimate_row_width` |
| Raising the descriptor limit, the priority limit, unquoting a name, two conditions on joins | One definition each |
| A view's column aliases were parsed and never read | Removed |

`_run_queries` rightly defines its source views for each key range: each range of a divided scan has other files.
`ExchangeInput.is_scanned_twice` stays, because stored plans of 0.1.0 set it. Only the DuckDB peer has `--two-pass`,
and `benchmarks/crawl.py` uses it.

## Fourth audit: the changes of 0.3.0

Every source change since 0.2.0 was read by someone who had not written it, and the manual's commands were run as written.

| Finding | How it was found | Fix |
|---|---|---|
| Rows of different CSV and JSON files got equal positions, so 7 rows had 4 distinct `uuid()` values and `list` lost the file order. A speed-up divided the row number by the largest row group, which for a text file is recorded as 0. It was never released. | By asking what the new formula does for the other input formats. No unit test had positions over two text files. | A text file counts as one row group of 2^32 rows |
| A slow check for lost files reported those that had been deleted as unneeded meanwhile, and 12 committed tasks ran again | Reading, then a scheduler test that holds the check back | Its result counts only for files that are still needed |
| A file that failed with `EBADMSG` or `ESTALE` made every check fail, so its job could never be resumed | Reading | These errors count as a loss too |
| The fault checker excused a recomputation after 10 s without a reachable copy, which would have hidden one after a single timed-out read | Second reading of its rule | 40 s, completed before the dispatch |
| A run exited with 70 if a standard stream was closed or its disk was full, also after the commit | `>&-`, `2>&-` and `>/dev/full` | Closed streams are reopened. The first attempt hung: a forked node replaced the stream objects, which closed the descriptors that they owned. |
| The output path `/` gave a traceback | 18 odd output paths | Refused |
| `python -m tests.storage.write_fixture --help` rewrote the fixture of format version 1 | Running every documented module with `--help` | It refuses an existing fixture |
| Three Ctrl-C tests timed out when the suite ran as a shell's background job, which ignores SIGINT | A run on 2 cores | The suite restores the signal |

| Checked without a finding | Method |
|---|---|
| The checksum query and the read-back of records | Read against `hdd_write`, `hdd_get_checksum_tab`, `file_info` and `mfs_read` of MooseFS 3.0.117. [Its limits](read-back.md) are documented. |
| DuckDB's read-ahead threads do not swallow an error | `EIO`, an early end of file and a short read at each of a filtered scan's 36 `pread` calls gave an error or the same rows |
| Jobs of 0.2.0 continue | Four queries, each killed midway and each failed at its commit under 0.2.0, committed a result of DuckDB under 6028ec3 |
| CSV, JSON Lines and script files as other programs save them | 100 input variants gave DuckDB's outcome. Of 23 script variants, three invalid ones were rejected. |

Left: `partita explain` gives a traceback for non-ASCII SQL if Python's UTF-8 mode and locale coercion are both turned off.
`StageQuery` decides in two places, by the same size, whether wide values are replaced by references and whether they are
restored; a change to one condition must change the other.

## Duplicated and dead code at 82,000 lines

The target was 70,000 lines. Vulture, Ruff's unused-argument rule, and scans of the syntax trees for unused defaults, attributes, similar functions and
repeated statements found under 100 lines to remove. The rest of the gap needs features to be dropped.

| Candidate | Result |
|---|---|
| Five fsspec file systems for DuckDB | They share `PythonFileSystem`. With one duplicate predicate, that saved 28 lines. |
| `UnionAll` and `Recursion` have four equal methods | Kept. A common dataclass would reorder the fields of one, to save about 10 lines. |
| Helpers for concurrent I/O | `files/parallel.py` is the only one, and both storage backends call it. The other thread pools pipeline a stream, bound memory or blocked reads, or are reused across batches. |
| Three kinds of write verification | Kept. `PosixStorage.write_file` compares a record with its bytes in memory, `WriteVerifier` hashes a stream with direct I/O, and the commit reads footers later from another machine. |
| Fields that no Python code reads | They decode earlier formats, DuckDB's plans or Delta logs, or feed reports and the web UI. |
