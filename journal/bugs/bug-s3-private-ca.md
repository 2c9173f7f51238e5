# A table could not be written over HTTPS with a private CA

**Status: fixed. Found by** a tester of this change (a model), before its release.

**Symptom.** The commit failed with an SSL error, although reads worked.

**Cause.** botocore trusts its own bundle, and obstore the system's.

**Fix.** botocore gets `SSL_CERT_FILE` or the system's file.

**Test.** `tests/object_store/cases/test_environment.py`.
