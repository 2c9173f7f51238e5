"""Erasing the rows of a table in a bucket with versioning."""

import botocore.session

from tests.support.command import run_command
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.object_store import CLIENT_ENVIRONMENT


@mark_known_issue("vacuum deletes objects without a version id")
def test_vacuum_leaves_no_object_version_of_a_purged_file(tmp_path, proxy):
    client = botocore.session.get_session().create_client("s3", endpoint_url=CLIENT_ENVIRONMENT["AWS_ENDPOINT_URL"])
    client.create_bucket(Bucket="versioned")
    client.put_bucket_versioning(Bucket="versioned", VersioningConfiguration={"Status": "Enabled"})
    url, options = "s3://versioned/table", ("--output-format=delta", "--overwrite", "--purge-deleted", "--slots=1")
    for value in ("erased", "kept"):
        (tmp_path / "job.sql").write_text(f"COPY (SELECT '{value}' AS value) TO '{url}' (FORMAT parquet)")
        run_command("run", "job.sql", *options, cwd=tmp_path)
    run_command("vacuum", url, "--retention=0")
    objects = client.list_objects_v2(Bucket="versioned")["Contents"]
    assert sum(item["Key"].endswith(".data") for item in objects) == 1
    versions = client.list_object_versions(Bucket="versioned")["Versions"]
    with expect_known_issue():
        assert sum(item["Key"].endswith(".data") for item in versions) == 1
