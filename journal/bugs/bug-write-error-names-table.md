# An error of the output named only an earlier statement

**Found** by a tester (a model). A `PARTITION_BY` value that was too long failed "in CREATE TABLE t (line 1)".

**Cause.** A permanent error names the statements of its stage that have a fallible call. The sink's errors come from no call.

**Fix.** An `OutputValueError` names no statement, because its message already names the output's column.

**Test.** `test_error_of_the_output_names_no_earlier_statement`.
