import pytest

import partita
from partita.client import watchdog
from partita.client.local_storage import LocalStorage

SLOW_QUERY = "SELECT max(hash(a, b)) FROM range(1000000) AS first(a), range(10000) AS second(b)"


def test_local_job_stops_if_its_submission_is_interrupted_at_the_end(tmp_path, monkeypatch):
    def interrupt_after_result(future, *_):
        future.result()
        raise KeyboardInterrupt

    with partita.connect(slots=1) as session:
        rows = session.sql(SLOW_QUERY)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(watchdog, "wait_unless_blocked", interrupt_after_result)
            rows.write_parquet(tmp_path / "output")
        LocalStorage(str(tmp_path / "output")).close()  # It raises while another local run holds the path.
    assert not (tmp_path / "output").exists()


def test_cancelled_local_job_does_not_block_its_path(tmp_path):
    with partita.connect(slots=1) as session:
        job = session.sql(SLOW_QUERY).write_parquet(tmp_path / "output", wait=False)
        assert job.cancel()
        assert session.sql("SELECT 1").write_parquet(tmp_path / "output").get_status().output_row_count == 1
        assert job.get_status().state == "cancelled"
