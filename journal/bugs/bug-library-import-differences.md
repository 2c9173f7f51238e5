# Differences between imports refused functions that use PyTorch

**Found by** a tester (a model), before any release had the comparison of packages.

**Symptom.** Each function that used PyTorch was refused. One that used SymPy or regex lost its reuse between nights.

**Cause.** A part that several items share was labelled by the first path that reached it, which depends on the order of a set. A table
by `id()` looked like a random seed with a setter. Three hash seeds agreed on the order of SymPy's small sets. Two caches of regex
are not named as caches.

**Fix.** A shared part has its lowest path, and an address counts as an order does. Six more seeds examine an order on which the
first four agree. `process_state.py` lists the caches of regex, and the registries of PyTorch's compiler, which refused a
trial call of a transformers model. Repeating the program's imports on workers did not suffice for those.

**Tests.** `tests/api/test_library_changes.py`.
