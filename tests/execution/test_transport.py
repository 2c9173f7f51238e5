"""Every DuckDB type crosses an exchange unchanged, alone and inside every kind of container."""

from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.arrow_transport import TRANSPORT_SETTINGS
from partita.execution.arrow.cursor import Cursor
from partita.ir.quoting import quote_identifier
from partita.model.errors import PermanentTaskError
from partita.model.plan import Column
from tests.support.tasks import build_plan, create_context, run_consumer, run_producer

_connection = duckdb.connect(config={"threads": 1})
_transport_connection = duckdb.connect(config={"threads": 1} | TRANSPORT_SETTINGS)
TYPE_NAMES = _connection.sql("FROM test_all_types()").columns
SPECIAL_VALUES = {
    "large_interval": "[to_microseconds(9223372036854775807), to_microseconds(-9223372036854775807), "
    "to_months(-2147483648) + to_days(2147483647), INTERVAL '-1 month 40 days -25:59:01.000001', NULL]",
    "special_double": "['-0.0'::DOUBLE, 'nan', '-nan', 'inf', 5e-324]",
    "infinite_timestamp": "['infinity'::TIMESTAMP, '-infinity']",
    "infinite_date": "['infinity'::DATE, '-infinity']",
    "union_with_null_member": '[union_value(a := NULL::INTEGER)::UNION(a INTEGER, "b\'" INTERVAL), '
    'union_value("b\'" := INTERVAL 400 YEARS), union_value("b\'" := NULL::INTERVAL), NULL]',
    "json": """['{"a":  1}'::JSON, 'null', NULL]""",
    "null": "[NULL]",
    "end_of_day": "['24:00:00'::TIME]",
    "geometry_with_crs": "['POINT(1 2)'::GEOMETRY('OGC:CRS84')]",
    "tuple_of_nulls": "[(NULL::INTEGER, NULL::INTERVAL), NULL]",
    "enum_order": "['b'::ENUM('b', 'a', ''), 'a', '']",
}
SOURCES = {name: f"SELECT {quote_identifier(name)} AS v FROM test_all_types()" for name in TYPE_NAMES} | {
    name: f"SELECT unnest({values}) AS v" for name, values in SPECIAL_VALUES.items()
}
CONTAINERS = (
    "v",
    "[v, NULL]",
    "array_value(v, v)",
    "{'a b': v, 'i': INTERVAL 400 YEARS}",
    "(1, v)",
    "MAP {INTERVAL 400 YEARS: v}",
    "union_value(m := v)",
    "[[{'s': [(v, 1)]}], NULL]",
)


def shuffle(tmp_path: Path, producer_sql: str, columns: list[Column], consumer_sql: str) -> list[str]:
    plan = build_plan(producer_sql, columns, "0", consumer_sql, [Column("text", "VARCHAR")])
    context = create_context(tmp_path)
    (file,) = run_consumer(plan, [run_producer(plan, context)], context).output_files
    return pq.read_table(context.job_directory / file.path)["text"].to_pylist()


@pytest.mark.parametrize("name", SOURCES)
def test_values_and_types_are_unchanged(tmp_path: Path, name: str) -> None:
    containers = CONTAINERS[:2] if name in ("medium_enum", "large_enum") else CONTAINERS
    sql = f"SELECT {', '.join(f'{value} AS c{i}' for i, value in enumerate(containers))} FROM ({SOURCES[name]})"
    relation = _connection.sql(sql)
    columns = [Column(column, str(type)) for column, type in zip(relation.columns, relation.types, strict=True)]
    descriptions = [f"typeof({c.name}), {c.name} IS NULL, CAST({c.name} AS VARCHAR)" for c in columns]
    if name.startswith("union"):
        descriptions.append("union_tag(c0)")
    consumer_sql = f"SELECT concat_ws('|', {', '.join(descriptions)}) FROM rows"
    expected = [text for (text,) in _connection.sql(f"WITH rows AS ({sql}) {consumer_sql}").fetchall()]
    assert shuffle(tmp_path, sql, columns, consumer_sql) == expected


@pytest.mark.parametrize("name", [name for name in SOURCES if name not in ("medium_enum", "large_enum")])
def test_values_are_unchanged_if_a_batch_ends_inside_a_vector(name: str) -> None:
    containers = (*CONTAINERS[:3], "{'a': v}", "array_value({'a': v})", "{'a': array_value(array_value(v, v))}")
    rows = f"SELECT list(v)[1 + (hash(i) % count(*))::INTEGER] AS v FROM ({SOURCES[name]}), range(50) t(i) GROUP BY i"
    cursor = Cursor(_transport_connection.cursor(), [])
    select_list = ", ".join(f"{value} AS c{index}" for index, value in enumerate(containers))
    cursor.connection.execute(f"CREATE TEMP TABLE source AS {rows}")
    relation = cursor.connection.sql(sql := f"SELECT {select_list} FROM source")
    columns = tuple(map(Column, relation.columns, map(str, relation.types)))
    batches = list(cursor.read_batches(cursor.get_transport(columns).build_encode_query(sql), 7))
    cursor.define_stream_view("result", columns, lambda: [part for b in batches for part in (b[:3], b[3:])])
    actual, expected = (
        cursor.connection.sql(f"SELECT t::VARCHAR FROM ({q}) t").fetchall() for q in ("FROM result", sql)
    )
    assert len(batches) == 8 and actual == expected


def test_column_names_stay_text(tmp_path: Path) -> None:
    columns = [Column('a"; --', "INTERVAL[]"), Column("element", "INTEGER"), Column("typed", "INTEGER")]
    assert shuffle(
        tmp_path, "SELECT [INTERVAL 1 DAY], 2, 3", columns, "SELECT concat(#1::VARCHAR, #2, #3) FROM rows"
    ) == ["[1 day]23"]


def test_type_without_lossless_encoding_is_an_error(tmp_path: Path) -> None:
    with pytest.raises(PermanentTaskError, match="VARIANT"):
        shuffle(tmp_path, "SELECT [1::VARIANT]", [Column("v", "VARIANT[]")], "SELECT 'x' FROM rows")
