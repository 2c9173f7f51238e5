# A repeated job id misjudged copies of an output's files

**Found by** a tester (a model), before any release had it.

**Symptom.** Repeating a rebuild from `cp -r out backup` exited with 6. A job whose input had gained a copy of its output exited with 0.

**Cause.** The input record omitted each file with a name of the output's current manifest, and an overwrite changes those names.

**Fix.** Such a file is omitted only if its directory has the inode number of the output's. See `../one-way-to-read.md`.

**Test.** `tests/client/test_own_output.py`.
