# One slow read made the driver probe 256 other files

**Found by** a measurement of the main job (a model).

**Symptom.** On saturated storage the samples added 1,800 changes of metadata to a full run.

**Cause.** The driver sampled other files as soon as its own check had lasted a second, so that files which are lost together begin their
wait together.

**Fix.** The check must also have lasted eight times as long as the latest probe write. With a lost or frozen data server the probes are
fast, and the samples start as before. The full run was not repeated.

**Test.** `tests/scheduler/test_queued_file_checks.py`.
