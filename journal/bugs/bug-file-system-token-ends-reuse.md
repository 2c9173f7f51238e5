# A use of fsspec ended reuse in every run

**Found by** a tester (a model).

**Symptom.** An unchanged program that checked a path through fsspec never reused the results of a function that used `tokenizers`, whose
requirements include fsspec.

**Cause.** Each file system class keeps the key of its last instance in `_latest`. That hash of the process id was sent as a changed variable.

**Fix.** The attribute belongs to each process, also in the classes of plugins.

**Test.** `test_use_of_an_fsspec_file_system_does_not_end_reuse`.
