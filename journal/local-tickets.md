# A local ticket for tables in S3

**Problem.** A [ticket](commit-tickets.md) in S3 is an object, so a restore of the bucket made it valid again, and a [cancelled job committed](bugs/bug-restored-s3-ticket.md).

| Option | Result |
|---|---|
| Record the object's upload time or version | Not built. A restore of the server's disks, or the removal of a delete marker, keeps both. |
| Make the ticket an incomplete multipart upload | Not built. The lifecycle rule that the manual recommends would abort it. |
| Require the run's retry permit | Not built. It outlives a failure, so a restore that keeps unchanged files would revive a failed job. |
| **Require a second [permit](permits.md) among the job's records, which the run's end removes** | Chosen. It does not depend on how the bucket is restored. |

The object stays, because it still stops a job after a block-level rollback of the storage directory alone.

**Cost** (counted from the code, not timed). A cluster's job with a table in S3 creates, checks and removes one more permit. Other jobs make no new call.
After any restore or copy of the storage directory, such a job needs `partita resume`, even if it has not ended since.
