"""Each file of a source, read alone, must give the rows that it gives within DuckDB's read of the whole listing."""

import errno
import gzip
import os
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.reader_options import infer_reader_name
from partita.formats.registry import format_reader_call
from partita.ir.quoting import quote_identifier, quote_string, quote_string_list
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.sources.errors import translate_duckdb_error
from partita.sources.resolve import resolve_source

DRIFTING_FILES = {
    "1.parquet": "SELECT 1 AS a, 'x' AS b, {'p': 1} AS s",
    "2.parquet": "SELECT 5 AS B, {'q': 'z', 'p': 2} AS s, 2.6::DOUBLE AS a, 1 AS extra",
    "3.parquet": "SELECT 3 AS a, 'y' AS b, {'p': 3} AS s LIMIT 0",
}
HIVE_FILES = {
    "h/day=2026-01-02/k=1/f.parquet": "SELECT 1 AS a, 'stored' AS day",
    "h/day=2026-01-03/k=x%20y/f.parquet": "SELECT 2 AS a, 'stored' AS day",
    "h/day=NULL/k=__HIVE_DEFAULT_PARTITION__/f.parquet": "SELECT 3 AS a, 'stored' AS day",
}
CSV_FILES = {"1.csv": "a,d\n1,13/02/2024\n", "2.csv": "d,a\n14/03/2024,x\n", "3.csv": "", "4.csv": "a,d\n"}
JSON_FILES = {"1.jsonl": '{"a": 1, "d": "13-02-2024"}\n', "2.jsonl": '{"a": 1.5, "b": [1], "d": "01-02-2024"}\n'}


@pytest.fixture(autouse=True)
def change_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    directory = tmp_path / "it's [a] é*"
    directory.mkdir()
    monkeypatch.chdir(directory)


def write_files(files: dict[str, str]) -> None:
    for name, content in files.items():
        path = Path(name)
        path.parent.mkdir(parents=True, exist_ok=True)
        if name.endswith(".parquet"):
            duckdb.execute(f"COPY ({content}) TO {quote_string(name)}")
        else:
            path.write_bytes(gzip.compress(content.encode()) if name.endswith(".gz") else content.encode())


