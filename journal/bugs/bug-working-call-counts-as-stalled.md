# A slow call that was working counted as stalled

**Found by** a tester (a model).

**Symptom.** A `read_files` generator that read steadily but yielded only at the end failed the job at its stall timeout. An Arrow function
that took over 7.5 s for each row was reported as `stalled` in its first calls.

**Cause.** Only the start or end of a call counted as progress, and any call had 30 s, although the first Arrow calls have four rows.

**Fix.** The call record, which the supervisor shares, counts a generator's reads and holds an Arrow call's row count. A read is progress,
and a call of up to four rows has 30 s for each. A first Arrow call that hangs is therefore reported after 120 s. Its job fails at the same
time as before.

**Test.** `tests/worker/test_attempt_monitor.py`.
