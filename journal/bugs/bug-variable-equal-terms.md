# A table variable gave wrong rows through equal terms or a struct, and its guard failed valid jobs

**Found by** testers (models).

**Symptom.** With `ignore_errors`, `language = v OR (language = 'en' AND score > 1)` lost a row for `'en'`. A filter by a struct variable changed the
rounding of a cast. Conversely, `HAVING v BETWEEN 1 AND count(*)` and `id > 2 OR v IN ('all', lang)` were refused, `(id + coalesce(v - 2, 0))::INT`
and a NULL variable beside a cast failed, and the literal `'__partita_variable_99'` raised a `KeyError`.

**Cause.** The guard imitated DuckDB's simplifications, with probes of a few values.

**Fix.** [A task checks the real values](../variable-check.md). The prediction has samples of structs, lists and enums. The equal terms now fail the
job with advice; the other queries return DuckDB's rows.

**Test.** `tests/planner/test_variable_guards.py`.
