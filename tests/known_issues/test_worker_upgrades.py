"""A job is planned before its workers are chosen, so the key of a cached result has only the submitter's packages."""

import pyarrow as pa
import pyarrow.parquet as pq

import partita
from tests.api.test_function_reuse import install_scorer
from tests.support.cluster import Cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import run_python


@mark_known_issue("another build of the submitter's package version on the workers alone does not end reuse")
def test_changed_build_of_the_workers_ends_reuse(tmp_path, monkeypatch):
    def get_score(key):
        import text_scorer

        return text_scorer.get_score()

    pq.write_table(pa.table({"id": [1]}), tmp_path / "input.parquet")
    monkeypatch.syspath_prepend(install_scorer(tmp_path / "submitter", 1))
    scores = []
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        for score in (1, 2):
            worker = cluster.start_worker(environment={"PYTHONPATH": install_scorer(tmp_path / str(score), score)})
            with partita.connect(cluster.storage.directory) as session:
                session.create_function("get_score", get_score, ["BIGINT"], "BIGINT", version="1", cache=True)
                rows = session.read_parquet(tmp_path / "input.parquet").select("get_score(id) AS score")
                scores += rows.to_arrow()["score"].to_pylist()
            worker.process.kill()
            cluster.wait_for_workers(0)
    assert scores[0] == 1
    with expect_known_issue():
        assert scores[1] == 2


@mark_known_issue("a package that installed code imports by a name in a string is no part of a function's digest")
def test_upgrade_of_a_package_that_installed_code_imports_ends_reuse(tmp_path):
    program = "import pydoc, sys; sys.path.append('site-packages')\nfrom partita.udf.capture import capture_code\n"
    program += "code = capture_code(get_score := lambda: pydoc.locate('text_scorer.get_score')())\n"
    program += "print(get_score(), bool(code.unreusable_reason or 'text-scorer' in code.package_versions))"
    install_scorer(tmp_path, 1)
    score, is_covered = run_python("-c", program, cwd=tmp_path).split()
    assert score == "1"
    with expect_known_issue():
        assert is_covered == "True"
