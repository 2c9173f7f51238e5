"""Session.read_files parses files of any format with a Python generator."""

import collections
import datetime
import decimal
import gzip
import io
import os
import types

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.model.plan import PART_VARIABLES
from partita.udf.definitions import build_generator_function, describe_arrow_schema
from partita.udf.generators import FileGenerator

SCHEMA = pa.schema({"id": pa.int64(), "text": pa.string()})
ROW_COUNT = 700


def parse_lines(file):
    with open(os.path.join(os.path.dirname(file.name), "reads.log"), "a") as log_file:
        print(os.path.basename(file.name), file=log_file)
    with gzip.open(file, "rt") as lines:
        for number, text in map(str.split, lines):
            yield int(number), text


def list_rows(*file_indexes):
    return [(row, f"text{row % 90}") for i in file_indexes for row in range(i * ROW_COUNT, (i + 1) * ROW_COUNT)]


def write_file(directory, index):
    content = "".join(f"{number} {text}\n" for number, text in list_rows(index))
    (directory / f"{index}.gz").write_bytes(gzip.compress(content.encode()))


def collect_rows(table):
    return sorted(tuple(row.values()) for row in table.to_pylist())


@pytest.fixture
def directory(tmp_path):
    (directory := tmp_path / "input").mkdir()
    for index in range(4):
        write_file(directory, index)
    return directory


@pytest.mark.parametrize(
    "query",
    [
        "FROM {0}",
        "SELECT count(*) FROM {0}",
        "SELECT text, sum(id) FROM {0} WHERE id % 3 = 0 GROUP BY ALL",
        "SELECT DISTINCT ON (text) * FROM {0} ORDER BY text, id DESC",
        "SELECT a.id, b.text FROM {0} a JOIN {0} b ON a.id = b.id + 1000",
        "FROM {0} UNION ALL FROM {0} WHERE id < 5",
        "SELECT count(*) FROM (FROM {0} LIMIT 3)",
        "FROM {0} WHERE id IN (SELECT range FROM range(9) WHERE range > 99)",
    ],
)
def test_query_equals_duckdb(session, directory, query):
    connection = duckdb.connect()
    connection.register("lines", pa.table(list(map(list, zip(*list_rows(0, 1, 2, 3), strict=True))), schema=SCHEMA))
    result = session.sql(query, session.read_files(directory / "*.gz", parse_lines, SCHEMA)).to_arrow()
    assert collect_rows(result) == sorted(connection.sql(query.format("lines")).fetchall())


def test_rows_of_a_file_are_never_divided_by_position(session, directory):
    """A generator with threads may yield its rows in another order in each task."""
    session.create_function("count_characters", lambda text: len(text), ["VARCHAR"], "BIGINT")
    lengths = session.read_files(directory / "*.gz", parse_lines, SCHEMA).select("count_characters(text) AS length")
    assert PART_VARIABLES[0] not in lengths.explain()
    assert sorted(lengths.to_arrow()["length"].to_pylist()) == sorted(len(text) for _, text in list_rows(0, 1, 2, 3))


def test_rows_and_batches_keep_their_order_and_types(session, directory, tmp_path):
    row = {
        "id": 0,
        "flag": True,
        "data": b"\xff",
        "items": [1.5, None],
        "time": datetime.datetime(2020, 1, 2, 3),
        "price": decimal.Decimal("1.25"),
        "headers": [("a", "b")],
    }
    data_types = [pa.int32(), pa.bool_(), pa.binary(), pa.list_(pa.float32()), pa.timestamp("us"), pa.decimal128(5, 2)]
    schema = pa.schema(zip(row, [*data_types, pa.map_(pa.string(), pa.string())], strict=True))
    plain_row = row | {"headers": {"a": "b"}}

    def generate_rows(file):
        yield tuple(plain_row.values())
        yield dict(reversed((plain_row | {"id": 1}).items()))
        yield pa.RecordBatch.from_pylist([row | {"id": 2}], schema)
        yield schema.empty_table()
        yield collections.namedtuple("Row", sorted(row))(**plain_row | {"id": 3})
        yield pa.Table.from_pylist([row | {"id": 4}], schema)
        yield (5, *[None] * 6)

    session.read_files(directory / "0.gz", generate_rows, schema).write_parquet(tmp_path / "output")
    expected = [*(row | {"id": index} for index in range(5)), dict.fromkeys(row) | {"id": 5}]
    assert pq.read_table(tmp_path / "output").to_pylist() == expected


def test_rows_of_a_file_may_exceed_the_task_memory(directory):
    def generate_rows(file):
        for index in range(1500):
            yield index, f"{index:08}" * 125_000

    with partita.connect(slots=1, task_memory="1GB") as session:
        rows = session.read_files(directory / "0.gz", generate_rows, SCHEMA)
        job = rows.write_parquet(directory / "output")
        assert job.get_status().output_row_count == 1500
        assert job.get_status().failed_attempt_count == 0


def test_batches_stay_small_if_nested_values_suddenly_grow():
    def generate_rows(file):
        yield from [([{"text": "a"}],)] * 5000
        yield from [([{"text": "a" * 100_000}],)] * 200

    schema = pa.schema({"items": pa.list_(pa.struct({"text": pa.string()}))})
    columns = describe_arrow_schema(duckdb.connect(), schema)
    generator = FileGenerator(build_generator_function("generate_rows", generate_rows, columns, schema, [], {}))
    batches = list(generator.read_batches(io.BytesIO(), 0, 1_000_000))
    assert sum(map(len, batches)) == 5200 and max(batch.nbytes for batch in batches) < 1_200_000


