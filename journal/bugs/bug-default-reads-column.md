# A DEFAULT read a column of the inserted rows

**Found by** a reviewer (a model).

**Symptom.** With `loaded_on DATE DEFAULT current_date`, inserting a file with a column named `current_date` stored that column.

**Cause.** The text of the `DEFAULT` was pasted into a select list over the inserted query.

**Fix.** The query's columns are renamed by position, and the select list has internal aliases, so the expression sees no name of the
user's. It comes from the syntax tree of the bound `CREATE TABLE`, and its printed form is parsed again and compared. A first fix
renamed only the aliases that the tree names, and missed `current_date` inside a macro.

**Cost.** None measured.

**Test.** `test_default_reads_no_column` in `tests/planner/test_script_dependencies.py`.
