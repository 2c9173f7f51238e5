# A test's input had one copy, on the chunkserver that it killed

**Found** by CI: `test_job_survives_a_killed_chunkserver` stalled on unreadable input files. The job's behaviour was right.

**Cause.** The fixture wrote the input as soon as the master listed three disks. On a loaded machine, 1 of 48 new instances then gave each of 24 files only one copy.
The failed run's own chunks were gone, so this explains it without proving it.

**Fix.** The fixture first waits until a new chunk gets two copies. No limit or assertion changed.
