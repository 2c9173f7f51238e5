# The commit accepts an output file with a damaged page (open for large outputs)

**Found by** the simulator, whose fault was then narrowed ([journal](../simulator.md)). Its model takes a whole file for the footer.

**Symptom.** One bit of a page flips after the task has verified its file. The job commits, and only `verify` reports it. That breaks
the promise of exact rows, although it takes a file service that returns other bytes than it confirmed.

**Cause.** The commit compares only sizes and footers, and of more than 64 files that attempts have linked only a sample.

**Fix, for small outputs.** The commit reads an output of up to 16 MiB and 64 files, past the page cache, and compares each file's
checksum. That costs one more read of those bytes, and no further open.

**Tried for all outputs.** Without the size limit, the driver read all 985 MB of a test job's output again. The job's CPU time rose
from 5.2 and 7.5 s to 9.9 and 8.5 s, on shared cores. On the crawl job it would move 0.65 more bytes per input byte through one
machine, so it was not kept. A stage of its own was not built. Any such read only shortens the interval: later damage still commits.

**Tasks now read back on local disks too.** Only a network mount's files were verified, so a local disk that stored other bytes
than it was given went unnoticed (`test_damaged_file_on_a_local_disk_is_rejected`). On `examples/clean.sql` with 948 MB of output, four
cores and a busy machine, the median of five alternating runs rose from 7.6 to 8.1 s, and the tasks' CPU time from 21.7 to 22.4 s.
The interval from a task's verification to the publication stays open for large outputs.

**Test.** `tests/known_issues/test_damaged_output.py`, in which only the large output's page is still an expected failure. The fake
executor of the scheduler tests now reports real checksums, and reorders its rows where it used to invent another checksum.

**No fix closes it.** Whichever read comes last, damage can follow it, and is then the same as damage after the commit. The expected failure is
in `tests/known_issues/test_undetected_damage.py`.
