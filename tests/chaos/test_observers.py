"""The reader and the digest notice damaged output."""

import json
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import CommitProperties, write_deltalake

from partita.storage.layout import REPLACEMENT_GUARD_NAME
from tools.chaos.reader import ORDER_COLUMN, find_format_problems, find_mode_problems, list_stray_files, observe_output
from tools.chaos.table_reader import observe_table, read_version
from tools.chaos.workload import compute_output_digest

ROWS = "SELECT range AS page_id, repeat('x', 300) || range AS text FROM range(100)"


def write_output(directory: Path, query: str = ROWS) -> Path:
    directory.mkdir()
    file_path = directory / "part.parquet"
    duckdb.connect().execute(f"COPY ({query}) TO '{file_path}'")
    files = [{"path": file_path.name, "size_bytes": file_path.stat().st_size}]
    (directory / "_manifest.json").write_text(json.dumps({"job_id": "a", "commit_id": "1", "files": files}))
    return directory


def test_reader_tells_absent_from_complete(tmp_path: Path) -> None:
    assert observe_output(tmp_path / "output").result == "absent"
    assert observe_output(write_output(tmp_path / "output")).result == "complete"


@pytest.mark.parametrize("file_name", ["part.parquet", "_manifest.json"])
def test_reader_notices_a_missing_file(tmp_path: Path, file_name: str) -> None:
    (write_output(tmp_path / "output") / file_name).unlink()
    assert observe_output(tmp_path / "output").result == "partial"


@pytest.mark.parametrize("file_name", ["part.parquet", "_manifest.json", "extra.parquet"])
def test_reader_notices_a_truncated_or_extra_file(tmp_path: Path, file_name: str) -> None:
    (write_output(tmp_path / "output") / file_name).write_bytes(b"")
    assert observe_output(tmp_path / "output").result == "partial"


@pytest.mark.parametrize(
    ("query", "is_equal"),
    [
        (f"{ROWS} ORDER BY page_id DESC", True),
        (f"{ROWS} WHERE range > 0 UNION ALL {ROWS} WHERE range = 1", False),
        ("SELECT range AS page_id, repeat('x', 300) || (99 - range) AS text FROM range(100)", False),
        (f"SELECT page_id::INTEGER AS page_id, text FROM ({ROWS})", False),
    ],
)
def test_digest_depends_on_rows_and_types_only(tmp_path: Path, query: str, is_equal: bool) -> None:
    expected_digest = compute_output_digest(write_output(tmp_path / "expected"))
    assert (compute_output_digest(write_output(tmp_path / "actual", query)) == expected_digest) == is_equal


def test_reader_notices_a_parquet_file_beside_the_output(tmp_path: Path) -> None:
    assert list_stray_files(write_output(tmp_path / "output")) == []
    assert list_stray_files(write_output(tmp_path / ".staged").with_name("output")) == [
        tmp_path / ".staged/part.parquet"
    ]


def test_reader_notices_a_guard_that_outlives_its_job(tmp_path: Path) -> None:
    (guard_path := tmp_path / REPLACEMENT_GUARD_NAME).touch()
    assert list_stray_files(write_output(tmp_path / "output"), allows_guard=True) == []
    assert list_stray_files(tmp_path / "output") == [guard_path]


def test_digest_includes_files_that_the_manifest_does_not_name(tmp_path: Path) -> None:
    write_output(write_output(tmp_path / "output") / "extra")
    assert compute_output_digest(tmp_path / "output").row_count == 200


@pytest.mark.parametrize(
    ("file_keys", "manifest_changes", "expected_problem"),
    [
        ([[1, 2], [2, 3]], {}, None),
        ([[]], {}, None),
        ([[2, 1]], {}, "decreases"),
        ([[1, 3], [2, 4]], {}, "decreases"),
        ([[1], []], {}, "has no rows"),
        ([[1]], {"commit_id": "other"}, "lacks the commit id"),
        ([[1]], {"row_count": 2}, "not the sum"),
        ([[1]], {"row_count": 2, "files": [{"path": "0-commit.parquet", "row_count": 2}]}, "has 1 rows"),
    ],
)
def test_format_problems_are_found(
    tmp_path: Path, file_keys: list[list[int]], manifest_changes: dict[str, object], expected_problem: str | None
) -> None:
    files = [{"path": f"{index}-commit.parquet", "row_count": len(keys)} for index, keys in enumerate(file_keys)]
    for entry, keys in zip(files, file_keys, strict=True):
        pq.write_table(pa.table({ORDER_COLUMN: pa.array(keys, pa.uint64())}), tmp_path / entry["path"])
    manifest = {"commit_id": "commit", "row_count": sum(map(len, file_keys)), "files": files}
    (tmp_path / "_manifest.json").write_text(json.dumps(manifest | manifest_changes))
    problems = list(find_format_problems(tmp_path))
    assert len(problems) == (expected_problem is not None)
    assert all(expected_problem in problem for problem in problems)


def test_mode_bit_that_the_umask_clears_is_found(tmp_path: Path) -> None:
    output_path = write_output(tmp_path / "output")
    for path in (output_path, *output_path.iterdir()):
        path.chmod(0o750)
    assert list(find_mode_problems(output_path, 0o027)) == []
    assert len(list(find_mode_problems(output_path, 0o077))) == 3


@pytest.mark.parametrize("damaged_pattern", ["*.parquet", "_delta_log/*.json"])
def test_table_reader_notices_a_truncated_file(tmp_path: Path, damaged_pattern: str) -> None:
    table_path, output_path = tmp_path / "table", write_output(tmp_path / "output")
    assert observe_table(table_path).result == "absent"
    properties = CommitProperties(custom_metadata={"partita": {"jobId": "a", "commitId": "1"}})
    write_deltalake(table_path, pq.read_table(output_path / "part.parquet"), commit_properties=properties)
    assert observe_table(table_path).result == "complete"
    assert read_version(table_path, 0).digest == compute_output_digest(output_path)
    next(table_path.glob(damaged_pattern)).write_bytes(b"{")
    assert observe_table(table_path).result == "partial"
    assert read_version(table_path, 0).digest is None
