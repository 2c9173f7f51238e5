# A function could not load a saved model that names a class of the program

**Found by** a tester of Python functions (a model).

**Symptom.** `pickle.load` raised `AttributeError` on the worker.

**Cause.** A worker has another `__main__`, and a class that the function does not name was not stored.

**Failed attempt.** Submission searched the bytes of the function's `files` for pickle's references to `__main__`, and stored those classes
and functions, which formed `__main__` during each call. A tester of the fixes (a model) showed that the dictionary key `"train"` in a
cloudpickle file stored an unused `train()`. Its global connection refused the job, and its global start time changed the digest, so a
rerun appended again. Bytes alone do not show which module a name belongs to, because pickle memoizes strings. The search was removed.

**Rejected.** Storing every class of the program would refuse an unused unpicklable one, and change the job's identity with each edit.

**Fix.** `udf/main_definitions.py` reads the file's opcodes and follows its memo, so it finds exactly the names that loading imports.
Those definitions are stored with the function, and form `__main__` during each call. A local module that loads one is refused,
because its cache could give one function the other's copy of a class, for which `isinstance` is false.

**Cost.** Each submission reads the files once more, and parses those that contain `__main__`. Not measured.

**Still open.** A compressed or archived pickle, and the part of a joblib file after its first array, still fail the job
(`tests/known_issues/test_saved_models.py`). The tests of the fix are in `tests/api/test_pickle_files.py`.
