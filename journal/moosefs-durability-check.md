# Refusing a MooseFS that does not sync

**Problem.** With its default settings, MooseFS loses confirmed writes at a power loss, and only the manual said so. No client can make such a
write durable ([the bug](bugs/bug-moosefs-durability-and-staged-files.md)), so the choice is between a refusal and a silent risk.

**The check.** The mount table names the master. It and each connected chunkserver answer a request for one setting without a session, so
a driver or local run asks all of them in parallel at its start. Only a report refuses: a server that does not answer within 3 s is logged,
because a dead chunkserver must not keep a standby from starting. `chattr +S` stays invisible, and so does a server that joins later, until
`doctor` or the next driver asks. The list of chunkservers is parsed only for MooseFS 3.

| How the operator accepts the loss | Outcome |
|---|---|
| An option of the driver and of `run` | Every analyst's local run would need it, although the operator decides. |
| An environment variable | The same, and each service manager must pass it on. |
| **A file in the root of the mount** | Chosen. It is a property of the file system, is set once, and `tools/moosefs.py` creates it unless `--durable` is given. |

**Wrong guess: that the driver's check would do for a local run.** The job had already been submitted, so the command exited with 1 and left
saved work. The client now checks first.

**Cost.** None on other file systems, or with the file. Otherwise one connection for each server at each start, which was not timed.

**Test.** `tests/moosefs/test_durability_check.py`.
