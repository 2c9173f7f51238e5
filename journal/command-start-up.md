# Start-up and shutdown of a local run

The headline figure includes start-up, and the main job takes only a few seconds, so 100 ms is more than 1% of it. A cold
run needs four things that each take time: the client imports DuckDB and plans, the driver imports asyncio and NumPy, the
worker's fork server imports DuckDB, PyArrow and NumPy, and each executor opens a database.

## Decisions

**Start the nodes before anything else.** The storage directory of a local run lies beside the output, and the output path is
known only after DuckDB has tokenized the script. So the nodes start with `--storage -`, begin importing, and read the
directory from a pipe later. The same pipe makes them exit when the client dies, even by SIGKILL. A trace on 8 cores, in
milliseconds after the interpreter started:

| Event | ms |
|---|---|
| Nodes spawned | 30 |
| DuckDB imported, then the planner | 102, 157 |
| Script parsed; the nodes get the directory | 205 |
| Planned, then submitted | 292, 300 |
| First task finished | 377 |
| Job committed (46 MB of input) | 666 |
| Nodes stopped, storage directory removed | 710 |

Spawning at 205 ms instead would delay the executors by 175 ms. That gain is derived from the trace, not timed by itself.
A test asserts that the command imports none of DuckDB, PyArrow, NumPy, msgspec, rich and asyncio before it spawns.

**argparse instead of typer.** The design named typer. With bytecode cached, `python -c "import typer"` took 75 ms against
25 ms for argparse and 17 ms for the bare interpreter, all of it ahead of the spawn. Only the chosen command's module is
imported.

**No polling.** The client's status request is held by the driver until the job ends. While no driver answers, the retry
delay is a tenth of the time already spent without one, from 2 ms to 1 s.

**Wrong guess: `Popen.wait(timeout)` blocks.** It polls at doubling intervals, and the trace showed a stop of 32 ms, which is
the sum of those intervals. A blocking wait with a timer that kills took 22 ms in later traces.

**Bytecode.** The first import timings (DuckDB 230 ms, PyArrow 315 ms) came from an environment installed without bytecode
under `PYTHONDONTWRITEBYTECODE`. Compiled, they were 141 and 117 ms, on a machine whose load also varied. `make install`
compiles the sources.

## Forking without a new interpreter

The executors were the critical path: command (45 ms), worker (45 ms), fork server (15 ms, plus 257 ms of imports), then
a database in each executor (60 ms), on a loaded machine. Commit 0bbcd8c removed three parts of that chain at once; they
were not timed separately.

- The command and the worker fork their children without `exec`, so an interpreter and its imports are paid once.
- DuckDB opens its database on a thread during the imports, and each executor inherits it.
- The imports run without garbage collection.

Wall seconds of six alternating runs on 8 cores of an idle machine, every result checked:

| Job | Before (eacd358) | After | Gain in the median |
|---|---|---|---|
| `clean.sql` on 18 MB | 1.05, 0.87, 0.80, 0.84, 0.75, 0.74 | 0.81, 0.76, 0.67, 0.70, 0.71, 0.67 | 0.12 |
| `narrow_rows` | 1.40, 1.52, 1.54, 1.39, 1.48, 1.33 | 1.27, 1.41, 1.27, 1.33, 1.32, 1.24 | 0.15 |
| `host_statistics` | 2.08, 2.10, 2.25, 2.04, 1.82, 1.78 | 1.83, 1.87, 1.96, 1.92, 1.77, 1.84 | 0.20 |

A fork copies state that `exec` would discard, so each kind was examined:

| Risk | Finding |
|---|---|
| Threads in the parent | The check used `threading.active_count()`, which misses native threads. It now counts `/proc/self/task`. With a second thread, or with asyncio, DuckDB, NumPy or PyArrow imported, the child is a new interpreter. So is every restarted node. |
| The Python API | Never forks without `exec`, because the state of the user's program is unknown. |
| Descriptors | All above 2 are closed, so no node holds another's standard input or the command's output. |
| Signal handlers | A node kept the command's SIGTERM handler until it installed its own. It is now reset. |
| The inherited database | Has no threads. `random()`, `uuid()` and samples differed between forked children, because each connection draws its own seed. The thread that opens it imports no module. |
| The fork server's second thread | jemalloc's background thread, which the library's fork handlers cover. |
| SIGKILL of the command | The workers exit, and a repeated run recovers every committed task. |
| Equal command lines | `partita cluster` identified a worker by process id and command line, which executors now share. It also requires a session leader. |

**Later removed: every child is a new interpreter again.** The fork ran whole nodes inside `Popen`'s `preexec_fn`, and each
row above was a rule for maintainers to remember. A local run that copies 1,000 rows took 1.70 s (1.56 to 2.10) with it and
1.71 s (1.63 to 2.12) without, in nine alternating runs at a load average near 60 on 32 cores. That spread would hide a
cost of 0.1 s. The other two parts of 0bbcd8c stay.

## What remains

On the idle machine a job is submitted after 0.31 to 0.50 s, its first scan starts after 0.40 to 0.62 s, and the command
exits 0.03 to 0.11 s after the commit. Two chains of about equal length run in parallel, and both hold the GIL: the
client's imports and planning, and the fork server's imports. Shortening one gains 0.1 s at most.

| Tried or considered | Result |
|---|---|
| Mount points as strings instead of `Path` objects (0be8279) | A profile under `cProfile` gave 8 ms per executor. No gain was measurable: 0.75 against 0.72 s on 18 MB, within the spread. |
| A hot spot in planning | None. Size estimates, column pruning, the round-trip check and the parser each take 10 to 20%. |
| Building msgspec's decoders before the fork | Not built. It moves 9 ms from the first task to the fork server, which is on the same path. |
| Exiting without waiting for the fork server | Not built. Executors would outlive the command. |

## Small jobs

The crawl job on 46 MB, five runs after one warm-up, on 8 pinned cores at a load average of 49: 1.08 to 1.29 s from cold, and 0.78
to 0.86 s on a running cluster. Both include the client's start and planning.
