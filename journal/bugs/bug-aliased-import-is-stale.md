# An import through an alias, exec or resolve_name did not end reuse

**Found by** a tester (a model), after a lead of the author of [the check of imports](bug-indirect-import-is-stale.md).

**Symptom.** After the upgrade of a package on all machines, a job returned the cached results of the old version, with exit code 0.

**Cause.** Only the names `import_module` and `__import__` counted as imports.

**Fix.** Reuse also ends for `exec`, `pkgutil.resolve_name`, a string with `__import__` beside `eval`, and an import function under another name or in an object, such as
`functools.cache(import_module)`.

**Cost.** These functions lose their cache even if the name is a constant, and `exec` even if it imports nothing.

**Still open.** A name that other installed code imports, such as `pydoc.locate` or a framework's `import_string`, or that is in a computed argument of `eval`
(`tests/known_issues/test_worker_upgrades.py`).

**Test.** `test_reuse_ends_for_the_imports_that_a_call_can_reach`.
