# A module that only workers can import hid its files

**Found by** a tester of the functions' identity (a model).

**Symptom.** A function imports a module in its body. On the submitter that import fails, for lack of a variable, device or package, before it
opens a word list. After the list changed, a refresh or a cache kept the old rows.

**Cause.** The submitter finds a module's files by importing it, and accepted a failure as if the import had ended.

**Fix.** Such a function still runs, but no job reuses its results. The submission and the refresh's report name the module, the exception's
class and the remedy, which is a `functools.cache` loader.

**Options not taken.** Sending every file that the module's strings name could store a secret with the job, and misses a computed path. Workers could
report the files that their import opens, but a job whose results are all stored imports nothing.

**Cost.** The function is called for every row of every job until its module imports on the submitter.

**Test.** `test_refresh_reads_the_new_file_of_a_module_that_only_workers_can_import`.