@pytest.mark.parametrize(
    ("files", "function_name", "patterns", "options"),
    [
        (DRIFTING_FILES, "read_parquet", ["*.parquet"], {}),
        (DRIFTING_FILES, "parquet_scan", ["2.parquet", "./2.parquet"], {"filename": "true"}),
        (DRIFTING_FILES, "read_parquet", ["*.parquet", "1.parquet"], {"file_row_number": "true", "filename": "'f'''"}),
        (DRIFTING_FILES, "read_parquet", ["*.parquet"], {"union_by_name": "1", "file_row_number": "true"}),
        (DRIFTING_FILES, "read_parquet", ["1.parquet", "absent*.parquet"], {"allow_empty": "true"}),
        (HIVE_FILES, "read_parquet", ["h"], {}),
        (HIVE_FILES, "read_parquet", ["h/**"], {"hive_partitioning": "false"}),
        (HIVE_FILES, "read_parquet", ["h/*/*/*"], {"hive_types": "{'day': 'TIMESTAMP'}", "filename": "true"}),
        (HIVE_FILES, "read_parquet", ["h/*/*/*"], {"hive_types_autocast": "false", "union_by_name": "true"}),
        ({**HIVE_FILES, "h/k=1/f.parquet": "SELECT 4 AS a, 'x' AS day"}, "read_parquet", ["h/**/*.parquet"], {}),
        ({"A=5/f.parquet": "SELECT 1 AS a, 2 AS b"}, "read_parquet", ["*/*"], {}),
        (CSV_FILES, "read_csv", ["[13].csv"], {}),
        (CSV_FILES, "read_csv", ["*.csv"], {"filename": "true", "all_varchar": "true"}),
        ({"1.csv": "a,b\n1,x\n", "2.csv": "c,a\n2,1.5\n"}, "read_csv", ["*.csv"], {"union_by_name": "true"}),
        ({"k=1/a.csv.gz": "x\n1\n", "k=b/a.csv.gz": "x\n2\n"}, "read_csv", ["*/*.gz"], {}),
        ({f"{n:02}.csv": f"a,b\n{n if n > 5 else n / 2},x\n" for n in range(14)}, "read_csv_auto", ["*.csv"], {}),
        ({"1.csv": "a.com\nb.com\n", "2.csv": "c.com\n"}, "read_csv", ["*"], {"header": "false", "names": "['u']"}),
        ({"1.csv": "1,a\n", "2.csv": "2,b\n"}, "read_csv", ["*"], {"columns": "{'n': 'INTEGER', 'u': 'VARCHAR'}"}),
        ({"LIST.CSV": "\ufeffurl\r\na.com\r\n"}, "read_csv", ["LIST.CSV"], {}),
        (JSON_FILES, "read_json", ["*.jsonl"], {}),
        (JSON_FILES, "read_ndjson", ["*.jsonl"], {"union_by_name": "true", "filename": "true"}),
        (JSON_FILES, "read_json", ["*.jsonl"], {"columns": "{'a': 'DOUBLE'}"}),
        ({f"{n:02}.json": f'{{"a": {n if n else 0.5}}}' for n in range(35)}, "read_json", ["*.json"], {}),
    ],
)
def test_single_files_read_as_within_the_listing(
    files: dict[str, str], function_name: str, patterns: list[str], options: dict[str, str]
) -> None:
    write_files(files)
    connection = duckdb.cursor()
    arguments = "".join(f", {name} = {value}" for name, value in options.items())
    expected = connection.sql(f"FROM {function_name}({quote_string_list(patterns)}{arguments})")
    source, listing = resolve_source(connection, function_name, patterns, options)
    assert [column.name for column in source.columns] == expected.columns
    select_list = ", ".join(source.column_expressions.get(name, quote_identifier(name)) for name in expected.columns)
    rows = []
    for file in listing:
        assert Path(file.path).is_absolute()
        actual = connection.sql(f"SELECT {select_list} FROM {format_reader_call(source, [file.path])}")
        assert actual.types == expected.types
        rows += actual.fetchall()
    assert Counter(map(repr, rows)) == Counter(map(repr, expected.fetchall()))


@pytest.mark.parametrize(
    ("patterns", "options", "message"),
    [
        (["1.parquet", "absent/*.parquet"], {}, r"no files match absent/\*.parquet"),
        (["{data}/*.parquet"], {}, "pass --var data="),
        (["gs://bucket/*.parquet"], {}, "mounted file system"),
        (["*.parquet"], {"encryption_config": "{}"}, "option encryption_config"),
        (["*.parquet"], {"union_by_nam": "true"}, "union_by_nam"),
        (["unnamed.pq"], {"union_by_name": "true"}, "column without a name in unnamed.pq"),
        (["truncated.pq"], {}, "truncated.pq"),
    ],
)
def test_bad_input_is_refused_by_name(patterns: list[str], options: dict[str, str], message: str) -> None:
    write_files(DRIFTING_FILES)
    Path("truncated.pq").write_bytes(Path("1.parquet").read_bytes()[:-20])
    pq.write_table(pa.table({"a": [1], "": [2]}), "unnamed.pq")
    with pytest.raises(PlanningError, match=message) as error:
        resolve_source(duckdb.cursor(), "read_parquet", patterns, options)
    assert "DESCRIBE" not in str(error.value)


@pytest.mark.parametrize(
    ("path", "expected"),
    [("A.CSV.GZ", "read_csv"), ("a/*.parquet", "read_parquet"), ("a.jsonl.zst", "read_json"), ("parquet", None)],
)
def test_reader_is_inferred_from_the_extension(path: str, expected: str | None) -> None:
    assert infer_reader_name(path) == expected


@pytest.mark.parametrize(("number", "expected"), [(errno.EIO, StorageUnavailableError), (errno.EACCES, PlanningError)])
def test_failed_read_in_duckdb_is_classified_by_its_errno(number: int, expected: type[Exception]) -> None:
    error = duckdb.IOException(f'IO Error: Could not read from file "a.parquet": {os.strerror(number)}')
    assert type(translate_duckdb_error("a.parquet", error)) is expected
