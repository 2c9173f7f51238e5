# A function could not load a saved model that names a class of the program

**Found by** a tester of Python functions (a model).

**Symptom.** `pickle.load` raised `AttributeError` on the worker.

**Cause.** A worker has another `__main__`, and a class that the function does not name was not stored.

**Fix.** Submission searches the function's `files` for pickle's references to `__main__`, and stores those classes and functions. They
form `__main__` during each call. A function without such a file is stored as before.

**Rejected.** Storing every class of the program would refuse an unused unpicklable one, and change the job's identity with each edit.

**Still open.** A compressed pickle, one outside `files`, and a class of a local module that workers cannot import
(`tests/known_issues/test_function_arguments.py`).

**Cost.** Submission reads each file once more. Not measured. **Test.** `tests/api/test_pickled_definitions.py`.
