"""The steps of schema resolution that all formats share: binding a reader, and pinning its generated columns."""

import os
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

import duckdb

from partita.duckdb_adapter.error_texts import is_storage_fault
from partita.duckdb_adapter.reader_options import FILE_OPTIONS, evaluate_option, quote_bare_word
from partita.duckdb_adapter.reader_sql import (
    format_function_call,
    format_path_list,
    format_type_struct,
)
from partita.duckdb_adapter.type_members import (
    format_without_unnamed_fields,
)
from partita.formats.hive import find_changed_value, parse_partitions, select_representative_paths
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import UnsupportedQueryError
from partita.model.identifiers import fold_case
from partita.model.paths import is_absolute_path
from partita.model.plan import Column, RefusedField

_MAX_LEADING_BAD_FILE_COUNT = 32


@dataclass(frozen=True)
class ResolvedSchema:
    columns: tuple[Column, ...]
    options: dict[str, str]
    """Under these, any subset of the files has those columns."""
    generated_column_names: tuple[str, ...]
    column_expressions: dict[str, str]
    refused_fields: tuple[RefusedField, ...] = ()
    stored_key_names: tuple[str, ...] = ()

    @property
    def file_columns(self) -> list[Column]:
        return [column for column in self.columns if column.name not in self.generated_column_names]

    def add_options(self, options: Mapping[str, str]) -> "ResolvedSchema":
        return replace(self, options={**self.options, **options})


def bind_schema(
    connection: duckdb.DuckDBPyConnection,
    format_name: str,
    paths: Sequence[str],
    schema_paths: Sequence[str],
    options: Mapping[str, str],
) -> ResolvedSchema:
    """Returns the columns of a call over paths, of which schema_paths decide the stored ones.

    The returned options pin only the hive, filename and file_row_number columns.
    """
    representative_paths = select_representative_paths(paths)
    bound_paths = [*schema_paths, *representative_paths] if len(paths) > len(schema_paths) else paths
    columns = bind_columns(connection, format_name, bound_paths, options)
    hive_columns = _find_hive_columns(connection, options, representative_paths, columns)
    filename_column = _find_filename_column(connection, options)
    has_row_number = evaluate_option(connection, options, "file_row_number", "BOOLEAN")
    generated_names = [column.name for column in hive_columns.values()]
    generated_names += [name for name in (filename_column, has_row_number and "file_row_number") if name]

    pinned_options = {name: value for name, value in options.items() if name not in ("filename", "hive_types")}
    pinned_options["hive_partitioning"] = "true" if hive_columns else "false"
    stored_names = set[str]()
    if hive_columns:
        file_options = select_file_options(format_name, options, "union_by_name")
        stored_columns = bind_columns(connection, format_name, schema_paths, file_options)
        stored_names = {fold_case(column.name) for column in stored_columns}
        key_columns = (Column(key, column.type) for key, column in hive_columns.items())
        pinned_options |= {"hive_types": format_type_struct(key_columns), "hive_types_autocast": "false"}
    if filename_column:
        pinned_options["filename"] = quote_string(filename_column)
    expressions = _build_filename_expressions(filename_column, paths)
    key_names = tuple(column.name for column in hive_columns.values() if fold_case(column.name) in stored_names)
    detected_columns = hive_columns
    if "hive_types" in options:  # Without autocast, each key that the option omits is a VARCHAR.
        stated_columns = bind_columns(connection, format_name, bound_paths, {**options, "hive_types_autocast": "false"})
        detected_columns = {key: column for key, column in hive_columns.items() if column not in stated_columns}
    refused_fields = _refuse_changed_keys(detected_columns, representative_paths)
    return ResolvedSchema(columns, pinned_options, tuple(generated_names), expressions, refused_fields, key_names)


def _refuse_changed_keys(hive_columns: Mapping[str, Column], paths: Sequence[str]) -> tuple[RefusedField, ...]:
    return tuple(
        RefusedField(
            (fold_case(key),),
            f'the hive key "{key}" has the value {value!r}, which its detected type {column.type} would change. '
            f"Pass hive_types = {{{quote_string(key)}: 'VARCHAR'}}.",
        )
        for key, column in hive_columns.items()
        if (value := find_changed_value(key, column.type, paths))
    )


