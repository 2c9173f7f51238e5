# Two local runs on machines with one host name share a storage directory (open)

**Found by** a tester of request histories (a model), on MooseFS.

**Symptom.** The second run ends the first's job, which exits with 5 after its stall timeout, or with 4. No row is wrong.

**Cause.** A run ignores a held lock with its own host name, because MooseFS keeps a crashed machine's locks for a day.

**Why it is open.** A refusal would also refuse the retry after every reboot. No fix was built.

**Test.** `tests/known_issues/test_equal_host_names.py`.
