# A damaged huge page is reported as a lack of memory (open)

**Found by** a tester of the streamed text pages (a model).

**Symptom.** With 250 MB, a job reads an intact text page of 80 MB. If that page is damaged and has no checksum, the job fails for lack of memory, names no file, and `--max-bad-files` does not skip it. With 1 GB the file is skipped.

**Cause.** A column that the streaming reader rejects goes to DuckDB, which loads the whole page.

**Why it is open.** That reader also rejects valid pages with an unusual layout, with the same exceptions. Taking its error as proof could skip an intact file, which is worse than failing. I tried no fix.

**Test.** `test_file_with_a_damaged_huge_page_is_skipped` in `tests/known_issues/test_task_memory.py`.
