import itertools
import os

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from partita.execution.context import TaskContext
from partita.execution.file_writer import DurableFileWriter
from partita.execution.sink.encoder import Encoder
from partita.execution.sink.sink import FileRequest, create_output_files
from partita.ir.quoting import quote_string
from partita.model.errors import PermanentTaskError
from partita.model.plan import ALL_KEYS
from partita.model.settings import JobSettings
from tests.support.cluster import wait_until
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


def copy_rows(tmp_path, select_list, options="", condition="true", row_count=5000, **settings):
    pq.write_table(pa.table({"i": range(row_count)}), tmp_path / "input.parquet", row_group_size=row_count // 2)
    output = tmp_path / "output"
    query = f"SELECT {select_list} FROM '{tmp_path}/input.parquet' WHERE {condition}"
    text = f"COPY ({query}) TO '{output}' (FORMAT parquet {options})"
    run_script(text, JobSettings(**settings))
    assert_matches_duckdb(text, output)
    return [pq.read_metadata(path) for path in sorted(output.rglob("*.parquet"))]


@pytest.mark.parametrize(
    ("expression", "needs_duckdb"),
    [
        ("i % 2 = 0", False),
        ("(i % 100)::TINYINT", False),
        ("18446744073709551615::UBIGINT - i::UBIGINT", False),
        ("(i / 7)::DECIMAL(9, 2)", False),
        ("(i / 7)::DECIMAL(38, 10)", False),
        ("['nan', '-0.0', 'inf', '1e-30'][i % 5]::FLOAT", False),
        ("['infinity', '-infinity', '0001-01-01'][i % 4]::DATE", False),
        ("['infinity', '2020-01-01 01:02:03.456789'][i % 3]::TIMESTAMP", False),
        ("to_timestamp(i)", False),
        ("encode('é' || i)", False),
        ("{'a': [i, NULL], 'b': {'c': i::VARCHAR}}", False),
        ("[{'a': i % 2 = 0}]", False),
        ("['infinity', '2020-01-01 01:02:03.456789123'][i % 3]::TIMESTAMP_NS", False),
        ("array_value(i, NULL)::FLOAT[2]", False),
        ("i::HUGEINT", True),
        ("md5(i::VARCHAR)::UUID", True),
        ("to_days(i::INTEGER)", True),
        ("to_json({'a': i})", True),
        ("MAP {i: ['x']}", False),
        ("['a', 'b'][i % 3]::ENUM('a', 'b')", True),
    ],
)
def test_types_read_back_as_after_duckdb_copy(tmp_path, expression, needs_duckdb, monkeypatch):
    if not needs_duckdb:
        monkeypatch.delattr(Encoder, "_encode_with_duckdb")
    copy_rows(tmp_path, f"CASE WHEN i % 11 > 0 THEN {expression} END AS value", row_count=100)


def list_all_types():
    relation = duckdb.sql("SELECT * EXCLUDE (empty_struct, medium_enum, large_enum) FROM test_all_types()")
    rows = relation.project("replace(CAST(COLUMNS(*) AS VARCHAR), chr(0), '')").fetchall()
    return [
        f"TRY_CAST([{', '.join(quote_string(row[index]) for row in rows[:2])}][i % 3] AS {data_type})"
        for index, data_type in enumerate(relation.types)
    ]


def test_columns_of_both_encoders_share_row_groups(tmp_path):
    select_list = ", ".join(f"{expression} AS c{index}" for index, expression in enumerate(list_all_types()))
    (file,) = copy_rows(tmp_path, select_list, ", ROW_GROUP_SIZE 8", row_count=20)
    assert [file.row_group(index).num_rows for index in range(file.num_row_groups)] == [8, 8, 4]
    chunks = [file.row_group(index).column(leaf) for index in range(3) for leaf in range(file.num_columns)]
    offsets = [chunk.dictionary_page_offset or chunk.data_page_offset for chunk in chunks]
    assert offsets == list(itertools.accumulate((chunk.total_compressed_size for chunk in chunks[:-1]), initial=4))
    assert pq.read_table(tmp_path / "output").num_rows == 20


@pytest.mark.parametrize(("options", "expected_row_count"), [("", 2048), (", ROW_GROUP_SIZE 100", 100)])
def test_row_group_grows_with_the_column_count(tmp_path, monkeypatch, options, expected_row_count):
    monkeypatch.setattr("partita.model.thresholds.OUTPUT_ROW_GROUP_BYTES", 16 << 10)
    monkeypatch.setattr("partita.model.thresholds.MIN_OUTPUT_CHUNK_BYTES", 16 << 10)
    files = copy_rows(tmp_path, ", ".join(f"i + {index} AS c{index}" for index in range(20)), options)
    assert max(file.row_group(0).num_rows for file in files) == expected_row_count


@pytest.mark.parametrize("codec", ["zstd", "snappy", "gzip", "uncompressed", "brotli"])
def test_compression_is_honoured(tmp_path, codec):
    files = copy_rows(tmp_path, "i", f", COMPRESSION {codec}")
    assert files[0].row_group(0).column(0).compression == codec.upper()


@pytest.mark.parametrize("select_list", ["i", "i::HUGEINT AS i"])
def test_file_size_rotates_files_at_row_group_boundaries(tmp_path, select_list):
    files = copy_rows(tmp_path, select_list, ", ROW_GROUP_SIZE 2048, FILE_SIZE_BYTES 10000", row_count=20_000)
    assert len(files) > 2
    assert max(file.row_group(0).num_rows for file in files) == 2048


def test_partition_by_writes_hive_directories(tmp_path):
    copy_rows(tmp_path, "i, ['a/b', 'c d', '..'][i % 4] AS k", ", PARTITION_BY (k)", task_size_bytes=1)
    assert len(list((tmp_path / "output").glob("k=*"))) == 4


@pytest.mark.parametrize(
    "key",
    [
        "['NULL', '__HIVE_DEFAULT_PARTITION__', '__hive_default_partition__', '', 'é=%20+~'][i % 6]",
        "to_timestamp(i % 3)",
        "[i % 2 = 0]",
        "(i % 3 / 2)::DECIMAL(4, 2)",
    ],
)
def test_partition_directories_have_duckdb_s_names(tmp_path, key):
    pq.write_table(pa.table({"i": range(12)}), tmp_path / "input.parquet")
    query = f"""SELECT i, {key} AS "k /", i % 2 AS parity FROM '{tmp_path}/input.parquet'"""
    text = f"""SET TimeZone = 'Asia/Tokyo'; COPY ({query}) TO '@' (FORMAT parquet, PARTITION_BY (parity, "K /"))"""
    run_script(text.replace("@", f"{tmp_path}/actual"))
    duckdb.connect().execute(text.replace("@", f"{tmp_path}/expected"))
    actual, expected = ({path.parts[-2:] for path in (tmp_path / name).glob("*/*")} for name in ("actual", "expected"))
    assert actual == expected and len(actual) > 1


def test_overlong_partition_value_is_an_error(tmp_path):
    with pytest.raises(PermanentTaskError, match="exceeds 255 bytes"):
        copy_rows(tmp_path, "i, repeat('x', 254) AS k", ", PARTITION_BY (k)")


def test_empty_result_is_one_file_with_the_schema(tmp_path):
    files = copy_rows(tmp_path, "i, 'x' AS s", condition="i % 2 = 3", task_size_bytes=1)
    assert [file.num_rows for file in files] == [0]


def test_statistics_do_not_hide_nan_from_a_reader(tmp_path):
    copy_rows(tmp_path, "if(i = 7, 'nan'::DOUBLE, i) AS x")
    assert duckdb.connect().sql(f"SELECT count(*) FROM '{tmp_path}/output/*.parquet' WHERE x > 1e9").fetchall() == [
        (1,)
    ]


@pytest.mark.parametrize("size_bytes", [0, 1, 4 << 20, (12 << 20) + 13])
def test_file_writer_stores_every_byte(tmp_path, size_bytes):
    content = os.urandom(size_bytes)
    with DurableFileWriter(tmp_path / "file") as file:
        for start in range(0, size_bytes, 5_000_001):
            file.write(content[start : start + 5_000_001])
        checksum = file.finish()
    assert (tmp_path / "file").read_bytes() == content
    assert checksum == xxhash.xxh3_64_hexdigest(content)


def test_progress_is_1_only_while_the_last_files_are_synced(tmp_path, monkeypatch):
    context, observed = TaskContext(tmp_path, "attempt", 1 << 30, tmp_path), []
    context.counters.expected_progress_bytes, context.counters.progress_bytes = 1, 1 << 30
    monkeypatch.setattr(os, "fsync", lambda _: wait_until(lambda: context.progress == 1, "the progress is 1"))
    request = FileRequest(lambda _: observed.append(context.progress), ALL_KEYS, "", extension=".csv")
    create_output_files([request] * 2, context)
    assert len(observed) == 2 and max(*observed, context.progress) < 1


def test_statistics_of_an_input_do_not_hide_its_nan_rows(tmp_path):
    pq.write_table(pa.table({"x": [1.0, float("nan"), 2.0]}), tmp_path / "input.parquet")
    run_script(f"COPY (FROM '{tmp_path}/input.parquet' WHERE x > 1e9) TO '{tmp_path}/output' (FORMAT parquet)")
    assert pq.read_table(tmp_path / "output").num_rows == 1
