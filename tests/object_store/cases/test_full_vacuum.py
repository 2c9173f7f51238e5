"""Another program vacuums a table in S3, where no modification time can protect the guard file."""

from deltalake import DeltaTable

from partita.storage.delta.log import GUARD_NAME
from tests.support.command import run_command
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.object_store import STORAGE_OPTIONS


@mark_known_issue("the time of an object cannot be set")
def test_full_vacuum_keeps_the_guard_that_stops_pyarrow(tmp_path, url, proxy):
    (tmp_path / "job.sql").write_text(f"COPY (SELECT 1 AS id) TO '{url}' (FORMAT parquet)")
    run_command("run", "job.sql", "--output-format=delta", "--slots=1", cwd=tmp_path)
    table = DeltaTable(url, storage_options=STORAGE_OPTIONS)
    deleted_paths = table.vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    with expect_known_issue():
        assert not any(path.endswith(GUARD_NAME) for path in deleted_paths)
