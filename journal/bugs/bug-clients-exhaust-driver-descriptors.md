# Waiting clients took all of a driver's descriptors

**Found by** a tester (a model).

**Symptom.** With a hard limit of 256 and 300 waiting clients, the driver could neither open a file nor accept a worker.

**Cause.** Only unauthenticated connections were limited. A client keeps its connection, and the driver holds each status request for a
second.

**Fix.** Clients keep a quarter of the descriptors. A further one gets its answer at once and is disconnected, so it polls, and learns of
the outcome up to a second later. A client connects again if a reused connection was closed.

**Test.** `tests/faults/test_many_clients.py`.
