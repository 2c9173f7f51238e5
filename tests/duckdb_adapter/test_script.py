import os
from pathlib import Path

import duckdb
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from partita.duckdb_adapter.script import parse_script, read_script_file
from partita.model.errors import PlanningError, UsageError
from partita.model.plan import ParquetOptions

COPY = "COPY (SELECT 1 AS a, 2 AS b) TO '/out'"


def test_setup_statements_keep_their_order_names_and_bodies() -> None:
    script = parse_script("""
        -- é; a comment
        SET GLOBAL TimeZone TO 'Europe/Paris';; SET VARIABLE n = 1 + 2; SET TIME ZONE 'UTC';
        /* nested /* ; */ comment */
        CREATE OR REPLACE TEMP MACRO "a;""b"(x) AS x || ';';
        create view if not exists v(p, "q r") as select 1, (select 2 as x);
        COPY (SELECT ';' -- )
        ) TO '/out' (FORMAT parquet) -- no final semicolon""")
    assert [(s.kind, s.name, s.body) for s in script.setup_statements] == [
        ("setting", "TimeZone", "'Europe/Paris'"),
        ("variable", "n", "1 + 2"),
        ("setting", "TimeZone", "'UTC'"),
        ("macro", 'a;"b', "(x) AS x || ';'"),
        ("view", "v", "select 1, (select 2 as x)"),
    ]
    assert script.query == "SELECT ';'"


@pytest.mark.parametrize(
    ("statement", "query", "output_path"),
    [
        ("COPY v TO 'a.PARQUET'", "SELECT * FROM v", "a.PARQUET"),
        ("COPY v (a, b) TO x.parquet", "SELECT a, b FROM v", "x.parquet"),
        ("COPY (FROM v) TO ('a' || '/b/') WITH (FORMAT 'PARQUET')", "FROM v", "a/b"),
        ("COPY ((FROM v) UNION (FROM w)) TO 'it''s é' (format parquet,)", "(FROM v) UNION (FROM w)", "it's é"),
    ],
)
def test_forms_of_copy(statement: str, query: str, output_path: str) -> None:
    script = parse_script(statement)
    assert (script.query, script.output_path) == (query, os.path.abspath(output_path))


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("PER_THREAD_OUTPUT", ParquetOptions()),
        ("CODEC 'ZSTD', COMPRESSION_LEVEL -3", ParquetOptions("zstd", -3)),
        ("ROW_GROUP_SIZE 100 * 1_000", ParquetOptions(row_group_size=100_000)),
        (
            "ROW_GROUP_SIZE_BYTES '1MiB', FILE_SIZE_BYTES '2MB'",
            ParquetOptions(row_group_size_bytes=1 << 20, file_size_bytes=2_000_000),
        ),
        ("FILE_SIZE_BYTES 1000", ParquetOptions(file_size_bytes=1000)),
        ("PARTITION_BY a, WRITE_PARTITION_COLUMNS false", ParquetOptions(partition_by=("a",))),
        (
            """PARTITION_BY ("x y", 'b'), WRITE_PARTITION_COLUMNS""",
            ParquetOptions(partition_by=("x y", "b"), write_partition_columns=True),
        ),
    ],
)
def test_copy_options(options: str, expected: ParquetOptions) -> None:
    assert parse_script(f"{COPY} (FORMAT parquet, {options})").options == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "has no output"),
        ("SELECT 1", "has no output"),
        ("SET a = 1;\nSELEC 1", "LINE 2"),
        (f"{COPY} (FORMAT parquet); {COPY} (FORMAT parquet)", "two COPY statements write"),
        (f"{COPY} (FORMAT parquet); SET a = 1", "after COPY"),
        (f"CREATE SEQUENCE s; {COPY} (FORMAT parquet)", "CREATE SEQUENCE on line 1"),
        (f"INSTALL httpfs; {COPY} (FORMAT parquet)", "INSTALL"),
        (f"CREATE VIEW s.v AS SELECT 1; {COPY} (FORMAT parquet)", "schema name"),
        ("COPY t FROM 'a.parquet'", "COPY FROM"),
        ("COPY (SELECT $1) TO 'a.parquet'", "parameter"),
        ("COPY v TO 'gs://bucket/a.parquet'", "mounted file system"),
        ("COPY v TO '{output}' (FORMAT parquet)", "--var output="),
        ("COPY v TO (concat('a', getvariable('b'))) (FORMAT parquet)", "computed value for the output path"),
        (f"{COPY} (FORMAT avro)", "COPY to avro"),
        (f"{COPY} (FORMAT parquet, APPEND)", "APPEND"),
        (f"{COPY} (FORMAT parquet, KV_METADATA {{a: 'b', c: 'd'}})", "KV_METADATA"),
        (f"{COPY} (FORMAT parquet, COMPRESSION zip)", "compression"),
        (f"{COPY} (FORMAT parquet, COMPRESSION_LEVEL 3)", "only supported for the ZSTD"),
        (f"{COPY} (FORMAT parquet, COMPRESSION zstd, CODEC snappy)", "given twice"),
        (f"{COPY} (FORMAT parquet, ROW_GROUP_SIZE 0)", "ROW_GROUP_SIZE must be greater"),
        (f"{COPY} (FORMAT parquet, PARTITION_BY (a + 1))", "PARTITION_BY with"),
    ],
)
def test_refusals_name_the_cause(text: str, message: str) -> None:
    with pytest.raises(PlanningError, match=message):
        parse_script(text)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.text(alphabet="'\"\\$;-/*{}vw é\n", max_size=8))
