# A dangling link in an excluded partition failed planning

**Found by** a tester (a model).

**Symptom.** `WHERE day = 1` was refused if `day=2` held a symbolic link without a target, or was one, as after old data was archived.

**Cause.** The listing refused every matching link, before any filter was known.

**Fix.** The listing omits a link below a `key=value` directory, as DuckDB does, and records it in `Source.dangling_paths`. The rule that prunes
partitions refuses it unless the filter of every scan excludes it. Only the keys in the link's own path count, because a link to a directory hides the others.

**Rejected unbuilt.** Listing the link like a file: the detection of the schema and the estimates would open it.

**Still open.** The query of `SET VARIABLE` still refuses it. There DuckDB prunes the files, and the test for an exclusion needs a file that it can list.

**Cost.** One more evaluation of the filter for each scan whose glob matches such a link. Not timed.

**Test.** `tests/sources/test_dangling_links.py`.
