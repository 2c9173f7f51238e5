# A loader that an import calls kept the worker's environment value

**Found by** a tester (a model).

**Symptom.** A `functools.cache` loader read an environment variable at import. Workers used their own value, although they replace a variable
that the same import reads.

**Cause.** Workers checked variables and native objects, but no cache.

**Fix.** Such an environment variable joins the identity, and a worker with another value fails the job. A loader that only the function
calls still reads the worker's environment.

**Tests.** `test_worker_must_have_the_environment_of_a_loader_that_an_import_calls`.
