# Huge pages

## Problem

On 32 cores, the main job's fetch tasks waited 69 to 96 s for storage, and the command ran for up to 1 s after its commit, while the
kernel freed the executors' memory. Huge pages [had been disabled](main-job-speed.md) for the whole process.

Four threads moved 1 GB in direct requests of 4 MiB, twice, on a busy machine. Its disk takes 254 discontiguous segments per request.

| Buffer | Write, GB/s | Read, GB/s | CPU seconds of both |
|---|---|---|---|
| Scattered pages of 4 KiB | 1.3, 1.3 | 1.6, 1.3 | 0.19, 0.23 |
| Huge pages | 4.2, 3.4 | 3.1, 3.5 | 0.05, 0.06 |

But a virtual machine with *free page reporting* returns free blocks of 2 MiB to its host, and must fetch each again. Small pages mostly
come from smaller fragments, which it keeps.

## Options

On such a machine, which was busy. Kernel CPU seconds are scaled to equal time in zstd, and are medians of two or three runs over 4.9 GB.

| Option | Kernel, 8 cores | Kernel, 32 cores | Job of 43 MB |
|---|---|---|---|
| No huge pages | 5.0 to 5.5 | 9.0 | 1.3 s |
| **Reused huge pages for the buffers of written files** | 4.3 to 4.9 | 7.2 | Equal |
| All of PyArrow's memory | 7.1 to 8.5 | 17.9 | 1.55 s |
| The same, once an executor has decoded 128 MiB | 8.4 | | Equal |

Idle machines, with runs in turn. The one that was checked has no free page reporting. Wall seconds, then CPU seconds:

| Option | 8 cores, 4.7 GB | 32 cores, 11.6 GB | After the commit, 32 cores |
|---|---|---|---|
| Machine 1: none | 9.15, 9.56, 9.44; 65, 67, 67 | 15.46, 10.01, 9.78; 218, 234, 223 | 0.72 to 0.87 s |
| **All of PyArrow's memory** | 8.86, 9.05, 9.19; 62, 63, 64 | 8.36, 8.71, 8.86; 203, 208, 201 | 0.42 to 0.49 s |
| Also `malloc`, by `GLIBC_TUNABLES` | 9.30, 8.60, 8.58; 66, 60, 60 | 8.66, 8.68, 8.97; 206, 203, 206 | 0.42 to 0.49 s |
| Machine 2: none | | 25.44, 10.94, 10.58; 216, 238, 238 | 0.76 to 0.90 s |
| The buffers alone | | 11.77, 10.88, 10.14; 235, 233, 229 | 0.87 to 0.93 s |
| **The buffers and PyArrow's memory** | | 10.12, 10.73, 9.83; 217, 218, 207 | 0.51 to 0.60 s |

The disk's rate varied with the host's other tenants, which explains the runs of 15 and 25 s. I expected the buffers alone to remove most
of the waiting. On machine 2 they did not: it stayed at 42 to 110 s.

## Decision

From its second buffer on, a written file always requests huge pages. PyArrow's allocator does unless the kernel shows a driver for free page reporting.
A task with less than 1 GiB gets none, because a partly used huge page counts fully toward its limit. No losing variant was committed.

At first, small files used those buffers too, and looked slower on the busy machine with free page reporting. Wall seconds there:

| Job | Before | Huge pages for all files | **From the second buffer on** |
|---|---|---|---|
| Refresh of 2.3 GB after one new file, 4 cores | 2.90, 2.98, 3.50, 3.72 | 3.15, 3.71, 3.46, 3.59 | |
| | 6.12, 2.93, 3.42, 3.34, 3.34 | | 3.18, 2.93, 3.28, 3.01, 3.18 |
| `benchmarks.storage_latency`: MooseFS, 2 ms, 4 slots | 27.6, 22.9, 22.8, 24.6, 23.1 | 25.8, 23.9, 26.7, 23.5 | |
| | 25.7, 22.7, 26.6 | | 24.0, 24.1, 23.9 |

| Did not help | Result |
|---|---|
| The lowest scheduling class for executors before they are killed | 0.76 to 0.87 s after the commit |
| Fsync and read back after 32 MiB instead of 8 | 8.52, 12.36, 10.65 s against 8.66, 12.82, 9.23 |
| Huge pages in DuckDB's jemalloc | Its build has no support for them |
