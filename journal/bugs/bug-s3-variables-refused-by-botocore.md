# botocore refused variables that obstore accepts

**Found by** a tester (a model), in the unreleased [request logs](../revocable-requests.md).

**Symptom.** Writing a table in S3 was refused with `AWS_REGION=my_region`, and with an empty `AWS_CA_BUNDLE` on a machine without a system certificate file.

**Cause.** botocore requires a region that is a host name, and reads `AWS_CA_BUNDLE` unless `verify` is given.

**Fix.** With an explicit endpoint, only the signature gets the region. `verify` is always given.

**Test.** `tests/object_store/cases/test_environment.py`.
