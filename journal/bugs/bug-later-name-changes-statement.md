# A statement saw the names of later statements

**Found by** a tester (a model) and a reviewer (a model).

**Symptom.** `COPY (FROM 'pages.csv')` wrote the rows of a view `"pages.csv"` that the script created afterwards. `CREATE TABLE 't.csv'`
failed planning, as did reading the file after `DROP TABLE "t.csv"`. An `INSERT` into a name that a temporary view hides succeeded.

**Cause.** One set of names served all statements, and outputs were bound after any view with a new name. A name in single quotes
kept its quotes. `INSERT` looked only at tables.

**Fix.** The names are those that the preceding statements have left. An output is bound before any view that its syntax tree may
reach. DuckDB resolves the names in a view or a macro at each use, but Partita replaces its readers once, so a later name or a
CTE that would hide one of those files is refused, as is a new value for the argument of its `query()`. `INSERT` asks the catalog.

**Cost.** About 3 ms of planning for each `INSERT`.

**Test.** `test_copy_reads_the_file_that_a_later_statement_hides`, `test_name_means_what_the_preceding_statements_have_left` and
the refusals after it, in `tests/planner/test_script_dependencies.py`.
