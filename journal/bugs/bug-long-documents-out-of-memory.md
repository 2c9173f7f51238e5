# DISTINCT and a small LIMIT failed on documents of 100 kB

**Found by** a tester of the limits (a model).

**Symptom.** With two slots of 400 MB, `SELECT DISTINCT text` failed on a row group of 8,000 such documents. `ORDER BY ... LIMIT 2000` failed, and `LIMIT 3000` committed.

**Cause.** The divided SQL omitted partial aggregates, kept the wide keys of all aggregates, and omitted limits of up to 2,048 rows, whatever their width.

**Fix.** An aggregate groups by ordered references, which are equal for equal values. A limit is large by its estimated bytes too, and the last retry uses references for every ordered limit.

**Cost.** The plan of a stage with a partial aggregate or an ordered limit of variable-width values holds its SQL in one or two more forms.

**Test.** `tests/execution/test_memory_limits.py`.
