"""Writes Parquet files with DuckDB, PyArrow, Polars and arrow-rs, in their versions, encodings and legacy forms."""

import random
import re
from pathlib import Path

import arro3.io
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.parquet import thrift
from partita.ir.quoting import quote_string

# Field ids of parquet.thrift.
_SCHEMA, _KEY_VALUE_METADATA, _COLUMN_ORDERS = 2, 5, 7
_CONVERTED_TYPE, _LOGICAL_TYPE = 6, 10
_CODECS = ("snappy", "zstd", "gzip", "brotli", "lz4")
_TEXTS = ["a", "é", None, "a long string, not stored inline"]
ARROW_SAMPLES = (
    *(pa.array(_TEXTS, arrow_type) for arrow_type in (pa.large_string(), pa.string_view(), pa.large_binary())),
    pa.array(_TEXTS).dictionary_encode(),
    pa.array([b"caf\xe9", b"a", None]).view(pa.string()),
    pa.array([b"ab\0", None], pa.binary(3)),
    pa.array([1.5, float("nan"), -0.0, None]).cast(pa.float16()),
    pa.nulls(1),
    pa.array([[], None, [None]]),
    *(
        pa.array([0, -1, 1_767_225_601, None], pa.timestamp(unit, zone))
        for unit in ("s", "ms", "us", "ns")
        for zone in (None, "Asia/Tokyo")
    ),
    *(pa.array([0, 1001, None], arrow_type) for arrow_type in (pa.time32("ms"), pa.time64("ns"), pa.duration("ms"))),
    pa.array([0, 86_400_000, None], pa.date64()),
    *(
        pa.array([1, -7, None], arrow_type)
        for arrow_type in (pa.decimal32(5, 2), pa.decimal256(20, 2), pa.decimal256(50, 3))
    ),
    *(
        pa.array([[1, None], [2, 3]], arrow_type)
        for arrow_type in (pa.large_list(pa.int8()), pa.list_(pa.float32(), 2), pa.list_view(pa.int32()))
    ),
    pa.array([[("a", 1), ("a", 2)], [], None], pa.map_(pa.string(), pa.int32())),
    *(pa.array([dict.fromkeys(names, 1), None]) for names in (["a\0b"], ["a", "A"], [""], ["key", "value"])),
    pa.array(['{"a": 1}', "[1,  2]", None], pa.json_()),
    pa.array([bytes(range(16)), None], pa.uuid()),
    pa.array([0, 2, None], pa.int8()).cast(pa.bool8()),
)
"""Values that other programs store and DuckDB's writer does not."""


def write_parquet(connection: duckdb.DuckDBPyConnection, rows: str | pa.Table, path: Path, seed: float) -> str:
    """rows is a table or a query. Returns the writer's name. Raises duckdb.Error if that writer rejects the rows."""
    generator = random.Random(seed)
    writer = generator.choice(["PyArrow"] * 3 + ["Polars", "arrow-rs"] + ["DuckDB"] * 3 * isinstance(rows, str))
    if writer == "DuckDB":
        options = f"PARQUET_VERSION {generator.choice(['V1', 'V2'])}, COMPRESSION {generator.choice(_CODECS)}"
        options += generator.choice(["", ", DICTIONARY_SIZE_LIMIT 0"])
        connection.execute(f"COPY ({rows}) TO {quote_string(str(path))} ({options})")
        return writer
    table = connection.sql(rows).to_arrow_table() if isinstance(rows, str) else rows
    write_table = {"PyArrow": _write_with_pyarrow, "Polars": _write_with_polars, "arrow-rs": _write_with_arrow_rs}
    try:
        write_table[writer](table, path, generator)
    except KeyboardInterrupt:
        raise
    except BaseException as error:  # A Rust panic is no Exception.
        raise duckdb.InvalidInputException(f"{writer} cannot write {table.schema}") from error
    return writer


def remove_annotations(path: Path, generator: random.Random) -> None:
    """Removes footer fields that older writers omit."""
    content = path.read_bytes()
    footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    footer = thrift.decode_struct(content[footer_offset:-8])
    elements = thrift.decode_struct_list(footer[_SCHEMA])
    for field_id in generator.choice([[], [_CONVERTED_TYPE], [_LOGICAL_TYPE, _CONVERTED_TYPE], *[[_LOGICAL_TYPE]] * 4]):
        for element in elements:
            element.pop(field_id, None)
    footer[_SCHEMA] = thrift.encode_struct_list(elements)
    for field_id in generator.choice([[_KEY_VALUE_METADATA], [_KEY_VALUE_METADATA, _COLUMN_ORDERS]]):
        footer.pop(field_id, None)
    encoded = thrift.encode_struct(footer)
    path.write_bytes(content[:footer_offset] + encoded + len(encoded).to_bytes(4, "little") + b"PAR1")


def _write_with_pyarrow(table: pa.Table, path: Path, generator: random.Random) -> None:
    def choose_encoding(arrow_type: pa.DataType) -> str:
        if pa.types.is_integer(arrow_type):
            return generator.choice(["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"])
        if arrow_type in (pa.string(), pa.binary()):
            return generator.choice(["DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"])
        return "BYTE_STREAM_SPLIT" if pa.types.is_floating(arrow_type) else "PLAIN"

    choices = {
        "version": ["1.0", "2.4", "2.6", "2.6"],
        "data_page_version": ["1.0", "2.0"],
        "compression": [*_CODECS, "none"],
        "row_group_size": [None, None, 7],
        "max_rows_per_page": [None, 3],
        "use_deprecated_int96_timestamps": [False, False, False, True],
    }
    flags = ("use_dictionary", "store_schema", "use_compliant_nested_type", "store_decimal_as_integer")
    flags += ("write_statistics", "write_page_index", "write_page_checksum")
    options = {
        name: generator.choice(values) for name, values in (choices | dict.fromkeys(flags, (False, True))).items()
    }
    if not options["use_dictionary"] and generator.random() < 0.6:
        options["column_encoding"] = {field.name: choose_encoding(field.type) for field in table.schema}
    pq.write_table(table, path, **options)


def _write_with_polars(table: pa.Table, path: Path, generator: random.Random) -> None:
    import polars  # Importing it replaces the SIGINT handler, which the collection of other tests must not do.

    if re.search("decimal256|union|list_view", str(table.schema.types)):
        raise NotImplementedError("Polars would panic and print a message")
    polars.DataFrame(table).write_parquet(
        path, compression=generator.choice(_CODECS), row_group_size=generator.choice([None, 7])
    )


def _write_with_arrow_rs(table: pa.Table, path: Path, generator: random.Random) -> None:
    version = generator.choice(["parquet_1_0", "parquet_2_0"])
    arro3.io.write_parquet(table, path, writer_version=version, dictionary_enabled=generator.random() < 0.5)
