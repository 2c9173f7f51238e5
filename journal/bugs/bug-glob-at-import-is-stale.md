# A refresh reused results after a module's glob had changed

**Status: fixed. Found by** a tester of the functions' identity (a model).

**Symptom.** A module loaded `lists/*.csv` into a DuckDB connection at import. After a file changed, the refresh kept the old rows.

**Cause.** Only strings that named a file were watched for native opens.

**Fix.** The matches of each constant that looks like a glob are watched too. Only those that the import opens join the identity.

**Test.** `tests/api/test_import_inputs.py`.
