# `partita sql` crashed on `nan` in a JSON value

**Found by** a tester (a model).

**Symptom.** A value of the type `JSON` with `nan` or `inf` gave exit code 70, and invalid output with `--json`.

**Cause.** DuckDB copies the spelling of such a number, in any case and with any sign. Both printers knew only `NaN` and `Infinity`.

**Fix.** The reader of the result's lines, which `Dataset.show` also uses, normalizes the spelling outside strings.

**Test.** `test_non_finite_numbers_in_json_values_may_have_any_spelling`.
