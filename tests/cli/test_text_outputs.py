"""JSON Lines and CSV outputs, compared byte for byte with those of DuckDB's COPY."""

import json
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

from partita.storage import verification
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from tests.support.command import run_command, write_pages

PAGES = "'{data}/pages/*.parquet'"
MANY_TASKS = ("--slots=2", "--task-size=1", "--buckets=23")
TEXT = r"""id, url, 'é"' || chr(10) || text || ',\' || chr(13) || chr(1) AS text, nullif(id % 3, 0) AS part"""


def read_text(path: Path) -> bytes:
    with pa.input_stream(path) as stream:
        return stream.read()


def list_parts(directory: Path) -> list[Path]:
    return sorted(directory.rglob("part-*"))


def run_script(workspace, script, *arguments, **options):
    workspace.script.write_text(script)
    return run_command(*workspace.get_arguments("--overwrite", *arguments), **options)


def copy_with_duckdb(workspace, query, options, setup=""):
    path = workspace.directory / "expected"
    statements = f"{setup}; COPY ({query}) TO '{path}' ({options})"
    with duckdb.connect() as connection:
        connection.execute(statements.replace("{data}", str(workspace.directory)))
    return path


def join_parts(paths, header=b""):
    contents = list(map(read_text, paths))
    assert contents and all(content.startswith(header) for content in contents)
    return header + b"".join(content[len(header) :] for content in contents)


def count_rows(workspace, reader):
    script = workspace.directory / "count.sql"
    script.write_text(f"COPY (SELECT count(*), sum(id) FROM {reader}) TO 'count' (FORMAT csv, HEADER false)")
    run_command("run", script, "--overwrite", "--slots=1", cwd=workspace.directory)
    return join_parts(list_parts(workspace.directory / "count")).decode().strip()


@pytest.mark.parametrize(
    "options",
    [
        "FORMAT json",
        "FORMAT json, DATEFORMAT '%d.%m.%Y', TIMESTAMPFORMAT '%H %z', ARRAY false",
        "FORMAT csv, HEADER false",
        r"""FORMAT csv, HEADER 0, SEP '\t', QUOTE '''', ESCAPE '\', NULL 'N', NEW_LINE '\r\n', FORCE_QUOTE ("int", id),
            DATE_FORMAT '%d.%m.%Y', TIMESTAMP_FORMAT '%H %z'""",
    ],
)
def test_all_types_have_the_bytes_of_duckdb(workspace, options):
    values = {
        "int": "id::INTEGER",
        "huge": "170141183460469231731687303715884105727 - id",
        "unsigned": "340282366920938463463374607431768211455::UHUGEINT",
        "bignum": "'123456789012345678901234567890123456789012345'::BIGNUM",
        "float": "(id / 7)::FLOAT",
        "double": "['nan', 'inf', '-0.0', '1e300', '0.1'][id % 5 + 1]::DOUBLE",
        "decimal": "(id + 1234567890123456789.0123456789)::DECIMAL(38, 10)",
        "boolean": "is_new",
        "date": "DATE '2020-02-03' + id::INTEGER",
        "time": "TIME '01:02:03.4'",
        "time_tz": "TIMETZ '01:02:03+05'",
        "timestamp": "TIMESTAMP '2020-02-03 04:05:06.789' + to_hours(id)",
        "nanoseconds": "TIMESTAMP_NS '2020-02-03 04:05:06.123456789'",
        "instant": "to_timestamp(id * 1000000)",
        "interval": "to_months(id::INTEGER) - to_microseconds(id)",
        "uuid": "md5(url)::UUID",
        "blob": "unhex(md5(url))",
        "bits": "id::BIT",
        "enum": "'b'::ENUM('a', 'b')",
        "json": "json_object('a', [id, NULL], 'b', url)",
        "indented": "('{ \"a\":' || chr(10) || id || '}')::JSON",
        "empty": "''",
        "missing": "NULL",
        "text": "'é\"''' || chr(10) || chr(0) || text",
        "list": "[url, NULL, 'a, b']",
        "array": "[is_new, NULL]::BOOLEAN[2]",
        "struct": "{'a b': id, 'c': [to_timestamp(id)], 'd': to_json(url)}",
        "tuple": "(id, url)",
        "map": "MAP {id: [url]}",
        "union": "union_value(n := id)::UNION(n BIGINT, s VARCHAR)",
        "geometry": "'POINT (1 2)'::GEOMETRY",
    }
    select_list = ", ".join(f'CASE WHEN id % 9 > 0 THEN {value} END AS "{name}"' for name, value in values.items())
    query = f"SELECT id, id + 1, url, url, {select_list} FROM {PAGES} WHERE id % 50 = 0 OR id < 20 ORDER BY id"
    setup = "SET TimeZone = 'Asia/Kolkata'"
    run_script(workspace, f"{setup}; COPY ({query}) TO '{{output}}' ({options})", "--slots=1")
    expected = copy_with_duckdb(workspace, query, options, setup).read_bytes()
    assert join_parts(list_parts(workspace.output)).splitlines(True) == expected.splitlines(True)


