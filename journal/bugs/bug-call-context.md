# A function's calls had the worker's directory and arguments (partly open)

**Found** by a tester (a model). Each job committed 1,000 rows instead of 900, with exit code 0.

| Symptom | Cause | Fix |
|---|---|---|
| On a cluster, a cached loader's `glob("lists/*.txt")` was empty. | Only imports ran in the program's working directory. | The executor, which serves one job, stays there. |
| `sys.argv` was the executor's, also in a local run. | It was set only for imports, and sent only if a module named it. | It stays set. If a call may read it, it joins the function's identity. |
| A default argument `HERE / "lists"` led nowhere after a sent file was edited. | The import ran in a mirror that held only the sent files. | After the import, the mirror gets a link to every other entry. |

**A worker may lack the directory**, as when a job comes from a home directory that is not shared. Failing every such job would hit functions that read no file.
An audit hook therefore fails only a relative read or listing by the program's own code. Packages are exempt, because they probe for optional files.

**Open.** `stat` and native code raise no audit event, so `exists()` still answers for the worker's directory. `os.path.exists` swallows every `OSError`, so no choice of directory makes it raise.

**Rejected.** `sys.argv` in every identity: a module that parses it only under `__main__` would lose its cache each night. Rewriting mirrored paths in objects cannot reach closures and native state.

**Tests.** `tests/api/test_call_context.py` and `tests/known_issues/test_missing_directories.py`.

**Defects of the first audit hook**, found by a reviewer (a model) on a worker that lacked the directory:

| Symptom | Fix |
|---|---|
| `Path.cwd() / "lists"` and `abspath` led into the worker's directory, and the job committed wrong rows. | The executor enters an empty placeholder, and the hook tests whether a path leads into it. |
| `except Exception` in the function hid the error, with the same result. | The error is recorded, and raised when the call ends. |
| A function could not read a file that it had written, even after `chdir` to a temporary directory. | Only a path that is absent from the placeholder is refused. |
