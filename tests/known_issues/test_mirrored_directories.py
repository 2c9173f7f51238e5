"""A function lists a tree through a path that its module kept from an import in the mirror of sent files."""

from tests.api.test_call_context import EXPECTED_IDS, run_queued_job
from tests.support.cluster import Cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue

EXPRESSION = "3 for _, _, names, _ in os.fwalk(root) if 'a.txt' in names"


@mark_known_issue("the mirror's other directories are links, which os.fwalk does not follow")
def test_listing_finds_all_files_after_an_edit_of_a_sent_one(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        result = run_queued_job(cluster, EXPRESSION, lambda project: (project / "limit.txt").write_text("9"))
    with expect_known_issue():
        assert result == EXPECTED_IDS
