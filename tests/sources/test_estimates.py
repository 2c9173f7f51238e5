"""An estimate may be wrong, but it must not refuse a source that DuckDB can read."""

from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.ir.quoting import quote_string
from partita.model.plan import Source
from partita.sources.resolve import resolve_source


def write_queries(directory: Path, *queries: str) -> None:
    for index, query in enumerate(queries):
        duckdb.execute(f"COPY ({query}) TO {quote_string(str(directory / f'{index}.parquet'))}")


def resolve_directory(directory: Path, **options: str) -> Source:
    return resolve_source(duckdb.cursor(), "read_parquet", [str(directory)], options)[0]


def test_estimates_see_decoded_widths_and_uneven_files(tmp_path: Path) -> None:
    columns = "range AS id, repeat('x', 500) AS constant, repeat(md5(range::VARCHAR), 10) AS text, [id, id] AS pair"
    write_queries(tmp_path, *(f"SELECT {columns} FROM range({20_000 if index == 3 else 0})" for index in range(9)))
    source = resolve_directory(tmp_path)
    assert source.estimated_row_count == pytest.approx(20_000, rel=0.1)
    assert source.estimated_bytes == sum(path.stat().st_size for path in tmp_path.iterdir())
    widths = source.estimated_column_widths
    assert (widths["id"], widths["text"], widths["pair"]) == pytest.approx((8, 324, 16), rel=0.1)
    assert widths["constant"] > 250
    assert source.estimated_distinct_counts["id"] == 20_000


@pytest.mark.parametrize("type_name", ["DOUBLE", "DECIMAL(38, 0)", "VARCHAR"])
def test_extreme_bounds_do_not_overflow(tmp_path: Path, type_name: str) -> None:
    write_queries(tmp_path, f"SELECT unnest([-{'9' * 38}, {'9' * 38}])::{type_name} AS value")
    assert resolve_directory(tmp_path).estimated_row_count == 2


def test_bound_that_duckdb_cannot_convert_leaves_an_estimate_from_the_size(tmp_path: Path) -> None:
    table = pa.table({"id": [1, 2], "expires_at": pa.array([0, 2**63 - 2], pa.timestamp("ms"))})
    pq.write_table(table, tmp_path / "0.parquet")
    assert duckdb.read_parquet(str(tmp_path)).select("id").fetchall() == [(1,), (2,)]
    assert resolve_directory(tmp_path).estimated_row_count > 0


def test_incomplete_file_of_the_last_partition_is_left_out_of_the_sample(tmp_path: Path) -> None:
    for name in ("day=1", "day=2"):
        (tmp_path / name).mkdir()
    write_queries(tmp_path / "day=1", "FROM range(1000)", "FROM range(1000)")
    (tmp_path / "day=2" / "0.parquet").touch()
    source = resolve_directory(tmp_path)
    assert (source.file_count, len(source.sample_paths), source.estimated_row_count) == (3, 2, 2000)


def test_decimal_bounds_are_not_an_integer_range(tmp_path: Path) -> None:
    write_queries(tmp_path, "SELECT (range / 10_000)::DECIMAL(9, 4) AS score FROM range(10_000)")
    assert resolve_directory(tmp_path).estimated_distinct_counts == {}


def test_columns_match_in_any_case_and_need_not_be_in_every_file(tmp_path: Path) -> None:
    write_queries(
        tmp_path, *(f"SELECT repeat(md5(range::VARCHAR), 9) AS {name} FROM range(1000)" for name in ("É", "éA", "éa"))
    )
    source = resolve_directory(tmp_path, union_by_name="true")
    assert source.estimated_row_count == 3000
    assert source.estimated_column_widths == pytest.approx({"É": 100, "éA": 200}, rel=0.1)


def test_dictionary_of_strings_too_long_for_bounds_is_wide(tmp_path: Path) -> None:
    pq.write_table(pa.table({"text": ["x" * 20_000, "y" * 20_000] * 500}), tmp_path / "0.parquet")
    assert resolve_directory(tmp_path).estimated_column_widths["text"] > 4000


def test_prefix_encoding_does_not_hide_the_width(tmp_path: Path) -> None:
    table = pa.table({"url": [f"{'x' * 500}{index}" for index in range(1000)]})
    pq.write_table(table, tmp_path / "0.parquet", use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY")
    assert resolve_directory(tmp_path).estimated_column_widths["url"] == pytest.approx(507, rel=0.1)


def test_estimates_extrapolate_from_the_start_of_a_large_footer(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr("partita.sources.estimates._MAX_CHUNK_COUNT", 10)
    rows = duckdb.sql("SELECT hash(range) AS id, md5(range::VARCHAR) AS digest FROM range(40000)").to_arrow_table()
    pq.write_table(rows, tmp_path / "0.parquet", row_group_size=1000)
    source = resolve_directory(tmp_path)
    assert (source.estimated_row_count, source.row_groups_per_file) == pytest.approx((40_000, 40), rel=0.05)
