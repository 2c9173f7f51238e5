"""Writes calls of DuckDB's file readers."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from partita.ir.quoting import quote_identifier, quote_string, quote_string_list
from partita.model.plan import Column, Source

CSV_NAME_OPTIONS = frozenset({"names", "column_names"})
CSV_TYPE_OPTIONS = ("types", "dtypes", "column_types")
FILENAME_COLUMN = "__partita_filename"
SCHEMA_PATH_PREFIX = "/./././."
"""Gives a file a second spelling, by which a filter tells a schema file from the same file as an input."""


def format_reader_call(source: Source, paths: Sequence[str], file_number_column: str | None = None) -> str:
    """Returns a FROM item with the source's columns, to which source.column_expressions still have to be applied.

    For Parquet it is the bare table function, so its virtual columns are available. For CSV and JSON,
    file_number_column adds the number of each row's file in paths, counted from 1.
    """
    options = get_reader_options(source)
    # DuckDB accepts more names than a file has columns only in a list of several files.
    schema_paths = paths if len(paths) == 1 and list_union_name_options(source) else source.schema_paths
    if not schema_paths and file_number_column is None:
        return format_function_call(source.format, format_path_list(paths), options)
    # No option pins all that DuckDB detects in CSV and JSON files. So the files that it would sample come first, and
    # a filter on the file name removes them before the scan starts.
    path_list = format_path_list([*(SCHEMA_PATH_PREFIX + path for path in schema_paths), *paths])
    options = {"filename": quote_string(FILENAME_COLUMN), **options}
    filename = quote_identifier(options["filename"][1:-1].replace("''", "'"))
    columns = [quote_identifier(column.name) for column in source.columns]
    if file_number_column is not None:
        columns.append(f"list_position({quote_string_list(paths)}, {filename}) AS {file_number_column}")
    return (
        f"(SELECT {', '.join(columns)} FROM {format_function_call(source.format, path_list, options)} "
        f"WHERE NOT starts_with({filename}, {quote_string(SCHEMA_PATH_PREFIX)}))"
    )


def use_serial_reader(source: Source) -> Source:
    return replace(source, options=source.options | {"parallel": "false"})


def get_reader_options(source: Source) -> dict[str, str]:
    """The schema option of a union includes the stated types, which DuckDB refuses for a file without their columns."""
    omitted_names = CSV_TYPE_OPTIONS if "schema" in source.options else ()
    return {name: value for name, value in source.options.items() if name not in omitted_names}


def list_union_name_options(source: Source) -> set[str]:
    """Returns the options that rename the columns of each file of a CSV union."""
    return source.options.keys() & CSV_NAME_OPTIONS if "schema" in source.options else set()


def format_function_call(file_format: str, path_list: str, options: Mapping[str, str]) -> str:
    arguments = [path_list, *(f"{quote_identifier(name)} := {value}" for name, value in options.items())]
    return f"read_{file_format}({', '.join(arguments)})"


def format_path_list(paths: Iterable[str]) -> str:
    """Returns a list argument whose paths DuckDB neither expands as globs nor checks with stat."""
    return "[" + ", ".join(f"{{'filename': {quote_string(path)}}}" for path in paths) + "]"


def format_type_struct(columns: Iterable[Column]) -> str:
    return "{" + ", ".join(f"{quote_string(column.name)}: {quote_string(column.type)}" for column in columns) + "}"


def format_schema_map(columns: Iterable[Column]) -> str:
    """Returns the schema option, which matches columns by name and reads a missing column as NULL."""
    entries = (
        f"{quote_string(column.name)}: "
        f"{{'name': {quote_string(column.name)}, 'type': {quote_string(column.type)}, 'default_value': NULL}}"
        for column in columns
    )
    return "MAP {" + ", ".join(entries) + "}"
