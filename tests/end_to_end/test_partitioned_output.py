"""PARTITION_BY exchanges the rows only if each task would otherwise write many small files."""

import json
from collections import Counter

import pytest

from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb


def build_script(directory, key, clause=""):
    rows = "SELECT range AS id, 'host' || id % 60 AS host, repeat(md5(id::VARCHAR), 10) AS text FROM range(20480)"
    run_in_duckdb(f"COPY ({rows}) TO '{directory}/input.parquet' (ROW_GROUP_SIZE 2048)")
    query = f"SELECT id, text, {key} AS part FROM '{directory}/input.parquet' {clause}"
    return f"COPY ({query}) TO '{directory}/output' (FORMAT parquet, PARTITION_BY (PART))"


@pytest.mark.parametrize(
    ("key", "clause", "is_exchange_expected"),
    [
        ("host", "", True),
        ("to_days((id % 40)::INTEGER)", "", True),
        ("hash(host) % 50", "QUALIFY row_number() OVER (PARTITION BY id // 7 ORDER BY id) = 1", True),
        ("id % 3", "", False),
        pytest.param("id // 500", "", False, id="clustered input"),
        pytest.param("host", "ORDER BY id", False, id="ordered output"),
    ],
)
def test_choice_of_the_exchange(tmp_path, key, clause, is_exchange_expected):
    job = run_script(script := build_script(tmp_path, key, clause))
    assert any("PARTITION_BY" in note for note in job.plan.notes) == is_exchange_expected
    assert_matches_duckdb(script, tmp_path / "output")


def test_small_partitions_get_one_file_and_a_hot_partition_several_tasks(tmp_path):
    (tmp_path / "job.sql").write_text(script := build_script(tmp_path, "if(id % 7 = 0, host, 'hot')"))
    report = json.loads(run_command("run", tmp_path / "job.sql", "--slots=2", "--task-size=1", "--json").stdout)
    assert_matches_duckdb(script, tmp_path / "output")
    assert set(Counter(path.parent for path in tmp_path.glob("output/part=host*/*")).values()) == {1}
    assert report["files_created"] < 100
    assert '"divided"' in json.dumps(report["stages"])
