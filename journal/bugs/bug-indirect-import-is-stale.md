# An indirect import did not end reuse

**Found by** a tester (a model), in the fix of [the upgrade on workers alone](bug-worker-upgrade-is-stale.md).

**Symptom.** After the upgrade of a package, a job returned the cached results of the old version, with exit code 0.

| The function reached the package | Cause | Fix |
|---|---|---|
| In a namespace that the submitter has, such as `google` | Only the top-level name was looked up. | The lookup descends through packages without code. |
| By `import_module(name)`, with the name in a caller, default or closure. In the main program, even an upgrade on all machines was missed. | Only the strings of the importing function counted as names. | The argument is read from the bytecode. A name whose package is not a constant ends reuse. |
| In a method of a pickle in `files`, or in a module's `__getattr__` | No code names these functions. | Their code counts as callable, also for the files of the local modules that it imports. |
| By a failed top-level import of another module, or of a local module | Only the function's own undefined global names counted. | Any used name that a loaded module has left undefined counts. |

**The opposite fault.** A function lost its cache for an import under `TYPE_CHECKING` or `if __name__ == "__main__"` in a lazily imported module,
for an unrelated string beside `import_module("rules")`, and for a global variable that a call creates. None of these counts now.

**What failed.** Omitting the functions of a lazily imported module that no code names kept one more cache. It was removed, because a package
that receives the module can call any of them.

**Cost.** `import_module(name)` always ends reuse. Before, it did so unless every word among the function's strings was a module.

**Still open.** An absent package in an unused method, in an unused function of a lazily imported module, or anywhere beside `getattr` ends reuse
(`tests/known_issues/test_unreached_imports.py`).

**Test.** `test_reuse_ends_for_the_imports_that_a_call_can_reach`.