@pytest.mark.parametrize(
    ("file_format", "compression", "extension"),
    [
        ("json", "zstd", ".jsonl.zst"),
        ("json", "gzip", ".jsonl.gz"),
        ("csv", "gzip", ".csv.gz"),
        ("csv", "none", ".csv"),
    ],
)
def test_small_files_are_concatenated_and_read_back(workspace, file_format, compression, extension):
    for index in range(3, 20):
        write_pages(workspace.directory / "pages" / f"{index}.parquet", index * 1000)
    query = f"SELECT {TEXT} FROM {PAGES} ORDER BY id"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT {file_format}, COMPRESSION {compression}, FILE_SIZE_BYTES '1GB')"
    run_script(workspace, script, *MANY_TASKS)
    (path,) = list_parts(workspace.output)
    assert path.name.endswith(f"_train{extension}")
    assert read_text(path) == copy_with_duckdb(workspace, query, f"FORMAT {file_format}").read_bytes()
    assert "20,000 rows" in run_command("verify", workspace.output).stdout
    assert count_rows(workspace, f"read_{file_format}('output')") == "20000,199990000"


@pytest.mark.parametrize("row_count", [0, 2, 998])
@pytest.mark.parametrize(("file_format", "header"), [("json", b""), ("csv", b"id,url\n")])
def test_shards_keep_their_order_and_may_be_empty(workspace, file_format, header, row_count):
    query = f"SELECT id, url FROM {PAGES} WHERE id < {row_count} ORDER BY id DESC"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT {file_format}, COMPRESSION zstd)"
    run_script(workspace, script, "--shards=4", *MANY_TASKS)
    paths = list_parts(workspace.output)
    row_counts = [read_text(path).count(b"\n") - bool(header) for path in paths]
    assert row_counts == [len(range(index, row_count, 4)) for index in range(4)]
    assert join_parts(paths, header) == copy_with_duckdb(workspace, query, f"FORMAT {file_format}").read_bytes()
    run_command("verify", workspace.output)
    if row_count:
        assert count_rows(workspace, f"read_{file_format}('output/part-*')") == f"{row_count},{sum(range(row_count))}"


def test_outputs_of_one_script_have_their_own_formats_and_partitions(workspace):
    query = f"SELECT {TEXT} FROM {PAGES} ORDER BY id"
    script = f"""
        CREATE VIEW pages AS {query};
        COPY pages TO '{{output}}/rows.jsonl.gz';
        COPY pages TO '{{output}}/parts' (FORMAT csv, PARTITION_BY (part), FORCE_QUOTE *);
        COPY pages TO '{{output}}/rows.parquet';
        COPY (FROM pages WHERE id < 0) TO '{{output}}/none' (FORMAT json, PARTITION_BY (part))"""
    run_script(workspace, script, *MANY_TASKS)
    run_command("verify", workspace.output)
    expected = copy_with_duckdb(workspace, query, "FORMAT json")
    assert join_parts(list_parts(workspace.output / "rows.jsonl.gz")) == expected.read_bytes()
    expected.unlink()
    expected = copy_with_duckdb(workspace, query, "FORMAT csv, PARTITION_BY (part), FORCE_QUOTE *")
    for path in expected.glob("*/*"):
        paths = list_parts(workspace.output / "parts" / path.parent.name)
        assert join_parts(paths, b'"id","url","text"\n') == path.read_bytes()
    assert list(map(read_text, list_parts(workspace.output / "none"))) == [b""]
    for reader in ("'output/*.jsonl.gz'", "read_json('output/rows.jsonl.gz')", "'output/rows.parquet'"):
        assert count_rows(workspace, reader) == "3000,4498500"
    assert count_rows(workspace, "'output/parts/*/*.csv' WHERE part = 1") == "1000,1499500"


def test_file_size_bytes_starts_new_files(workspace):
    query = f"FROM {PAGES} ORDER BY id"
    run_script(workspace, f"COPY ({query}) TO '{{output}}' (FORMAT csv, FILE_SIZE_BYTES '20kB')", "--slots=1")
    paths = list_parts(workspace.output)
    assert len(paths) > 2 and max(path.stat().st_size for path in paths) < 60_000
    assert join_parts(paths, b"id,url,is_new,text\n") == copy_with_duckdb(workspace, query, "FORMAT csv").read_bytes()


