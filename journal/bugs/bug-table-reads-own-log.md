# A table overwrite that listed its own log needed no job id

**Found by** a tester (a model), as a lead.

**Symptom.** `glob('t/_delta_log/*.json')` in a script that overwrites `t` ran without an id, so a retry applied it twice.

**Cause.** Only `delta_scan` counted as a read of a table.

**Fix.** Every listed file and every pattern counts.

**Test.** `tests/client/test_own_output.py`.
