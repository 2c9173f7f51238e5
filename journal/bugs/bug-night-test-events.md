# The night test's events depended on its temporary paths

**Found by** CI, which refused a change because two sequences had written no deletion vector.

**Cause.** Which rows share a table file depends on hashes of each input file's path, inode and change time, on the `filename`
column, and on random tokens. The first remedy ran more sequences until every event had occurred, and kept only two for certain.

**Fix.** The test runs eight fixed sequences, among them the six that it once had, and names the events of each. It maps each
distinct version id to a seeded number, which keeps equal ids equal and others distinct, seeds the tokens, and uses relative
paths. Three runs of each of the first six sequences, in different directories at a load average of 70, gave identical counts of all
events. Under these identifiers none of the six writes a deletion vector, so seeds 8 and 12 were added.

That fix was incomplete: the state fault chose its file by a hashed name, and the file's size changed every later draw. 344a391
removed both, and added seeds 6 and 7.

Since 9810f984, the filters of seed 0 run before its projection, so their change is a refresh instead of a rewrite. Its rows still equal DuckDB's. Seed 16 was added with its former events.

A fixed path alone would not do, because inodes and change times cannot be set.

**Test.** `tests/delta/test_nights.py`.
