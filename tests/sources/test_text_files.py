"""Random sets of CSV and JSON files that disagree in dialect, header and types."""

import random
from pathlib import Path

import duckdb
import pytest

from partita.sources.reader import format_reader_call
from partita.sources.resolve import resolve_source
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, read_output

CONTENTS = {
    "csv": [
        *("", "k,v\n", "k,v\na,b\n", "k,v\n1,2\n3,4\n", "v,k\nx,y\n", "k;v\na;b\n", "1,2\n", "k,v,w\na,b,c\n"),
        *('k,v\r\n"a,b",c\r\n', "title\nk,v\na,b\nc,d\n", "\ufeffk,v\na,\n", "# comment\nk,v\na,b\n"),
        *("k,v\n01/02/2024,1\n", "k,v\n02/13/2024,1.5\n", "k,v\n13/02/2024,true\n"),
    ],
    "json": [
        *("", '{"k": 1}\n', '[{"k": 2}]', '{"K": 3}\n', '{\n"k":\n4}', '{"k": "a", "v": [1]}\n', "1\n2\n"),
        *('{"k": "01-02-2024"}\n', '{"k": "02-13-2024"}\n', '{"k": {"a": 1}}\n{"k": null}', '{"k": {"b": 1.5}}\n'),
    ],
}


@pytest.mark.parametrize("file_format", CONTENTS)
def test_each_file_reads_as_within_the_listing(tmp_path: Path, file_format: str) -> None:
    generator = random.Random(0)
    connection = duckdb.connect(config={"threads": 1})
    compared_count = 0
    for case_index in range(50):
        directory = tmp_path / str(case_index)
        directory.mkdir()
        contents = generator.choices(generator.sample(CONTENTS[file_format], 2), k=generator.choice([2, 3, 4, 12]))
        for file_index, content in enumerate(contents):
            (directory / f"{file_index:02}").write_bytes(content.encode())
        is_union = generator.choice(["false", "false", "true"])
        try:
            sql = f"FROM read_{file_format}('{directory}/*', union_by_name = {is_union})"
            expected = connection.execute(sql).fetchall()
        except duckdb.Error:
            continue
        source, files = resolve_source(
            connection, f"read_{file_format}", [f"{directory}/*"], {"union_by_name": is_union}
        )
        queries = [f"FROM {format_reader_call(source, [file.path])}" for file in files]
        assert [row for query in queries for row in connection.execute(query).fetchall()] == expected, contents
        compared_count += 1
    assert compared_count >= 25


@pytest.mark.parametrize(
    "query",
    ["SELECT count(DISTINCT a), count(DISTINCT b), count(*) FROM t", "SELECT a FROM t UNION ALL SELECT b FROM t"],
)
def test_ignore_errors_drops_the_same_rows_for_all_readers_of_a_scan(tmp_path: Path, query: str) -> None:
    (tmp_path / "input.csv").write_text("a,b\n1,10\nx,20\n3,y\n4,40\n")
    reader = f"read_csv('{tmp_path}/input.csv', header = true, types = ['INT', 'INT'], ignore_errors = true)"
    script = f"COPY (WITH t AS (FROM {reader}) {query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script)
    assert assert_matches_duckdb(script, tmp_path / "output") > 0


def test_union_by_name_overrides_auto_detect(tmp_path):
    (tmp_path / "a.csv").write_text("id,name\n1,a\n")
    (tmp_path / "b.csv").write_text("name,id\nb,2\n")
    query = f"FROM read_csv('{tmp_path}/*.csv', auto_detect = false, union_by_name = true)"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert sorted(read_output(tmp_path / "output")[1]) == [("1", "a"), ("2", "b")]


@pytest.mark.parametrize("clause", ["", "WHERE k > 0", "ORDER BY k", "QUALIFY row_number() OVER (PARTITION BY k) = 1"])
def test_cast_of_csv_column_applies_to_the_parsed_value(tmp_path, clause):
    """DuckDB's type_pushdown optimizer would cast the file's text in some plans, and return 1.50 and 3."""
    (tmp_path / "input.csv").write_text("k,x,y\n1,1.50,2.50\n")
    query = f"SELECT x::VARCHAR AS x, y::INT AS y FROM read_csv('{tmp_path}/input.csv') {clause}"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("1.5", "2")]
