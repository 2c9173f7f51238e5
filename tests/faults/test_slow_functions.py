"""A slow function over one small row group uses all slots, and its job is not stalled."""

import os
import time

import duckdb
import pyarrow.compute as pc
import pytest

import partita
from tests.support.cluster import Cluster, wait_until


@pytest.mark.parametrize(("kind", "source"), [("arrow", "parquet"), ("scalar", "jsonl"), ("arrow", "exchange")])
def test_slow_function_spreads_and_survives_a_lost_worker(tmp_path, kind, source):
    directory, path = str(tmp_path), tmp_path / f"input.{source.replace('exchange', 'parquet')}"
    duckdb.execute(f"COPY (SELECT range AS id, 'text ' || range AS text FROM range(2000)) TO '{path}'")
    rows = f"(SELECT text, min(id) AS id FROM '{path}' GROUP BY text)" if source == "exchange" else f"'{path}'"

    def score(texts):
        """It is slow until the test ends, so no speed of the machine matters."""
        open(f"{directory}/process-{os.getpid()}", "w").close()
        time.sleep(0 if os.path.exists(f"{directory}/fast") else 0.1 * (len(texts) if kind == "arrow" else 1))
        return pc.utf8_length(texts) if kind == "arrow" else len(texts)

    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        worker = cluster.start_worker(2)
        cluster.start_worker(2)
        cluster.wait_for_workers(2)
        with partita.connect(cluster.storage.directory) as session:
            session.create_function("score", score, ["VARCHAR"], "BIGINT", kind=kind)
            job = session.sql(f"SELECT id, score(text) FROM {rows}").write_parquet(tmp_path / "out/a", wait=False)

            def has_spread():
                status = job.get_status()
                assert status.state != "stalled"
                is_full = any(stage.running_task_count >= 4 for stage in status.stages)
                return is_full and len(list(tmp_path.glob("process-*"))) >= 4

            wait_until(has_spread, "all slots call the function")
            worker.kill()
            (tmp_path / "fast").touch()
            job.wait()
    expected = duckdb.sql(f"SELECT id, length(text) FROM '{path}' ORDER BY id").fetchall()
    assert duckdb.sql(f"FROM '{tmp_path}/out/a/*.parquet' ORDER BY id").fetchall() == expected
