# A glob of directories reported an output's file as missing

**Found by** a tester (a model), before any release had it.

**Symptom.** `glob('lake/*/*/')` over an intact output was refused with "the input file ... is missing".

**Cause.** The manifest's files were matched against the normalized pattern, which has no final slash.

**Fix.** `Expansion.matches_files` tells that such a pattern lists no file.

**Test.** `tests/sources/test_variable_listings.py`.
