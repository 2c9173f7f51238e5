# A range between two table variables changed the cast of a CSV column

**Found by** a tester (a model), in the fix of [the placeholder](bug-placeholder-changes-csv-cast.md).

**Symptom.** `FROM (SELECT id, price::INT FROM 'prices.csv') WHERE id >= getvariable('low') AND id < getvariable('high')` gave 3 for `2.50`, and DuckDB 2.

**Cause.** Each sample gave both variables the same value. DuckDB found the filter contradictory and removed the scan, so no sample showed that the filter stops the cast.

**Fix.** If a sample removes a scan that keeps its casts, each variable is also sampled alone.

**What failed.** Doing so only for a scan that no sample had kept missed ranges of dates: the numeric sample leaves them placeholders, and so keeps the scan.

**Cost.** At most three more samples for each variable of such a query.

**Test.** `test_range_between_date_variables_stops_a_cast`.
