# The generator of `read_files` lacked the decimal context

**Found by** a tester (a model).

**Symptom.** Under `ROUND_HALF_UP`, the job rounded 0.125 to 0.12.

**Cause.** Only SQL and batch functions were bound to the context.

**Fix.** Each step of the generator runs in it.

**Tests.** `test_generator_runs_in_the_decimal_context`.
