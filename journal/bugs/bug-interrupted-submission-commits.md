# A local job ran on after Ctrl-C

**Status: fixed. Found by** a tester of the clients (a model).

**Symptom.** Ctrl-C during the last writes of a submission raised `KeyboardInterrupt`. The job then replaced the output seconds later, and held its
path until the session closed.

**Cause.** The submission runs in a thread. After its last check for an interruption, it returned a job that nobody received.

**Fix.** The job that an abandoned call returns is closed, which stops its local cluster.

**Test.** `tests/api/test_interrupted_submission.py`.
