# A worker ran another body of a function

**Found by** a tester (a model).

**Symptom.** A module defined a function under `if "STRICT" in os.environ`, and workers without that variable ran the other definition.

**Cause.** Workers compared variables without their bytecode.

**Fix.** They compare it, and the job fails on a difference. So a patch release of Python that compiles a module differently fails it too.

**Tests.** `test_worker_that_defines_another_function_body_fails`.
