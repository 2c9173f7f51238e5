"""Real workers with named resources. The function reports its devices, and holds a lock file for each."""

import json
import os
import time

import duckdb
import pyarrow.compute as pc
import pytest

import partita
from partita.driver.web.metrics import format_metrics
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command

ROW_COUNT = 3000
QUERY = "SELECT id, text, CASE WHEN id % 3 > 0 THEN {score}(text) END AS score FROM '{directory}/*.parquet'"


@pytest.fixture
def cluster(tmp_path):
    rows = f"SELECT range AS id, repeat(md5(range::VARCHAR), 20 + range % 9) AS text FROM range({ROW_COUNT})"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/input.parquet'")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker(2)
        yield cluster


def submit_job(session, directory, **options):
    """The function logs "DEVICES ROW_COUNT" for each call, and waits while the file "paused" exists."""
    directory = str(directory)

    def score(texts):
        import fcntl

        devices = os.environ["CUDA_VISIBLE_DEVICES"]
        with open(f"{directory}/device-{devices}", "w") as lock_file, open(f"{directory}/calls", "a") as log_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            print(devices, len(texts), file=log_file, flush=True)
            time.sleep(0.02)
            while os.path.exists(f"{directory}/paused"):
                time.sleep(0.02)
        return pc.utf8_length(texts)

    options |= {"kind": "arrow", "resources": {"gpu": 1}, "batch_size": 50}
    session.create_function("score", score, ["VARCHAR"], "BIGINT", **options)
    return session.sql(QUERY.format(score="score", directory=directory)).write_parquet(
        f"{directory}/out/a", wait=False, overwrite=True
    )


def read_calls(directory):
    lines = (directory / "calls").read_text().splitlines() if (directory / "calls").exists() else []
    return [(line.split()[0], int(line.split()[1])) for line in lines]


def assert_output_is_exact(directory):
    expected = duckdb.sql(QUERY.format(score="length", directory=directory) + " ORDER BY ALL").fetchall()
    assert duckdb.sql(f"FROM '{directory}/out/a/*.parquet' ORDER BY ALL").fetchall() == expected


def test_job_stalls_until_a_worker_has_the_resource_and_then_holds_distinct_units(cluster, tmp_path):
    (tmp_path / "paused").touch()
    storage = ("--storage", cluster.storage.directory)
    with partita.connect(cluster.storage.directory) as session:
        job = submit_job(session, tmp_path)
        reason = "lacks the resource gpu=1 (it has none)"
        wait_until(lambda: reason in (job.get_status().stall_reason or ""), reason)
        assert reason in run_command("doctor", *storage, exit_code=1).stdout
        cluster.start_worker(4, resources="gpu=2", environment={"CUDA_VISIBLE_DEVICES": "4,7,9"})
        wait_until(lambda: {devices for devices, _ in read_calls(tmp_path)} == {"4", "7"}, "both units are in use")
        assert "gpu: 2 of 2 busy" in run_command("status", *storage).stdout
        workers = json.loads(run_command("status", "--json", *storage).stdout)["workers"]
        assert sorted(worker["busy_resources"].get("gpu", 0) for worker in workers) == [0, 2]
        metrics = format_metrics(1, [], cluster.get_status().workers).decode()
        assert 'partita_busy_resource_units{resource="gpu"} 2.0' in metrics
        (tmp_path / "paused").unlink()
        job.wait()
    assert "gpu=2" in run_command("doctor", *storage).stdout
    assert {devices for devices, _ in read_calls(tmp_path)} == {"4", "7"}
    assert max(count for _, count in read_calls(tmp_path)) == 50
    assert_output_is_exact(tmp_path)


def test_result_is_exact_after_the_loss_of_workers_and_the_driver(cluster, tmp_path):
    (tmp_path / "paused").touch()
    worker = cluster.start_worker(2, resources="gpu=2")
    with partita.connect(cluster.storage.directory) as session:
        job = submit_job(session, tmp_path, cache=True, version="1")
        wait_until(lambda: read_calls(tmp_path), "the function is called")
        worker.kill()
        cluster.workers[0].kill()
        cluster.start_worker(3, resources="gpu=1", environment={"CUDA_VISIBLE_DEVICES": "5"})
        wait_until(lambda: "5" in dict(read_calls(tmp_path)), "the new worker calls the function")
        cluster.drivers[0].kill()
        cluster.start_driver()
        cluster.wait_for_workers(1)
        (tmp_path / "paused").unlink()
        job.wait()
    assert_output_is_exact(tmp_path)
    (tmp_path / "calls").unlink()
    duckdb.execute(f"COPY (SELECT 1 AS id, 'new ' || range AS text FROM range(60)) TO '{tmp_path}/new.parquet'")
    with partita.connect(cluster.storage.directory) as session:
        submit_job(session, tmp_path, cache=True, version="1").wait()
    assert sum(count for _, count in read_calls(tmp_path)) == 60
    assert_output_is_exact(tmp_path)


def test_local_run_offers_the_resources_of_a_functions_file(tmp_path):
    (tmp_path / "model_functions.py").write_text(
        "import os, partita\n"
        "@partita.declare_function(['BIGINT'], 'VARCHAR', kind='arrow', resources={'licence': 2}, batch_size=3)\n"
        "def get_units(values):\n"
        "    return [f\"{os.environ['PARTITA_RESOURCE_LICENCE']} {len(values) <= 3}\"] * len(values)\n"
    )
    query = "SELECT DISTINCT get_units(range) FROM range(10)"
    assert "0,1 True" in run_command("sql", query, "--functions", tmp_path / "model_functions.py", "--slots=2").stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["gpu"], "write NAME=COUNT"),
        (["gpu=1", "gpu=2"], "once for each name"),
        (["gpu=0"], "from 1 to"),
        (["GPU=1"], "must start with a-z"),
        (["gpu=2"], "CUDA_VISIBLE_DEVICES is '3'"),
    ],
)
def test_invalid_resource_is_refused(tmp_path, arguments, message):
    options = (f"--resource={argument}" for argument in arguments)
    environment = {"CUDA_VISIBLE_DEVICES": "3"}
    result = run_command("worker", "--storage", tmp_path, *options, environment=environment, exit_code=2)
    assert message in result.stderr


@pytest.mark.parametrize(
    "options",
    [{"resources": {"gpu": 0.5}}, {"resources": "gpu"}, {"batch_size": 4096}, {"batch_size": 8}, {"cache": True}],
)
def test_invalid_function_option_is_refused(cluster, options):
    with (
        partita.connect(cluster.storage.directory) as session,
        pytest.raises(partita.UsageError, match=r"gpu|batch_s|version"),
    ):
        session.create_function("score", abs, ["BIGINT"], "BIGINT", **options)
