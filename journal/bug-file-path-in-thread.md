# A function's thread could not open the function's files

**Found by** a tester of the clients (a model).

**Symptom.** `get_file_path` in a `ThreadPoolExecutor` failed the job, and claimed that the function had no files.

**Cause.** The running function's paths are a thread-local variable.

**Fix.** Another thread gets the files of all the job's functions. A name that is in the directories of several is refused, even
with equal content, because a model may open the files beside it.

**Open.** A pickle among the files cannot name a class of the program (`tests/known_issues/test_function_arguments.py`). Each function
has its own copy of a module, so `sys.modules` cannot hold it, and a class that only the pickle names is not stored. No fix was tried.

**Cost.** Not measured. **Test.** `test_thread_of_a_function_reads_its_file_unless_the_name_is_ambiguous`.
