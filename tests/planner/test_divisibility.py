"""The parts of a divided hot key must see the same rows on the other side of a join."""

import pickle
import secrets

import duckdb
import msgspec
import pytest

from partita.client.request import JobRequest
from partita.duckdb_adapter.script import parse_script
from partita.model import thresholds
from partita.model.functions import PythonFunction
from partita.model.plan import ExchangeInput
from partita.model.requirements import PYTHON_VERSION
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from partita.scheduler.config import SchedulerConfig
from tests.support.in_process_cluster import InProcessCluster

SETTINGS = JobSettings(broadcast_limit_bytes=0, late_materialization="off")
DRAW_LABEL = PythonFunction(
    "draw_label", "scalar", ("BIGINT",), "VARCHAR", pickle.dumps(secrets.token_hex), PYTHON_VERSION
)


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(4):
        pages = "SELECT if(range % 10 > 0, 0, range) AS host, md5(range::VARCHAR) AS text FROM range(5000)"
        duckdb.execute(f"COPY ({pages}) TO 'pages{index}.parquet'")
        duckdb.execute(f"COPY (SELECT range % 4 AS host, 16::BIGINT AS size FROM range(8)) TO 'hosts{index}.parquet'")


def format_script(tmp_path, hosts):
    hosts = hosts.replace("FROM hosts", f"FROM '{tmp_path}/hosts*.parquet'")
    query = f"SELECT host, text, label FROM '{tmp_path}/pages*.parquet' LEFT JOIN ({hosts}) USING (host)"
    return f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"


@pytest.mark.parametrize(("min_bytes", "expected_action"), [(0, "divided"), (1 << 30, "isolated")])
def test_hot_key_gets_one_result_of_a_function(tmp_path, monkeypatch, min_bytes, expected_action):
    monkeypatch.setattr(thresholds, "MIN_DIVISIBLE_INPUT_BYTES", min_bytes)
    defaults = msgspec.structs.asdict(SchedulerConfig())
    config = SchedulerConfig(**{name: value // 2048 + 1 for name, value in defaults.items() if name.endswith("_bytes")})
    script = format_script(tmp_path, "SELECT host, draw_label(max(size)) AS label FROM hosts GROUP BY host")
    cluster = InProcessCluster(tmp_path / "storage", config=config)
    status = cluster.run_request(JobRequest(script, SETTINGS, functions=(DRAW_LABEL,)))
    counts = duckdb.sql("SELECT count(*), count(DISTINCT label) FROM 'output/*.parquet' WHERE host = 0").fetchall()
    assert counts == [(18_004, 1)]
    assert f"'{expected_action}'" in str(status)


@pytest.mark.parametrize(
    ("hosts", "is_unique"),
    [
        ("SELECT host, count(*) + max(size) + sum(size) AS label FROM hosts GROUP BY host", True),
        ("SELECT DISTINCT ON (host) host, size AS label FROM hosts", True),
        ("SELECT host, lag(size) OVER (PARTITION BY host) AS label FROM hosts", True),
        ("SELECT host, sum(size / 3) AS label FROM hosts GROUP BY host", False),
        ("SELECT host, mode(size) AS label FROM hosts GROUP BY host", False),
        ("SELECT host, any_value(a.size) AS label FROM hosts a JOIN (FROM hosts) USING (host) GROUP BY host", False),
        ("SELECT DISTINCT ON (host) host, a.size AS label FROM hosts a JOIN (FROM hosts) USING (host)", False),
        ("SELECT host, lag(a.size) OVER (PARTITION BY host) label FROM hosts a JOIN (FROM hosts) USING (host)", False),
    ],
)
def test_input_is_divisible_only_beside_a_unique_or_stored_result(tmp_path, monkeypatch, hosts, is_unique):
    script = parse_script(format_script(tmp_path, hosts))
    small_plan = plan_job(script, SETTINGS).plan
    monkeypatch.setattr(thresholds, "MIN_DIVISIBLE_INPUT_BYTES", 0)
    large_plan = plan_job(script, SETTINGS).plan
    inputs = [plan.stages[-1].inputs[0] for plan in (small_plan, large_plan)]
    assert [isinstance(item, ExchangeInput) and item.is_divisible for item in inputs] == [is_unique, True]
    assert len(large_plan.stages) == len(small_plan.stages) + (not is_unique)
