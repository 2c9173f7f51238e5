# A macro in a DEFAULT failed the check of a table variable

**Found by** a tester (a model), before any release had it.

**Symptom.** A query that read a CSV file, a variable from a table, and a table with `DEFAULT get_id()` failed its job with "Table with name blocked
does not exist".

**Cause.** The [check](../variable-check.md) creates the query's tables again in a task. Their statements had the defaults, but the task got only the
macros that the query uses.

**Fix.** The statements omit the defaults.

**Test.** `test_macro_that_only_a_default_calls_is_not_needed`.
