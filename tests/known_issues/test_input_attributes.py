"""The change time of an input file does not tell new attributes from new content."""

import pytest

from partita.model.errors import PermanentTaskError
from tests.state import test_input_metadata_changes as changes
from tests.support.in_process_cluster import InProcessCluster
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("no hash of the submitted content exists")
@pytest.mark.parametrize("change_file", [changes.change_permissions, changes.create_and_remove_link])
def test_running_job_survives_a_change_of_attributes(tmp_path, monkeypatch, change_file):
    monkeypatch.chdir(tmp_path)
    cluster, query = InProcessCluster(tmp_path / "storage"), changes.DEDUPLICATION.format("parquet")
    changes.write_files("parquet")
    job = changes.submit_query(cluster, query)
    changes.change_before_reads(monkeypatch, cluster, lambda: change_file("2.parquet"), [0])
    try:
        cluster.run_job(job)
    except PermanentTaskError as error:
        if changes.CHANGE_TIME_ERROR not in str(error):
            raise
        with expect_known_issue():
            pytest.fail(str(error))
    assert changes.read_rows() == changes.read_rows(query)