def test_json_keeps_values_that_parquet_would_change(workspace):
    rows = [{"id": 2**63 + 1, "value": "text"}, {"id": -1, "value": [1.5]}, {"id": 2, "value": 3}]
    (workspace.directory / "mixed.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    run_script(workspace, "COPY (FROM '{data}/mixed.jsonl') TO '{output}' (FORMAT json)", "--slots=1")
    assert list(map(json.loads, join_parts(list_parts(workspace.output)).splitlines())) == rows


def test_changed_files_are_found_by_verify_and_by_a_later_job(workspace):
    run_script(workspace, f"COPY (FROM {PAGES}) TO '{{output}}' (FORMAT json)", "--shards=3", "--slots=1")
    first_path, second_path, _ = list_parts(workspace.output)
    (script := workspace.directory / "read.sql").write_text("COPY (FROM read_json('output')) TO 'copy.parquet'")

    def assert_refused(verify_message, run_message, exit_code):
        assert verify_message in run_command("verify", workspace.output, exit_code=1).stderr
        assert run_message in run_command("run", script, cwd=workspace.directory, exit_code=exit_code).stderr

    content = first_path.read_bytes()
    first_path.write_bytes(content.replace(b"site", b"Site", 1))
    assert "has checksum" in run_command("verify", workspace.output, exit_code=1).stderr
    first_path.write_bytes(content.partition(b"\n")[2])
    assert_refused("bytes, expected", "differs from the file that its _manifest.json describes", 1)
    first_path.write_bytes(content)
    second_path.rename(workspace.output / "other.jsonl")
    assert_refused("other.jsonl: not in the manifest", f"{second_path.name} is missing", 3)


@pytest.mark.parametrize(
    ("options", "arguments", "message"),
    [
        ("FORMAT json, ARRAY true", "", "ARRAY"),
        ("FORMAT json, HEADER", "", "HEADER"),
        ("FORMAT json, COMPRESSION snappy", "", "gzip, zstd or none"),
        ("FORMAT csv, PREFIX '[', SUFFIX ']'", "", "PREFIX"),
        ("FORMAT csv, ROW_GROUP_SIZE 5", "", "ROW_GROUP_SIZE"),
        ("FORMAT csv, FORCE_QUOTE (absent)", "", "absent"),
        ("FORMAT csv, FORCE_QUOTE (url), PARTITION_BY (url)", "", "url"),
        ("FORMAT csv", "--output-format=delta", "--output-format delta with FORMAT csv"),
        ("FORMAT json", "--bucket-output-by=url", "--bucket-output-by with FORMAT json"),
    ],
)
def test_other_options_are_refused_by_name(workspace, options, arguments, message):
    workspace.script.write_text(f"COPY (FROM {PAGES}) TO '{{output}}' ({options})")
    assert message in run_command("explain", *workspace.get_arguments(*arguments.split())[1:], exit_code=3).stderr


def test_glob_over_an_earlier_copy_is_refused(workspace):
    (workspace.directory / "old").mkdir()
    (workspace.directory / "old" / "1.jsonl").write_text('{"id": 1}\n')
    script = f"COPY (FROM {PAGES}) TO '{{output}}/a' (FORMAT json); COPY (FROM '{{data}}/**/*.jsonl') TO '{{output}}/b'"
    assert "after the COPY" in run_script(workspace, script, exit_code=3).stderr


@pytest.mark.parametrize("options", ["HEADER false", r"ESCAPE '\', NEW_LINE '\r\n'", "QUOTE '|', COMPRESSION gzip"])
def test_verify_counts_csv_rows_with_line_breaks(workspace, monkeypatch, options):
    copies = (
        f"COPY (SELECT {TEXT}, '|\\' FROM {PAGES}) TO '{{output}}/{name}' (FORMAT csv, {option});"
        for name, option in (("a", options), ("b", "HEADER"))
    )
    run_script(workspace, "".join(copies))
    monkeypatch.setattr(verification, "_READ_SIZE_BYTES", 1001)
    for directory in map(str, (workspace.output, workspace.output / "a")):
        manifest = read_output_manifest(PosixStorage(directory), directory)
        assert verification.verify_output(directory).problems == ()
        for file in manifest.files:
            problem = verification.verify_file(directory, replace(file, row_count=0), manifest.csv_framings)
            assert problem == f"has {file.row_count} rows, expected 0"