def test_empty_compressed_file_is_bad(session, directory, tmp_path):
    (directory / "2.gz").write_bytes(b"")
    with pytest.raises(partita.JobFailedError, match=r"2\.gz is unusable: it is empty"):
        session.read_files(directory / "*.gz", parse_lines, SCHEMA).write_parquet(tmp_path / "failed")


def test_damaged_file_fails_the_job_or_is_skipped_whole(session, directory, tmp_path):
    (directory / "2.gz").write_bytes((directory / "2.gz").read_bytes()[:-20])
    rows = session.read_files(directory / "*.gz", parse_lines, SCHEMA)
    with pytest.raises(partita.JobFailedError, match=r"2\.gz is unusable: the generator raised EOFError.*py, line"):
        rows.write_parquet(tmp_path / "failed")
    rows.write_parquet(tmp_path / "output", max_bad_files=1)
    assert collect_rows(pq.read_table(tmp_path / "output")) == list_rows(0, 1, 3)


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("import absent_package", "ModuleNotFoundError"),
        ("open('/absent/model.bin')", "FileNotFoundError"),
        ("rows.append((0.5, 'a'))", "0.5 is not a value of type BIGINT"),
        ("rows.append({'id': 1})", r"is not a tuple, dictionary.*\['id', 'text'\]"),
    ],
)
def test_fault_of_the_generator_skips_no_file(session, directory, tmp_path, statement, message):
    def generate_rows(file):
        rows = [(1, "a")]
        if file.name.endswith("1.gz"):
            exec(statement, {"rows": rows})
        yield from rows

    with pytest.raises(partita.JobFailedError, match=rf"(?s)row 0 of \S+1\.gz.*{message}|1\.gz.*{message}"):
        session.read_files(directory / "*.gz", generate_rows, SCHEMA).write_parquet(tmp_path / "out", max_bad_files=3)


@pytest.mark.parametrize("raises", [False, True])
def test_file_that_is_overwritten_during_the_read_fails_the_job(session, directory, tmp_path, raises):
    client_id = os.getpid()

    def overwrite_file(file):
        yield 1, "a"
        if os.getppid() != client_id and file.name.endswith("1.gz"):  # The client's child process only samples rows.
            with open(file.name, "r+b") as writer:
                writer.write(b"new")
            if raises:
                raise ValueError("the record is invalid")
        yield 2, "b"

    with pytest.raises(partita.JobFailedError, match=r"1\.gz changed after the job started"):
        session.read_files(directory / "*.gz", overwrite_file, SCHEMA).write_parquet(tmp_path / "out", max_bad_files=2)


@pytest.mark.parametrize(("versions", "is_reused"), [("11", True), ("12", False), ([None, None], False)])
def test_later_job_parses_only_new_files_under_the_same_version(cluster, directory, tmp_path, versions, is_reused):
    query = "FROM {0} QUALIFY rank() OVER (PARTITION BY text ORDER BY id DESC) = 1"
    with partita.connect(cluster.storage.directory, buckets=3) as session:
        for index, version in enumerate(versions):
            write_file(directory, 4 + index)
            (directory / "reads.log").unlink(missing_ok=True)
            rows = session.read_files(directory / "*.gz", parse_lines, SCHEMA, version=version)
            session.sql(query, rows).write_parquet(output := tmp_path / f"output{index}")
            assert collect_rows(pq.read_table(output)) == list_rows(*range(5 + index))[-90:]
    read_count = len(set((directory / "reads.log").read_text().split()))
    assert read_count <= 2 if is_reused else read_count == 6  # The planner samples one file.


@pytest.mark.parametrize("is_ignored", [False, True])
def test_storage_error_is_retried_whatever_the_generator_makes_of_it(session, directory, tmp_path, is_ignored):
    client_id = os.getpid()

    def parse_after_fault(file):
        marker_path = f"{file.name}.failed"
        if os.getppid() == client_id or os.path.exists(marker_path):
            yield from parse_lines(file)
            return
        open(marker_path, "w").close()
        file.raw._reader = types.SimpleNamespace(version=file.raw._reader.version, fill_pages=lambda *_: os.read(-1, 1))
        try:
            file.read(1)
        except Exception:
            if not is_ignored:
                raise ValueError("the file is truncated") from None

    rows = session.read_files([directory / "0.gz", directory / "1.gz"], parse_after_fault, SCHEMA)
    assert rows.write_parquet(tmp_path / "output", max_bad_files=1).get_status().failed_attempt_count
    assert collect_rows(pq.read_table(tmp_path / "output")) == list_rows(0, 1)


def test_invalid_arguments_are_refused(session, directory, tmp_path):
    with pytest.raises(partita.PlanningError, match="is a directory: pass read_files a glob"):
        session.read_files(directory, parse_lines, SCHEMA)
    with pytest.raises(partita.UsageError, match=r"must be a pyarrow\.Schema"):
        session.read_files(directory / "*.gz", parse_lines, {"id": "BIGINT"})
    with pytest.raises(partita.UsageError, match="names must differ"):
        session.read_files(directory / "*.gz", parse_lines, pa.schema({"id": pa.int8(), "ID": pa.int8()}))
    for options in ("", ", generator = absent, columns = {id: 'BIGINT'}"):
        with pytest.raises(partita.PlanningError, match=r"call Session\.read_files"):
            session.sql(f"FROM read_files('{directory}/*.gz'{options})").count()


@pytest.mark.parametrize("name", ["read_blob", "read_text", "glob", "read_ndjson_objects"])
def test_path_function_is_refused_with_advice(session, directory, name):
    with pytest.raises(partita.PlanningError, match=r"read_blob.* is not supported.*Session\.read_files"):
        session.sql(f"FROM {name}('{directory}/0.gz')").select("*").count()
