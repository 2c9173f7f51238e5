# A function could not terminate its child processes

**Found by** a tester (a model).

**Symptom.** `Popen.terminate()` and `multiprocessing.Pool` had no effect on the children, so the function waited until the job's stall
timeout.

**Cause.** Executors ignored SIGTERM, so that a signal to the process group leaves the drain to the supervisor. A child inherits that.

**Fix.** An executor has a handler, which `exec` and a fork hook reset. A signal to the group can now kill a function's child, whose error
could fail the job or become NULL. An executor in which a function has ever started a child therefore dies of the signal, and its task is
repeated. SIGINT stays ignored.

The first fix counted every child. On MooseFS each executor runs `mfsfileinfo`, so a service manager's signal to all processes of a worker
lost the prefixes of every job, as another tester (a model) showed. Those programs now run through `files/posix/programs.py`, which
discounts them. If the signal kills one, its caller proceeds as after any failure of it.

**Test.** `tests/api/test_child_processes.py`.
