# Tasks run only on workers with their functions' package versions

**Problem.** Two workers with versions 1 and 2 of a package committed both versions' results, and `verify` found nothing. A worker
without the package failed the job, although another had it. Every task also loaded every function of its job, and three substring
searches of the SQL guessed which ones a stage calls: a stage that called `quality_score` was charged the memory of `score`.

**Which functions a stage calls** now comes from its expressions (`Stage.function_names`). An executor loads only those.

**Matching.** The options were judged by their cost per dispatch, not measured against each other.

| Option | Cost |
|---|---|
| Skip unsuitable workers while choosing one | Up to all workers for each task, exactly when few match |
| One index of free slots per distinct environment | One lookup per environment; a host-specific package makes that one per worker |
| Chosen: one index per distinct set of requirements | One lookup to choose. Each change of a worker's slots updates the groups that it is in. |

The first version kept a separate index for each set. With 1,000 workers of 64 slots that all match, choosing a worker and adding and removing
an attempt took 11 µs of CPU with one set, 34 µs with 10 and 327 µs with 100. Sets that the same workers meet now share an index, until a worker
meets only some of them: 13, 17 and 14 µs, against 12 µs without functions (one run each). Building an index takes about 4 ms.

A stage without functions uses the index of all workers, as before. A resource such as a GPU can be a further field of `Requirements`
and `Environment`.

**Packages change under a running worker.** `pip install` after `cluster start` worked before and must keep working, so an
announcement at the start is not enough. The worker polls the change times of its `sys.path` directories every second, and scans
the metadata after a change (23 ms for 62 packages).

- The executor checks before and after the task, because a function can import a package in any call.
- Executors are forked from a process that has imported NumPy, PyArrow and others. After an upgrade of those, the metadata
  describes code that no executor runs. Restarting the fork server was rejected: in the middle of an installation it cannot start, which
  stops the worker. Withdrawing every upgraded package until a restart was rejected too: users upgrade their own packages daily. The worker
  withdraws only those whose modules the fork server has loaded, and the status says to restart it.

**Limit.** A version is what the metadata states. Routing does not tell two builds apart, but [a job cannot mix them](bugs/bug-package-builds-mixed.md).

**A missed call.** `VALUES` became SQL text during lowering, so a call in it was in no expression, and its job failed. Such rows are now an `UNNEST` of
one list per column. A comparison of `Stage.function_names` with the stages' SQL, for about 60 query shapes under four settings, found no other case.

## Rules and limits

The details behind [scheduling.md](../docs/internals/scheduling.md), for format version 5.

A stage's *requirements* are the Python version and the package versions and resources of the functions that it calls. Each worker
announces its installed packages, and again within seconds of a change. For each distinct set of requirements the scheduler keeps
a group of the matching workers, indexed by free slots; requirements that the same workers meet share one. Dispatch, duplicates, preemption, shared reads and task sizes use that
group, so a stage without functions runs on every worker. In a group with resources, a slot is free only if its units are. Such tasks are never
queued and borrow no slot, and a worker with free units queues no other task while one waits. A stage that waits for several units reserves them on one worker.

An executor compares the packages on disk before and after each task, and a difference fails the attempt. A job whose next
task has no matching worker is `stalled`, and its status names what the closest worker lacks.
