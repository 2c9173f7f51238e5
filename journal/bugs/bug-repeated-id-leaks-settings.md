# A repeated job id passed its settings to later jobs

**Found by** a tester (a model).

**Symptom.** A program repeated a committed id whose input was archived. Its later jobs sorted under that script's `default_order`.

**Cause.** Listing the readers of a script that no longer plans ran its `SET` statements, some of which are global, in a pooled database.

**Fix.** `borrow_script_database` decides whether a database returns to the pool, and `list_reader_calls` calls it itself. The planner's
database was already discarded after a `SET`, and no other pooled one runs a script's statements.

**Test.** `test_listing_the_readers_of_a_script_leaves_no_setting` in `tests/sources/test_restricted_database.py`.
