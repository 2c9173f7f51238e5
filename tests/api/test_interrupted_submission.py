import pytest

import partita
from partita.client import watchdog
from partita.client.local_storage import LocalStorage


def test_local_job_stops_if_its_submission_is_interrupted_at_the_end(tmp_path, monkeypatch):
    def interrupt_after_result(future, *_):
        future.result()
        raise KeyboardInterrupt

    with partita.connect(slots=1) as session:
        rows = session.sql("SELECT max(hash(a, b)) FROM range(1000000) AS first(a), range(10000) AS second(b)")
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(watchdog, "wait_unless_blocked", interrupt_after_result)
            rows.write_parquet(tmp_path / "output")
        LocalStorage(str(tmp_path / "output")).close()  # It raises while another local run holds the path.
    assert not (tmp_path / "output").exists()
