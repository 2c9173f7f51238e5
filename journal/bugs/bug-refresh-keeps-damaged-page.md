# A refresh keeps a damaged page (open)

**Found by** a developer (a model), by reading the code.

**Symptom.** A bit flips in the text of a table's data file. The next refresh commits a version that keeps the file. The page's checksum makes
Partita's readers fail, and `verify` names the file.

**Cause.** A refresh reads only the footers and the narrow columns of the files that it keeps.

**Why it stays.** Finding the damage means reading the whole table in each refresh, which is what `verify` does and what a refresh exists to
avoid. Damage after that read would remain.

**Test.** `tests/known_issues/test_undetected_damage.py`.
