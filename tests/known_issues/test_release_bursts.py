"""A durable MooseFS master serves no request while it logs the files that one mount has closed within a minute."""

import psutil

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from partita.storage.close_pacing import CloseBudget, DeferredCloser
from tests.support.in_process_cluster import InProcessCluster
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("tasks close their input and exchange files at once")
def test_job_closes_no_more_input_files_than_the_budget_of_an_interval(tmp_path, monkeypatch):
    for module in ("posix", "close_pacing"):
        monkeypatch.setattr(f"partita.storage.{module}.is_on_moosefs", lambda _: True)
    monkeypatch.setattr("partita.storage.close_pacing._task_closer", DeferredCloser(CloseBudget(2)))
    for index in range(8):
        (tmp_path / f"{index}.csv").write_text(f"value\n{index}\n")
    script = f"COPY (FROM '{tmp_path}/*.csv') TO '{tmp_path}/output' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    with expect_known_issue():
        assert sum(file.path.endswith(".csv") for file in psutil.Process().open_files()) >= 6
