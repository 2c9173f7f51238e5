# A node exited with -15 on SIGTERM during its start

**Found by** a tester (a model).

**Symptom.** A supervisor that stopped a starting worker saw a crash.

**Cause.** Only the event loop installed handlers, after the imports.

**Fix.** The worker and the driver exit with 0 from the start of their entry points. The start of the interpreter itself remains.

**Test.** `tests/cli/test_node_signals.py`.
