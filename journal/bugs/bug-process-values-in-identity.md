# pydantic, loguru and pyahocorasick gave a function a new identity in each run

**Found** by a tester (a model). A repeated `--job-id` exited with 2, and each refresh rewrote its table. `logger.add(path)` was refused.

| Value | Cause | Fix |
|---|---|---|
| A package's table with `id()` keys, which pydantic imports | It differed between two fresh processes, so it counted as configured by the function's module, which exempts it from the test for import noise. The command's frozen objects were also not recognized as addresses. | Addresses have a leaf of their own. A variable that differs in that leaf alone is not configured. |
| `loguru.logger` | It was compared and sent like data. | It and the core that `bind` shares belong to the process, as `logging` does. |
| `ahocorasick.Automaton` | Its pickle holds uninitialized bytes. | The digest covers its settings, keys and values. |

**Rejected.** Treating every variable that holds an address as noise: it would miss a module's change that the program reverts.
The process that imported the modules now reports its leaves, at the cost of one more call to it.

**Limits.** An automaton with `KEY_SEQUENCE` is still hashed by its pickle. So is any other native object, because nothing tells padding from content.

**Tests.** `tests/api/test_process_values.py`, with small imitations of the packages. The real ones were checked by a script.
