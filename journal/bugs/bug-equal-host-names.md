# Two local runs on machines with one host name share a storage directory (open)

**Found by** a tester of request histories (a model), on MooseFS.

**Symptom.** The second run ends the first's job, which exits with 5 after its stall timeout, or with 4. No row is wrong.

**Cause.** A run ignores a held lock with its own host name, because MooseFS keeps a crashed machine's locks for a day.

**Partial fix.** A run that finds its own lock held watches the driver's activity file for 6 s, and is refused if it changes.
The retry after a crash takes those 6 s longer.

**Second fix.** A run that acquires the lock leaves an empty file that is named after its kernel's boot id. If that is another id and the
file is newer than this machine's boot, the holder cannot be this machine before a crash, and the run is refused. The retry on another
machine after a crash then needs the lock file removed, as it does with distinct host names.

**Why the rest is open.** On a machine that started later, or with the same kernel and another mount, a paused run holds the lock and
writes nothing, exactly as a crashed machine or mount does. A refusal would also refuse the retry after every crash, for a day.

**Test.** `tests/known_issues/test_equal_host_names.py`.
