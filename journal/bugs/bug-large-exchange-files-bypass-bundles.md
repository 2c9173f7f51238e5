# Readers opened each large exchange file instead of its bundle

**Found** by a run on 100 workers, before any release had [bundles](../exchange-bundles.md). A full shuffle made 39,000 first opens, although the master had logged the append of all 425 files.

**Cause.** The search for a file's offset read only the last 32 KiB of each candidate, and took a longer block index for a mismatch. A file of over 585 blocks therefore never got
an entry. The reader had the second read that the search lacked.

**Wrong guess.** I suspected the search's timeout of 3 s on saturated storage. The count of opened files contradicted that: it fitted all 400 large files, and none of the 25 small ones.

**Fix.** The reader and the search share `read_index`.

**Test.** `test_file_whose_index_exceeds_the_first_read_gets_an_entry` in `tests/moosefs/test_bundles.py`.
