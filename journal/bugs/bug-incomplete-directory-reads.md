# A function's reads on a worker whose directory differs from the program's

**Found** by a tester (a model), after [calls got the program's directory](bug-call-context.md).

| Symptom | Cause | Fix |
|---|---|---|
| After an edit of a sent file, `rglob` and `os.walk` through a default argument found nothing, and the job committed wrong rows. | They do not follow the mirror's links to directories. | Such a listing first replaces the links below its root by directories of links (`udf/mirror_links.py`). |
| On a worker that lacked the directory, a glob below `HERE` or a module's `Path.cwd() / "lists"` was empty, with the same result. | The hook checked only the placeholder. | It also checks the directory's own path, and the mirror's directories whose original cannot be listed. |
| There, `ast.parse` of invalid text, an import after `sys.path.append(".")` and a probe for `.env` failed the job. | The hook attributed the interpreter's and the import system's reads to the function. | `udf/read_guard.py` exempts them, and hidden files. |

**Rejected.** Replacing the mirror by a link to `/` would give a call the edited content of a sent file.
The directory stays out of a job's fingerprint, because a retry from a new checkout would lose its saved work. So a repeated job keeps its first directory.

**Open.** `os.open` is not checked, because its audit event omits `dir_fd`. Neither is a thread that runs only the standard library.

**Tests.** `tests/api/test_call_context.py`.
