"""Resolves the files that a script reads, keeps an empty table for each reader, and evaluates variables over files."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext

import duckdb

from partita.binding.definitions import list_column_references
from partita.binding.variable_inputs import check_unchanged, check_variable_input
from partita.binding.variable_readers import FileFilters, create_reader_view, inline_csv_readers
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.field_usage import add_field_usage, check_refused_fields
from partita.duckdb_adapter.reader_calls import ReaderCall
from partita.duckdb_adapter.reader_options import infer_reader_name
from partita.duckdb_adapter.readers import SOURCE_TABLE_PREFIX
from partita.duckdb_adapter.references import find_references
from partita.duckdb_adapter.script import Script, SetupStatement
from partita.duckdb_adapter.session_settings import copy_settings
from partita.duckdb_adapter.variable_settings import ignore_float_bounds
from partita.files.dangling_links import refuse_dangling_links
from partita.formats.registry import get_format
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.functions import PythonFunction
from partita.model.paths import is_object_url
from partita.model.plan import InputFile, Source
from partita.model.table import HIDDEN_COLUMN_PREFIX
from partita.udf.arguments import (
    list_shadowing_macros,
)

SourceResolver = Callable[
    [duckdb.DuckDBPyConnection, str, Sequence[str], Mapping[str, str]], tuple[Source, tuple[InputFile, ...]]
]
"""Has the signature of resolve_source."""
PathHandler = Callable[[SetupStatement, Sequence[str]], bool]
"""Receives the paths that a variable is about to open, and returns whether to evaluate it."""


class SourceTables:
    """Only SQL that Partita generates runs on file_connection."""

    def __init__(self, binder: Binder, resolve: SourceResolver, file_connection: duckdb.DuckDBPyConnection) -> None:
        self._resolve = resolve
        self._binder = binder
        self.file_connection = file_connection
        self._table_names: dict[ReaderCall, str] = {}
        self.sources: list[Source] = []
        self.listings: list[tuple[InputFile, ...]] = []
        self.variable_files: list[InputFile] = []
        self.variable_sources: list[tuple[SetupStatement, Source]] = []
        self.variable_hashes: list[str] = []
        """Of the type and value of each variable that has read or listed files."""
        self._path_function_sources: list[Source] = []
        self._path_function_files: list[InputFile] = []
        self._path_function_paths: list[str] = []
        """Those that the path functions of the next variable open, as they spell them."""

    def record_paths(self, call: ReaderCall) -> Sequence[str]:
        """call is one of PATH_FUNCTION_NAMES. Returns Source.expanded_paths."""
        if not call.paths:
            return ()
        source, listing = self._resolve(self.file_connection, str(call.function_name), call.paths, dict(call.options))
        assert source.expanded_paths is not None
        self.variable_files += listing
        self._path_function_sources.append(source)
        if call.function_name != "glob":
            self._path_function_files += (file for file in listing if file.planned_version)
            self._path_function_paths += source.expanded_paths
        return source.expanded_paths

    def create_table(self, call: ReaderCall) -> str:
        if call not in self._table_names:
            name = f"{SOURCE_TABLE_PREFIX}{len(self.sources)}"
            copy_settings(self._binder.connection, self.file_connection)
            source, listing = create_source_table(self._binder, self._resolve, call, name, self.file_connection)
            self._table_names[call] = name
            self.sources.append(source)
            self.listings.append(listing)
        return self._table_names[call]

    def set_variable(self, statement: SetupStatement, script: Script, query: str, handle_paths: PathHandler) -> None:
        """query is the value with replaced readers and path functions, or empty if it has no FROM item."""
        table_names = find_references([query], self._binder).table_names if query else ()
        indexes = {name: index for index, name in enumerate(self._table_names.values()) if name in table_names}
        paths = [
            *self._path_function_paths,
            *(file.path for index in indexes.values() for file in self.listings[index]),
        ]
        sources = *self._path_function_sources, *(self.sources[index] for index in indexes.values())
        refuse_dangling_links(path for source in sources for path in source.dangling_paths)
        self.variable_sources += ((statement, source) for source in sources)
        self._path_function_sources.clear()
        if not paths:
            _evaluate_variable(self._binder, statement, script.functions, query)
        elif handle_paths(statement, paths):
            self._register_file_systems(paths)
            self._evaluate_over_files(statement, script, query, indexes)
        if sources:
            self.variable_hashes.append(_hash_variable(self._binder, statement.name))
        self._path_function_files.clear()
        self._path_function_paths.clear()

    def _register_file_systems(self, paths: Sequence[str]) -> None:
        """The database of the binder then reads the versions of objects that file_connection reads."""
        from partita.formats.csv.pieces import PieceFileSystem  # Imports fsspec.

        connection = self._binder.connection
        PieceFileSystem.register_once(connection)
        if any(map(is_object_url, paths)):
            from partita.duckdb_adapter.object_file_system import register_object_file_system

            register_object_file_system(connection, register_object_file_system(self.file_connection))

    def _evaluate_over_files(
        self, statement: SetupStatement, script: Script, query: str, indexes: Mapping[str, int]
    ) -> None:
        """indexes has the index of each source that query reads, by the name of its table."""
        filters_by_index = {
            index: FileFilters(self._binder, query, name, self.sources[index], self._list_paths(index))
            for name, index in indexes.items()
        }
        self._check_variable_inputs(query, script, filters_by_index)
        views = {name: (self.sources[index], self._list_paths(index)) for name, index in indexes.items()}
        value = inline_csv_readers(query, self.sources, self.listings)
        _evaluate_variable(self._binder, statement, script.functions, value, views)
        check_unchanged(self._path_function_files, lambda _: False)
        for index, filters in filters_by_index.items():
            check_unchanged(self.listings[index], filters.is_excluded)
            self.variable_files += self.listings[index]

    def _list_paths(self, index: int) -> list[str]:
        return [file.path for file in self.listings[index]]

    def _check_variable_inputs(self, query: str, script: Script, filters_by_index: Mapping[int, FileFilters]) -> None:
        """filters_by_index has the index of each source that query reads."""
        sources = add_field_usage(
            self.sources, SOURCE_TABLE_PREFIX, [query], script, self._binder, has_text_result=True
        )
        for index, filters in filters_by_index.items():
            check_refused_fields(source := sources[index])
            check_column_names(self.file_connection, source, self.listings[index], [query])
            check_variable_input(self.file_connection, source, filters)


def _hash_variable(binder: Binder, name: str) -> str:
    """Qualifies each function, because a macro of the script may have its name."""
    value = f"system.main.getvariable({quote_string(name)})"
    return repr(binder.run_statement(f"SELECT system.main.typeof({value}), system.main.md5({value}::VARCHAR)"))


def _evaluate_variable(
    binder: Binder,
    statement: SetupStatement,
    functions: Sequence[PythonFunction],
    query: str,
    views: Mapping[str, tuple[Source, Sequence[str]]] | None = None,
) -> None:
    """views has the source and the paths that replace each empty table, by its name."""
    is_replaced = query not in ("", f"SELECT {statement.body}")
    sql = f"SET VARIABLE {quote_identifier(statement.name)} = ({query}\n)" if is_replaced else statement.sql
    binder.run_statement("BEGIN")
    try:
        for macro in list_shadowing_macros(binder.connection, functions):
            binder.run_statement(macro)
        for name, (source, paths) in (views or {}).items():
            binder.run_statement(f"DROP TABLE {name}")
            create_reader_view(binder, name, source, paths)
        with ignore_float_bounds(binder.connection) if query else nullcontext():
            binder.run_statement(sql)
    except PlanningError as error:
        if isinstance(error.__cause__, duckdb.OutOfMemoryException):
            raise UnsupportedQueryError(
                f"The query of SET VARIABLE {statement.name}",
                "it exceeds the memory of the client, which does not spill",
                "write the value as a subquery of the main query",
            ) from error
        raise
    binder.run_statement("ROLLBACK")  # It restores the tables, drops the macros and keeps the variable.


def check_column_names(
    connection: duckdb.DuckDBPyConnection, source: Source, listing: Sequence[InputFile], texts: Sequence[str]
) -> None:
    if not (listing and source.is_text):
        return
    names = {name for text in texts for name in list_column_references(text)}
    paths = (file.path for file in listing)
    get_format(source.format).check_column_names(connection, source, paths, names)


def create_source_table(
    binder: Binder, resolve: SourceResolver, call: ReaderCall, name: str, file_connection: duckdb.DuckDBPyConnection
) -> tuple[Source, tuple[InputFile, ...]]:
    function_name = call.function_name or infer_reader_name(call.paths[0])
    if function_name is None:
        raise PlanningError(
            f"{call.paths[0]} is neither a view nor the path of a Parquet, CSV or JSON file. "
            "For a directory, add /*.parquet; for another extension, call the reader, such as read_csv."
        )
    source, listing = resolve(file_connection, function_name, call.paths, dict(call.options))
    if any(column.name.lower().startswith(HIDDEN_COLUMN_PREFIX) for column in source.columns):
        raise PlanningError(
            f"{source.description} has a column named like one of Partita's own, __partita_*: rename it"
        )
    columns = ", ".join(f"{quote_identifier(column.name)} {column.type}" for column in source.columns)
    binder.run_statement(f"CREATE OR REPLACE TABLE {name} ({columns})")
    return source, listing


def refuse_reading_variable() -> UnsupportedQueryError:
    return UnsupportedQueryError(
        "SET VARIABLE from a view or a macro that reads files",
        "the job has not run when the variable is set",
        "write the value as a subquery of the main query",
    )