def test_variable_stays_text(value: str) -> None:
    text = """COPY (SELECT '<{v}>', E'\\\\{v}', 1 AS "c{v}" /* {v} */ -- {v}\n) TO 'a.parquet'"""
    cursor = duckdb.execute(parse_script(text, {"v": value, "w": "other"}).query)
    assert cursor.description[2][0] == f"c{value}"
    assert cursor.fetchall() == [(f"<{value}>", f"\\{value}", 1)]


def test_variable_outside_quotes_is_a_number() -> None:
    text = "COPY (SELECT 5-{n}, '{other}', {'k': {m}}) TO 'a.parquet'"
    assert duckdb.execute(parse_script(text, {"n": "-1", "m": "2"}).query).fetchall() == [(6, "{other}", {"k": 2})]
    with pytest.raises(UsageError, match="outside quotes"):
        parse_script(text, {"n": "1 OR true", "m": "2"})


def test_variable_cannot_end_a_dollar_quoted_string() -> None:
    text = "COPY (SELECT $$a {v}$$) TO 'a.parquet'"
    assert parse_script(text, {"v": "it's"}).query == "SELECT $$a it's$$"
    with pytest.raises(UsageError, match="dollar-quoted"):
        parse_script(text, {"v": "$$"})


def test_script_with_bom_and_crlf(tmp_path: Path) -> None:
    path = tmp_path / "JOB.SQL"
    path.write_bytes("-- é\r\nCOPY (SELECT 'a\r\nb')\r\nTO '/out' (FORMAT parquet);\r\n".encode("utf-8-sig"))
    assert parse_script(read_script_file(path)).query == "SELECT 'a\r\nb'"


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_script_in_another_encoding_is_refused(tmp_path: Path, encoding: str) -> None:
    path = tmp_path / "job.sql"
    path.write_bytes(f"-- é\n{COPY}".encode(encoding))
    with pytest.raises(UsageError, match=r"line 1 .* not UTF-8"):
        read_script_file(path)


def test_parent_of_a_symbolic_link_in_the_output_path_follows_the_link(tmp_path: Path) -> None:
    (tmp_path / "real" / "child").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "real" / "child")
    script = parse_script(f"COPY (SELECT 1) TO '{tmp_path}/link/../output/' (FORMAT parquet)")
    assert script.output_path == str(tmp_path.resolve() / "real" / "output")