def bind_columns(
    connection: duckdb.DuckDBPyConnection, format_name: str, paths: Sequence[str], options: Mapping[str, str]
) -> tuple[Column, ...]:
    return bind_call(connection, format_function_call(format_name, format_path_list(paths), options))


def bind_call(connection: duckdb.DuckDBPyConnection, call: str) -> tuple[Column, ...]:
    result = connection.execute(f"FROM {call} LIMIT 0")
    types = {name: format_without_unnamed_fields(sql_type) for name, sql_type, *_ in result.description}
    result.fetchall()
    return tuple(Column(name, type_name) for name, type_name in types.items())


def select_file_options(format_name: str, options: Mapping[str, str], *kept_names: str) -> dict[str, str]:
    """Returns the options under which a call has only the stored columns, and those in kept_names."""
    names = FILE_OPTIONS[format_name].union(kept_names)
    file_options = {name: value for name, value in options.items() if name in names}
    return file_options | {"hive_partitioning": "false"}


def is_union_call(connection: duckdb.DuckDBPyConnection, options: Mapping[str, str]) -> bool:
    return bool(evaluate_option(connection, options, "union_by_name", "BOOLEAN"))


def resolve_readable_files(
    resolve: Callable[[Sequence[str]], ResolvedSchema], paths: Sequence[str], schema_file_count: int
) -> ResolvedSchema:
    """Calls resolve without those of the first schema_file_count files that DuckDB cannot open.

    They are left to the snapshot, which reports all bad files or skips them. If no file is readable, which suggests a
    wrong option, the error is raised.
    """
    try:
        return resolve(paths)
    except duckdb.Error as error:
        if is_storage_fault(error) or not (bad_paths := _find_unreadable_paths(resolve, paths, schema_file_count)):
            raise
    return resolve([path for path in paths if path not in bad_paths])


def _find_unreadable_paths(
    resolve: Callable[[Sequence[str]], object], paths: Sequence[str], schema_file_count: int
) -> set[str]:
    bad_paths: set[str] = set()
    readable_count = 0
    for path in paths:
        if readable_count == schema_file_count or (
            len(bad_paths) == _MAX_LEADING_BAD_FILE_COUNT and not readable_count
        ):
            break
        try:
            resolve([path])
            readable_count += 1
        except duckdb.Error as error:
            if is_storage_fault(error):
                raise
            bad_paths.add(path)
    return bad_paths if readable_count else set()


def _find_hive_columns(
    connection: duckdb.DuckDBPyConnection, options: Mapping[str, str], paths: Sequence[str], columns: Sequence[Column]
) -> dict[str, Column]:
    """Returns the column of each key. A stored column that a key overrides may spell its name in another case."""
    keys = parse_partitions(paths[0]).keys()
    is_enabled = evaluate_option(connection, options, "hive_partitioning", "BOOLEAN")
    if is_enabled is None:
        is_enabled = "hive_types" in options or all(parse_partitions(path).keys() == keys for path in paths)
    if not is_enabled or not keys:
        return {}
    if parse_partitions(os.getcwd() + "/") and not all(map(is_absolute_path, paths)):
        raise UnsupportedQueryError(
            "A relative path to hive partitions from inside a key=value directory",
            "tasks read absolute paths, which have more keys",
            "write the absolute path",
        )
    columns_by_name = {fold_case(column.name): column for column in columns}
    return {key: columns_by_name[fold_case(key)] for key in keys}


def _find_filename_column(connection: duckdb.DuckDBPyConnection, options: Mapping[str, str]) -> str | None:
    if "filename" not in options:
        return None
    value = connection.execute(f"SELECT {quote_bare_word(options['filename'])}").fetchall()[0][0]
    if isinstance(value, str):
        return value
    return "filename" if value else None


def _build_filename_expressions(column_name: str | None, paths: Sequence[str]) -> dict[str, str]:
    """Tasks read absolute paths, and DuckDB's filename column keeps a relative path relative."""
    if column_name is None or all(map(is_absolute_path, paths)):
        return {}
    if any(map(is_absolute_path, paths)):
        raise UnsupportedQueryError(
            "The filename option with both relative and absolute paths",
            "tasks read absolute paths",
            "write all paths in the same way",
        )
    return {column_name: f"substr({quote_identifier(column_name)}, {len(os.path.join(os.getcwd(), '')) + 1})"}
