# A running job read two contents of one file (open)

**Found by** a tester (a model). 0.5.0 refused such a job above 5,000 files, along with every `chmod`.

**Symptom.** Files were replaced with equal size, modification time and footer while a job ran. Rows that had moved between
them were lost or repeated, a fetch used the positions of the old content, and CSV tasks detected two date formats.

**Cause.** Tasks ignore the change time and inode number, so that a `chmod`, a hard link or an equal copy disturbs no job.

**Failed attempt (6361475, reverted).** Tasks compared both. After a difference, all snapshot tasks ran again and hashed the changed
files, and the job recomputed what depended on them. That gave right rows after a rewrite during the scan. But the first snapshot has no hash
to compare with, so every `chmod` counted as a rewrite. A tester of the change (a model) found:

- A slow `chmod -R` kept a job from finishing, since each further file caused another revision.
- `cp -al`, or moving a file away and back, repeated saved tasks, which breaks P3.
- After a second change, every task of a large file hashed all of it.
- A `chmod` failed a job that had skipped another file.
- Renames still lost or repeated rows, because a revision did not list the files again.

The chaos scenarios had reported the breach of P3, and were wrongly changed from hard links to symbolic links. They use hard links again.

**Rejected unbuilt.** A hash of every file in the first snapshot would read all columns of the input, and miss a replacement before
that stage. Failing a job on a new inode number would also fail it after `rsync -a`, and where machines see different inode numbers.

**Cost of the revert.** A rewrite during the scan goes unnoticed again. That is much rarer than a `chmod` or a hard link.

**Tests.** `tests/state/test_input_metadata_changes.py`; the open cases are in `tests/known_issues/test_input_listings.py`.
