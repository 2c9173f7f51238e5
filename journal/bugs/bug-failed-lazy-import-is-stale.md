# A module that only workers can import hides its files (open)

**Found by** a tester of the functions' identity (a model).

**Symptom.** A function imports a module in its body. On the submitter that import fails, for lack of a variable, device or package, before it
opens a word list. After the list changes, a refresh keeps the old rows.

**Cause.** The submitter finds a module's files by importing it, and accepts a failure because only workers may have what it needs.

**Options, none built.** Ending reuse after any such failure would cost each GPU function its cache. Sending every file that the module's strings
name could store a secret with the job. Workers could report the files that their import opens, and fail if the identity lacks one.

**Test.** `tests/known_issues/test_failed_lazy_imports.py`.
