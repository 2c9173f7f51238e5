"""Jobs with many small tasks publish few files, with the same rows, order, partitions and buckets."""

from pathlib import Path

import pyarrow.parquet as pq
import pytest

from tests.support.command import run_command
from tests.support.oracle import assert_matches_duckdb, read_output, run_in_duckdb

ROW_GROUP_COUNT = 24


@pytest.fixture
def input_path(tmp_path: Path) -> Path:
    path = tmp_path / "input.parquet"
    rows = f"SELECT range AS id, id % 3 AS part, md5(id::VARCHAR) AS text FROM range({2048 * ROW_GROUP_COUNT})"
    run_in_duckdb(f"COPY ({rows}) TO '{path}' (ROW_GROUP_SIZE 2048)")
    return path


def run_query(
    query: str, output: Path, copy_options: str = "", *arguments: str, is_ordered: bool = False
) -> list[Path]:
    script, script_path = f"COPY ({query}) TO '{output}' (FORMAT parquet{copy_options})", output.with_suffix(".sql")
    script_path.write_text(script)
    run_command("run", script_path, "--slots=2", "--task-size=1", f"--buckets={ROW_GROUP_COUNT}", *arguments)
    run_command("verify", output)
    assert pq.read_table(output).num_rows == assert_matches_duckdb(script, output, is_ordered=is_ordered)
    return sorted(output.rglob("*.parquet"))


def test_selective_filter_gives_one_file_per_partition(input_path: Path, tmp_path: Path) -> None:
    paths = run_query(f"FROM '{input_path}' WHERE id % 100 = 0", tmp_path / "output", ", PARTITION_BY (part)")
    assert [path.parent.name for path in paths] == ["part=0", "part=1", "part=2"]


def test_ordered_output_is_packed_to_the_file_size(input_path: Path, tmp_path: Path) -> None:
    query = f"FROM '{input_path}' ORDER BY text"
    paths = run_query(query, tmp_path / "output", ", FILE_SIZE_BYTES 600000", is_ordered=True)
    assert len(paths) > 2
    assert all(400_000 < path.stat().st_size <= 600_000 for path in paths[:-1])


def test_compacted_buckets_can_be_joined(input_path: Path, tmp_path: Path) -> None:
    options = (", FILE_SIZE_BYTES 400000", "--bucket-output-by=id")
    assert 2 < len(run_query(f"FROM '{input_path}'", tmp_path / "buckets", *options)) < ROW_GROUP_COUNT / 2
    query = f"SELECT id, b.text FROM '{input_path}' JOIN '{tmp_path}/buckets/*.parquet' AS b USING (id)"
    run_query(query, tmp_path / "output", "", "--broadcast-limit=0")
    assert "without an exchange" in run_command("explain", tmp_path / "output.sql", "--broadcast-limit=0").stdout


@pytest.mark.parametrize(
    ("other_value", "expected_type"), [("NULL", "GEOMETRY('OGC:CRS83')"), ("'POINT M (1 2 3)'", "BLOB")]
)
def test_geometry_has_one_type_in_all_files(input_path: Path, tmp_path: Path, other_value, expected_type) -> None:
    point = f"if(id < 2048, {other_value}, 'POINT (1 2)')::GEOMETRY('OGC:CRS83')"
    paths = run_query(f"SELECT id, {point} AS point FROM '{input_path}' WHERE id < 5000", tmp_path / "output")
    assert [read_output(path)[0][1] for path in paths] == [("point", expected_type)] * 3


def test_a_shard_joins_pieces_with_and_without_geometry_values(input_path: Path, tmp_path: Path) -> None:
    query = f"SELECT id, if(id < 2048, NULL, 'POINT (1 2)')::GEOMETRY AS point FROM '{input_path}' ORDER BY id"
    assert len(run_query(query, tmp_path / "output", "", "--shards=1", "--buckets=40", is_ordered=True)) == 1
