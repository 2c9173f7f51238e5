# An import of a joined or relative name did not end reuse

**Found by** a tester (a model), in the fix of [aliased imports](bug-aliased-import-is-stale.md).

**Symptom.** A function in a package called `import_module(".".join(parts))`. After an upgrade of the imported package, the next job returned the cached results. So it did with `__import__("vendor", fromlist=["ranker"])` and `import_module("..ranker", "vendor.base")`, if only the workers had that member of the namespace.

**Cause.** Every name that began with a dot and had no known package counted as a module of the caller's own package, and the separator of `join` is such a dot. `fromlist` and the number of dots were ignored.

**Fix.** A name is relative only if the call's second argument is a known string, against which it is resolved. Otherwise it counts as computed. The members of `fromlist` count as imported.

**Cost.** A relative import whose package is a parameter or an attribute now ends reuse.

**Test.** `test_reuse_ends_for_the_imports_that_a_call_can_reach`.
