# A committed id missed the rows that a smaller deletion vector restored

**Found by** a tester (a model).

**Symptom.** A refresh restored 50 rows of the input table. The repeated append exited with 0 and wrote nothing.

**Cause.** The record identified a table's file by its path.

**Fix.** It includes the deletion vector. A file that was recorded without one was read whole, so any later vector is accepted. A vector
that only grows gives exit code 6 too, because the record has no bitmap. A record of 0.7.0 has no vectors, and keeps its answer.

**Test.** `tests/client/test_own_output.py`.
