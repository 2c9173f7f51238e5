# gc expired a job that had just failed

**Status: fixed. Found by** a tester (a model).

**Symptom.** A driver had started with a clock that was 8 days behind. After the correction, it still dated each failure 8 days back.

**Cause.** The scheduler's time never jumps, and it was stored for `gc` to compare with the system clock.

**Fix.** The driver adds the clock's steps since its start when it stores a failure or trims the state. Letting the scheduler's time jump would fire
its timeouts. The times in a status report keep the old offset until the next takeover.

**Test.** `tests/faults/test_clock_steps.py`.
