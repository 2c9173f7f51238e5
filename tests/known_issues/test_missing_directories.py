"""A function looks for a relative path on a worker that lacks the program's working directory."""

import shutil

from tests.api.test_call_context import EXPECTED_IDS, run_queued_job
from tests.support.cluster import Cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("Python reports no event for a stat call, or for a native library's open")
def test_existence_check_does_not_take_a_missing_directory_for_a_missing_file(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        result = run_queued_job(cluster, "3 if pathlib.Path('lists/a.txt').exists() else -1", shutil.rmtree)
    with expect_known_issue():
        assert isinstance(result, str) or result == EXPECTED_IDS
