# Each job with `wait=False` held a socket

**Found by** a tester (a model).

**Symptom.** A program failed with EMFILE once its unwaited jobs outnumbered its descriptors.

**Cause.** A handle kept the connection of its submission until `wait` returned.

**Fix.** A handle closes its connection at the end of each call. `get_status` therefore connects each time.

**Test.** `tests/api/test_job_connections.py`.
