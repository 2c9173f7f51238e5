# A listing that no later one confirmed lost rows

**Found by** a tester of the input fixes (a model), for the rename; the splits were a documented exception.

**Symptom.** A file was renamed from `inbox/` to `archive/` between their second listings, and the job committed 300 of
400 rows. Rows were also lost if the newest file was split between each of five listings and its `stat` calls.

**Cause.** The listing was repeated only for new paths, and the fifth was accepted whatever had changed.

**Fix.** Only two equal listings in a row end the repetition early. Otherwise the fifth counts only if no path has
disappeared, and no new file was written after an unlisted one had been created in its directory. A crawler that
completes one file before the next does neither. After either, the listing starts again, and the fourth start is the last
(exit 5). The joint listing of several inputs is refused if its last pass loses a path.

**Closed** by `../input-watermark.md`. Directories' times are no longer read. No rule on names and times tells every split from a crawler, so moving
rows between files during a submission is outside the contract.

A review considered comparing a file's modification time with those of the new files, instead of the directory's, and did not
build it. Two crawlers that finish their files in another order than they began them leave the same times, and would be refused.

A rule that loses no rows was then tried in a script: list until no new file has a change time from after the start of its listing. On
MooseFS, beside a crawler that only renamed complete files into the directory, about 60 a second, 0 of 20 listings passed it. No rule can do
better there. A program that keeps moving the rest of the newest file into a new one, each time before the `stat` call, leaves the
names, sizes and whole-second times that a crawler of the same pieces leaves.

No fix is possible for a move in two steps either. After a compaction has written its new file and before it removes the old one, the directory is stable for any
length of time, and equals that of a crawler which has written a row twice. DuckDB returns the row twice too. `tests/known_issues/test_changing_inputs.py` holds that case.

**Cost.** One `stat` call for each directory with new files, and more listings beside a program that removes files. Not timed.

**Tests.** `tests/sources/test_concurrent_listings.py`.
