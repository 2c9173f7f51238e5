# A map_batches filter failed when a batch kept no row

**Found by** a tester (a model).

**Symptom.** `Table.from_pylist([])` failed the job with "the function returned columns []". A mild filter did so only on some inputs.

**Cause.** The check of column names also applied to a result without rows and columns.

**Fix.** Such a result counts as no rows, also from a generator. One with rows but no columns still fails.

**Test.** `test_map_batches_may_build_a_result_from_no_rows`.
