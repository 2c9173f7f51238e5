# The comparison of packages refused ordinary programs

**Found by** a tester (a model) and by `test_wet_pipeline.py`, before any release had the comparison.

**Symptom.** A function was refused after a download from Hugging Face, `csv.register_dialect`, a progress bar of rich or an HTTP file system
of fsspec. A module that calls `numpy.finfo` at import failed the job. A filled cache or a process id ended reuse.

**Cause.** Each of these leaves an object of the process in a variable of a package, and the comparison took it for a setting.

**Fix.** Lazily opened clients, resources inside containers, process ids and caches are [the worker's own](../function-state.md).

**Tests.** `tests/api/test_library_changes.py`.
