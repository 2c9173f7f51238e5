# Where the main job's time goes on one machine

`examples/clean.sql` over 4.9 GB with a hot URL, on 8 pinned cores of a virtual machine whose other 24 cores were busy. The source
is that of 320d70ec. [The time breakdown](time-breakdown.md) covers clusters.

## The limit

zstd must decompress 10 GB and compress 6.7 GB. In `perf` profiles that took 37.0 and 38.5 CPU s, so **the limit is 4.7 s**.
The job took 10.2 s there, or 2.2 times the limit. On an idle machine it takes 8.3 s.

## Phases

Seconds after the command started, in one run that logged the start and end of each task. The percentiles count the eight slots.

| Phase | Start | 50% | 90% | Last | Median task | Idle slot seconds | They wait for |
|---|---|---|---|---|---|---|---|
| Start-up | 0 | | | 0.78 | | 6.2 | The client's imports and planning, and beside them the fork server's imports |
| Snapshot | 0.78 | 0.81 | 0.82 | 0.82 | 0.03 | 0.2 | It has five tasks |
| Keys of the blocklist and the pages | 0.83 | 1.58 | 1.65 | 1.65 | 0.17; 0.26 | 0.9 | The slots that started their second task last |
| Deduplication and join | 1.66 | 2.13 | 2.13 | 2.13 | 0.13 | 0.3 | The last tasks, and the planning of the fetch |
| Fetch and write | 2.15 | 9.92 | 10.01 | 10.01 | 0.81 | 0.9 | The last tasks |
| Commit and exit | 10.01 | | | 10.19 | | 1.4 | Unlinks, and the executors' exit |

The tail is short. Inside the fetch tasks, all 4.1 and 5.8 s off the CPU in two profiled runs were waits for a core, none for storage.

## CPU seconds, beside a bare prototype

The prototype runs the same three stages in a process pool, with the same page helpers, checksums and read-back. It has no planner,
driver, manifests, ledger or value check. Two alternating runs under `perf`:

| Part | Partita | Share | Prototype | Gap |
|---|---|---|---|---|
| zstd compression | 25.9, 26.8 | 42% | 26.2, 25.8 | 0.3 |
| zstd decompression | 11.1, 11.7 | 18% | 11.2, 11.2 | 0.2 |
| Python and NumPy | 9.8, 9.0 | 15% | 3.7, 3.6 | 5.7 |
| DuckDB | 4.3, 4.3 | 7% | 5.0, 4.8 | -0.6 |
| PyArrow, `malloc` and xxHash | 4.7, 4.5 | 7% | 3.6, 3.5 | 1.0 |
| `memmove` | 1.4, 1.4 | 2% | 0.7, 0.8 | 0.7 |
| Kernel, with its copies and other processes' interrupts | 3.5, 3.0 | 5% | 2.3, 2.8 | 0.7 |
| Page faults | 1.6, 2.0 | 3% | 1.8, 2.5 | -0.3 |
| **Total** | 62.3, 62.6 | | 54.5, 55.0 | 7.7 |

The prototype starts in 0.3 s and needs 1.0 s for the keys, against 0.8 and 1.4 s. No page is decompressed twice, except for the value
check's sample. The read-back hashes the stored bytes and decompresses nothing.

## Results

An idle machine without free page reporting, new seeds, a hot URL, runs in turn, and every output equal to DuckDB's. DuckDB writes row
groups of 10,240 rows from each thread. A final `sync` added at most 0.11 s. 320d70ec also has that day's changes to the scheduler.

| Wall seconds | b6450c37 | 320d70ec | DuckDB | Speedup of the medians, before and after | Target |
|---|---|---|---|---|---|
| 8 cores, 4.9 GB | 8.64, 8.59, 8.81 | 8.46, 7.82, 8.62, 8.15, 8.29, 8.39 | 9.48, 10.15, 10.60 | 1.17, 1.22 | 1.7 |
| The same against two passes | | | 7.66, 8.52, 7.92 | 0.92, 0.95 | 1.1 |
| 90% of the rows survive | 9.63, 11.15, 12.50 | 9.21, 11.55, 11.73 | 11.45, 13.44, 14.02 | 1.21, 1.16, within the noise | 1.5 |
| 32 cores, 11.6 GB | 9.81, 14.75, 12.78 | 8.42, 8.66, 10.93, 12.82, 11.00, 9.23 | 11.62, 11.79, 11.75 | 0.92, 1.17 | 1.6 |

**All targets are missed.** On 32 cores the host's disk decides: with a fast one, the first round gave 1.18 before and 1.36 after.

| Change | Gain by itself |
|---|---|
| [Huge pages](huge-pages.md) | 4 to 6% of the CPU time on 8 cores, and 7 to 11% on 32 |
| UTF-8 validation drops ASCII segments of 64 bytes if 2.5 to 33% of the bytes are not ASCII | 2.9 to 1.3 ms per page of English with some Chinese. With the next two, 2% of the CPU time on Linux's documentation. |
| NumPy's `max` before PyArrow's validator | 0.36 to 0.30 ms per page of ASCII |
| One read for the header of a text page, whose statistics took up to three | Not timed by itself |

## What did not help

| Idea | Result |
|---|---|
| Other zstd builds, with reused contexts and buffers | Compression in MB/s: PyArrow 306, numcodecs 307, imagecodecs 301, python-zstandard 278. Decompression: 1,030 to 1,230 for all. |
| Frames of 128 KiB, 256 KiB and 1 MiB; windows of 128 and 256 KiB | 242 to 304 MB/s |
| Finding the lengths by a vectorized search for zero bytes | 0.70 ms per page, against 0.23 for the loop |
| Dropping ASCII segments at any share | English: 0.71 ms per page against PyArrow's 0.29 |
| Half the batch size, to touch less memory | 0.4 CPU s less in the kernel, and 0.5 more in Python |
| `CASE` guards and prefix tests in the URL's expression | 374 to 226 ns per row, or 0.7% of the job. Not built: each guard needs its own projection. |

## What stands in the way

- **1.7 times DuckDB allows 6.0 s on the idle machine.** By its share, zstd takes 4.3 s of that, and start-up and the key stages, which must end
  first, 1.8 s or more. Nothing would remain for reading, selecting, checking or writing. The prototype saves only 12% of the CPU time.
- **The gap to the prototype has no large part.** About 1.5 CPU s are imports and planning, and 1.3 the ledger's digests. Under `cProfile`,
  only the loop over the lengths exceeds 0.5 s among the fetch's Python functions, and the prototype has it too.
- **Each pass over the text is bound by memory:** reading it takes 1.2 CPU s, finding its values 1.0, validating 0.6 and gathering 1.1.
  One pass for the last three would need native code. So would reusing the input's matches, whose search is 28% of the job.
- **32 cores write and read back 7.4 GB** in about 6.5 s, which is the rate of the slower disks here. DuckDB neither syncs nor verifies.
- **A row group is the smallest task.** With 12 large row groups that DuckDB wrote, the fetch kept 5.9 of 8 cores busy.
