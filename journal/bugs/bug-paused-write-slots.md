# A paused worker blocked the writes of another

**Status: fixed before its release. Found by** a tester (a model).

**Symptom.** Two workers shared the MooseFS mount of the driver. One was paused while six of its tasks wrote. The other then finished no task for the
80 s of the test, and the job was `stalled`. With the driver on another mount, the job committed after 9 s.

**Cause.** The kernel released a [write slot](../cleanup.md#blocked-writes) only when its process exited, and a task waits for one without a timeout.

**Fix.** A slot's name includes a period of 4 s, and a thread of the holder binds the next period's name. The slot of a paused process expires within 8 s,
and the same job commits after 9 s. Each write that takes a slot starts one more thread; that cost was not measured.

A timeout was rejected, because it cannot tell a paused holder from a write that blocks on full storage, which the limit exists for.

**Test.** `test_write_slots_expire_only_while_their_holder_is_paused` in `tests/moosefs/test_space_release.py`.
