# A no-break space hid a name or a keyword

**Found by** a tester (a model).

**Symptom.** With U+00A0 before `getvariable`, after `FROM` in a `SET VARIABLE`, or after `AS` in `CREATE TABLE`, a job
committed wrong rows: the variable was NULL, or the table empty.

**Cause.** DuckDB's parser replaces 18 Unicode spaces before it tokenizes, but `duckdb.tokenize` does not. The passes that
matched tokens saw one identifier, and found no match.

**Fix.** `tokenize` treats these characters as the parser does, and [dependencies no longer come from tokens](../script-dependencies.md).
The parser finds quotes in a pass that knows no block comment, so after `/* it's */` it changes strings and skips the spaces between
tokens. `check_unicode_spaces` compares the parser's text with the tokens, and refuses a difference.

**Cost.** One more parse of SQL that contains such a character.

**Test.** `test_unicode_space_separates_tokens_and_stays_in_a_string` and `test_unicode_space_that_duckdb_misreads_is_refused` in
`tests/planner/test_script_dependencies.py`.
