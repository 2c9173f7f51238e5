# A large map in a variable exhausted the memory of its check

**Found by** a tester (a model), before any release had it.

**Symptom.** A query that looked up a CSV column in a table variable with a map of 300,000 entries failed after 30 s with 1 GB of task memory.

**Cause.** The [check](../variable-check.md) put the whole map into DuckDB's plan as a constant. It cut only lists.

**Fix.** It gets the first 1,000 entries of a map too, unless an expression of constants reads the map. A large list or map within a struct is still
passed whole.

**Test.** `test_check_gets_a_large_map_only_if_a_constant_expression_reads_it`.
