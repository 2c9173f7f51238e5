# A missing model file became NULL in every row

**Found by** a tester of the clients (a model).

**Symptom.** With `on_error="null"`, a loader that opened an absent path through PyArrow, NumPy or ctypes committed only
NULLs.

**Cause.** A failed system call was recognized only by `OSError.errno`, which these libraries omit.

**Fix.** The job also fails for the subclasses of `OSError` that name a path or a connection, for an `OSError` or
`RuntimeError` that quotes a system error's text, for any error inside a cached function without parameters, which
receives nothing of the row, and for an error that was raised `from` one of these.

**Rejected.** Failing for every `OSError`: `gzip` and `bz2` raise it for an invalid value.

**Second fix.** Uncached loaders through `sqlite3`, DuckDB or a plain `ValueError` still committed only NULLs. An error now
also fails the job if the function's bytecode shows that it had not yet used an argument, or if a plain `Exception`, as
libraries in Rust raise it, quotes a system error.

**Limit.** After the use of an argument, another exception type cannot be told from an error of the row. It is counted, and
no later job reuses the NULL (`tests/known_issues/test_function_arguments.py`). Failing a task whose rows all raise was
rejected, because one file of invalid rows does that too.

**Test.** `tests/api/test_function_results.py`.

**Decorators.** A tester of this fix (a model) got NULL in every row again with a decorator or a lambda around the function, because
only the outermost frame was inspected. A frame whose first use of its arguments only passes them on is now skipped. A decorator
that inspects them first still counts as a use (`tests/known_issues/test_function_arguments.py`). The cost was not measured.
