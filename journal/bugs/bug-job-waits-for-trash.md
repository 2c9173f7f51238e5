# A new job waited for the whole trash

**Status: fixed. Found by** a tester (a model).

**Symptom.** A job that read a fresh output stayed `pending`, past its stall timeout, until the files of all other jobs had left the trash.

**Cause.** The removal of an input's second hard link changes its version, so the driver first emptied the trash.

**Fix.** It removes only the entries with the inputs' inodes, for at most 10 s. After that timeout, the next job may compute rows again that it could have reused.

**Test.** `test_job_waits_only_for_the_links_of_its_input` in `tests/sources/test_replaced_files.py`, and `tests/storage/test_trash.py`.
