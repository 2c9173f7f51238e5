# Revoking the requests of an S3 commit

**Problem.** A request to S3 can arrive at any time after its sender has given up. Once its job had ended, nobody was left to undo it, and
[it damaged a table that had been created again](bugs/bug-late-s3-requests.md).

| Option | Result |
|---|---|
| One multipart upload, whose id is in the verdict record | Not built. Amazon S3 needs a new upload after a 409, a lifecycle rule can abort the only one, and Amazon dates the entry by the upload's start, which vacuum takes for the commit time. |
| Each driver aborts the earlier uploads and starts its own | Not built. A driver sends the commit again after 2 s, so a slow server would never finish one. |
| **A numbered log of uploads, which the outcome closes and aborts** | Chosen. It also serves the manifest, the mark, checkpoints and retractions. |
| Abort all uploads below `_delta_log` when a table is created | Not built. Other writers would not do it. |
| Never delete | An entry without files or predecessor keeps its path unreadable. |
| **Delete by a URL that expires after 3 s, and wait for that** | Chosen. It also carries `If-Match`. The server checks the expiry when it receives the request, so a delay inside the server is not covered. |

The checkpoint that precedes a full refresh moved from the staging into the publisher. Otherwise `cancel` would have had to revoke it.

obstore exposes no upload id and signs only plain requests. botocore sends these requests, with the same variables and without `~/.aws`.

## Measurements

MinIO 2025-01-20, on a machine with a load of about 50 on 32 cores. Amazon S3 is untested.

| Experiment | Result |
|---|---|
| 1,000 aborts that race with the completion | 456 objects existed when the abort returned, and none appeared later |
| A local run that creates a table of 10 rows, alternating three times | 31 requests and 1.05 to 1.32 s before; 53 requests and 1.48 to 1.87 s now |

The outcome also waits for the checkpoint of every tenth version, and a job that deletes an object waits 3 s more.

## MinIO without a read quorum

The manual had warned of this from MinIO's source. It reproduces on one server with four drives: make an object's `xl.meta` unreadable on three, send a
conditional write, and restore the files after 0 to 15 ms.

| Request | Existing objects replaced |
|---|---|
| PUT with `If-None-Match` | 6 of 60 |
| Completion with `If-None-Match` | 2 of 60 |
| **HEAD, then the completion** | 0 of 200 |

The server takes the failed read for an absent object, and the write succeeds if the drives return in time. A HEAD fails or finds the object, so a replacement
now needs a second writer of that version, and a quorum that is lost and regained between the HEAD and the end of the completion. No client can exclude that, because
every lock would rest on the same condition. It stays an expected failure in `tests/object_store/cases/test_commit.py`.
