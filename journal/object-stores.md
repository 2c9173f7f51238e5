# S3 inputs and tables

## Problem

Most corpora are in object stores, and Partita read only mounted file systems. An object store has no rename and no link, cannot
revoke a request, bills each request, and answers in about 30 ms. Input reads averaged 222 KB, which would cost $416 for 200 TB.

A preliminary study of four servers and three clients fixed the basics. obstore is the client, because PyArrow has no conditional PUT.
MinIO and Ceph 16 kept one winner for each key. Garage had three. SeaweedFS passed every race, but after 5 of 12 pauses a late
request replaced the winner, so a probe cannot prove a server safe. Ceph is refused for now, because no test of ours runs against it.

## Reads

| Question | Chosen | Rejected |
|---|---|---|
| How DuckDB opens a URL | A Python file system over `files/s3`, with the listed version pinned | httpfs: another client, configuration and download. No pin: DuckDB opens a file four times a query, each a HEAD, and an object that is replaced and restored has its ETag again, so a check after the scan proves nothing. |
| The Delta log | `FileTree`, the part of `Storage` that needs no link or rename | A copy of the log code, or an emulated rename |
| Versions of many files | A listing of their key range, while a page replaces 32 HEADs | One HEAD each, for the client and again for the snapshot |
| Page selection | Only if the rows are 2 MiB apart, and there is an offset index | A chain of header reads, at one round trip each |

Scheduled ranges less than 1 MiB apart are merged, also across row groups, and a process keeps the last 128 KiB of 64 objects. The mean read of the
main job was then 2.26 MiB (2.1 GB, 981 reads). The value check still bypassed all buffers: on three files of 5 MB it sent about
120 reads, many of one byte, and the last stage took 3.9 s. With its own growing windows the mean is 2.83 MiB (796 reads, with a table as output).
The merge and the tail cache were not measured separately.

Wrong guesses:

- obstore resumes the truncated body of an object, but not of a listing. The fault proxy found it, and the client now repeats listings.
  It repeated all pages, so a fault in every third response never let four pages through. A directory without subdirectories now falls back to single pages.
- A denied `_manifest.json` was meant to be ignored beside a literal path, but had already become an outage, with exit code 5.
- `EIO` means a lost file to `read_unless_lost`, so an outage is `EREMOTEIO`.
- DuckDB reports an exception of a Python file system as a general error with a traceback. Unless that is recognized, the planner takes an outage for a bad file.
- deltalake holds the GIL during a query, so it hangs on a proxy in its own process.

## Writes

| Option | Verdict |
|---|---|
| Write to the job directory, and copy at the commit | The storage directory must hold the whole output, and the driver copies it |
| Stream to the final key | The key has the checksums, which are known last. Samples would be read back over the network. |
| **Write to the spill directory, check, upload** | No sink code changes. The slot is released while the upload waits. Compaction downloads its small sources. |

The POSIX commit withdraws its staged entry before it reports a failure. A PUT cannot be withdrawn. Taking the version with an empty commit would
need the permission whose absence caused the failure. So the drivers agree first, in the storage directory, whether any of them may send the PUT.
After that a denied driver stalls. All runs of a submission share the commit id, so the manifest is created exclusively: a copy of the storage
directory cannot put its manifest beside the original's entry.

### A table that is replaced during the PUT

The entry arrives in the new table and names deleted files, or leaves a gap in its log. Either made the table unreadable.

| Option | Result |
|---|---|
| Commit by a conditional copy of an entry staged inside the table, which the deletion would remove | MinIO 2025-01-20 ignored `If-None-Match` on a copy, and overwrote the target. |
| Delete the entry | Chosen only after a gap. Otherwise another writer can add the next version first, and the deletion leaves a gap below its commit. |
| Replace the entry with an empty commit, by `If-Match` | Chosen. The test pauses this PUT while deltalake appends. |
| Commit by a multipart upload, which another driver can abort | Not built. It is the only request that can be withdrawn. |

The table is unreadable between the two PUTs. A request that arrived after its job had ended had no driver to retract it, so the multipart upload
was [built after all](revocable-requests.md).

The job deletes no data object. A late attempt can upload after any cleanup, so vacuum has to do it anyway.

## Speed: the target of 1.2x is missed

`benchmarks.object_store --table` on 1.1 GB, writing 0.8 GB. The job had one core, and MinIO and the Python proxy two. The machine had a load of
over 100 on 32 cores. The runs alternated, and each output was checked.

| Storage | Command (s) | Task CPU (s) |
|---|---|---|
| Local disk | 18.0, 19.3, 18.5 | 14.6, 15.4, 14.6 |
| MinIO | 27.5, 28.0, 25.0 | 18.6, 19.8, 16.0 |
| MinIO and 30 ms | 29.3, 29.0, 29.6 | 18.0, 16.9, 17.9 |

That is 1.58x the local time, and 1.07x the time without the delay. Timers in one more run with 30 ms showed what stands in the way:

| Part | Seconds | Cause |
|---|---|---|
| Task CPU | +3 | obstore alone needs 0.65 s to read a GB and 1.0 s to sign and send one, which is 1.5 s or 10% here. Streaming into the target buffer gained nothing (0.61 to 0.73 s). |
| Uploads | 7.4, of which about 3 overlap no task | MinIO needs 3.4 s of CPU for a GB. A task uploads only at its end. |
| Waiting for reads | 2.2, and 0.6 in the value check | The first read of each task, and the server's 0.9 s for a GB |
| Outside the stages | +1.3 | About 40 serial requests in planning and the commit |

Not tried: uploading each file when it is complete, which needs its tag earlier; and a server with cores of its own.
