# A function that named `time.sleep` was refused

**Found** by a developer (a model).

**Symptom.** A function with `lambda: time.sleep(1)` was refused if the program also called `time.sleep` as a statement.

**Cause.** A native function without a signature may be both the setter and the getter of a setting, as `threading.stack_size` is.

**Fix.** `time.sleep` is exempt. Reading required arguments from docstrings was rejected, because an imprecise one would hide a real setting.

**Test.** `test_state_that_workers_reproduce_or_do_not_need_is_accepted`.
