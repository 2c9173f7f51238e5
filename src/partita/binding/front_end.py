"""Runs a script's setup statements and binds its query, with an empty table in place of each file reader."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial

import duckdb
import msgspec

from partita.binding.definitions import Dependencies, list_defined_names, list_names
from partita.binding.path_origins import PathOrigins
from partita.binding.script_database import (
    MissingPathsError,
    ScriptFiles,
    borrow_script_database,
    open_script_database,
)
from partita.binding.script_names import ScriptNames, build_replacer
from partita.binding.script_tables import ScriptTables
from partita.binding.setting_reads import check_setting_reads
from partita.binding.source_tables import (
    PathHandler,
    SourceResolver,
    SourceTables,
    check_column_names,
    create_source_table,
)
from partita.binding.table_variables import TableVariables, check_constant_use
from partita.binding.variable_checks import (
    check_client_functions,
    check_client_variable,
    check_variable_scans,
    may_read_files,
)
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_query import BoundQuery, name_statement, read_clock
from partita.duckdb_adapter.csv_cast_bounds import CastBounds, find_cast_bounds
from partita.duckdb_adapter.csv_casts import find_reader_casts
from partita.duckdb_adapter.csv_read_columns import find_read_columns
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.field_usage import add_field_usage, check_refused_fields, merge_field_usage
from partita.duckdb_adapter.function_registry import list_function_names
from partita.duckdb_adapter.json_usage import find_json_origins
from partita.duckdb_adapter.large_integers import find_large_integer_columns
from partita.duckdb_adapter.plan_scans import find_plan_scans
from partita.duckdb_adapter.reader_calls import ReaderCall
from partita.duckdb_adapter.reader_options import PATH_FUNCTION_NAMES
from partita.duckdb_adapter.readers import SOURCE_TABLE_PREFIX
from partita.duckdb_adapter.references import References, list_nested_references
from partita.duckdb_adapter.script import Script, SetupStatement, format_redefinition
from partita.duckdb_adapter.session_settings import capture_settings, copy_settings, is_semantic_setting
from partita.duckdb_adapter.tokens import tokenize
from partita.duckdb_adapter.utc_offsets import check_time_columns
from partita.duckdb_adapter.variable_casts import predict_reader_casts
from partita.duckdb_adapter.variable_guards import build_variable_guard
from partita.duckdb_adapter.virtual_columns import VIRTUAL_COLUMNS, refuse_virtual_column
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case
from partita.model.plan import FieldUsage, InputFile, ParquetOptions, Source
from partita.udf.arguments import (
    check_bind_time_arguments,
)
from partita.udf.registration import apply_time_zone, register_functions

_CLOCK_NAMES = list_function_names("clock") | {
    "ago",
    "current_time",
    "current_timestamp",
    "localtime",
    "localtimestamp",
}
_UNREPEATABLE_NAMES = _CLOCK_NAMES | list_function_names("random", "unrepeatable") | {"sample", "tablesample"}
_QUERY_KINDS = ("table", "insert")
_VIRTUAL_COLUMN_ERROR = re.compile(f'(?:Referenced column|column named) "({"|".join(VIRTUAL_COLUMNS)})"')


@dataclass(frozen=True)
class BoundScript:
    queries: tuple[BoundQuery, ...]
    """One for each output."""
    table_queries: tuple[BoundQuery, ...]
    """Those of CREATE TABLE, INSERT and the variables that are set from tables, in the order of the script."""
    sources: tuple[Source, ...]
    """Source i is the table SOURCE_TABLE_PREFIX + i in their plans."""
    listings: tuple[tuple[InputFile, ...], ...]
    setting_statements: tuple[str, ...]
    ignored_settings: tuple[str, ...]
    pins_clock: bool
    """Binding the same script again could give other constants."""
    variable_files: tuple[InputFile, ...]
    variable_sources: tuple[tuple[SetupStatement, Source], ...]
    """What the client has read or listed, each with its SET VARIABLE."""
    variable_hashes: tuple[str, ...]
    """Of the values of those variables."""


def bind_script(script: Script, connection: duckdb.DuckDBPyConnection, resolve: SourceResolver) -> BoundScript:
    """Binds in a database that opens only files that resolve has listed for variables.

    connection serves resolve, and gets the functions and settings.
    """
    Binder(connection).create_private_catalog()
    files = ScriptFiles(resolve)
    while True:
        try:
            with open_script_database(script, files.allowed_paths) as script_connection:
                binder = _ScriptBinder(script, Binder(script_connection), files.resolve_source, connection)
                bound = binder.bind_statements(files.check_paths)
                copy_settings(script_connection, connection)
            register_functions(connection, script.functions, is_planning=True)
            return bound
        except MissingPathsError as error:
            is_first_restart = not files.allowed_paths
            files.allow_paths(error)
            if is_first_restart and error.statement in (variables := _list_reading_variables(script))[:-1]:
                with open_script_database(script, None) as script_connection:
                    binder = _ScriptBinder(script, Binder(script_connection), files.resolve_source, connection)
                    files.allowed_paths.update(binder.discover_paths(variables[-1]))


class _ScriptBinder:
    """Binds each query with the definitions and tables that the statements before it have left."""

    def __init__(
        self, script: Script, binder: Binder, resolve: SourceResolver, file_connection: duckdb.DuckDBPyConnection
    ) -> None:
        binder.create_private_catalog()
        self._dependencies = Dependencies(binder)
        self._script = _remove_unused_views(script, self._dependencies)
        self._binder = binder
        self._sources = SourceTables(binder, resolve, file_connection)
        self._path_origins = PathOrigins(binder, self._dependencies)
        self._names = ScriptNames(binder, self._dependencies, self._create_table)
        self._tables = ScriptTables(binder, lambda query: self._names.replacer.replace_readers(query))
        self._variables = TableVariables(binder)
        self._has_file_variable = False
        self._table_queries: list[BoundQuery] = []
        self._queries: list[BoundQuery] = []
        self._usages: dict[int, FieldUsage] = {}
        self._has_table_queries = bool(list_defined_names(script.setup_statements, "table"))
        self._script_names = _list_script_names(self._script)

    def bind_statements(self, handle_paths: PathHandler) -> BoundScript:
        script, statements = self._script, self._script.setup_statements
        for index, statement in enumerate(statements):
            # Outputs are bound as late as possible, since those that are bound together share the clock.
            queries = [output.query for output in self._list_pending_outputs(index)]
            definitions = [*self._names.definitions, statement]
            if statement.kind != "view" or statement in self._dependencies.list_used_definitions(queries, definitions):
                self._bind_outputs(index)
            with _name_statement(statement.label if statement.kind in _QUERY_KINDS else ""):
                self._run_statement(statement, handle_paths)
        self._bind_outputs(len(statements))
        sources = tuple(
            msgspec.structs.replace(source, field_usage=self._usages[index])
            for index, source in enumerate(self._sources.sources)
        )
        for source, listing in zip(sources, self._sources.listings, strict=True):
            check_time_columns(source, self._binder)
            texts = _list_script_texts(script)
            check_column_names(self._sources.file_connection, source, listing, texts)
        settings = [statement.name for statement in statements if statement.kind == "setting"]
        return BoundScript(
            tuple(self._queries),
            tuple(self._table_queries),
            sources,
            tuple(self._sources.listings),
            capture_settings(self._binder, filter(is_semantic_setting, settings)),
            tuple(name for name in settings if not is_semantic_setting(name)),
            self._has_file_variable or bool(self._script_names & _UNREPEATABLE_NAMES),
            tuple(self._sources.variable_files),
            tuple(self._sources.variable_sources),
            tuple(self._sources.variable_hashes),
        )

    def discover_paths(self, last_variable: SetupStatement) -> set[str]:
        """Returns the paths that the variables open, so that bind_statements need not restart for each of them.

        Evaluates only those over files that a statement may read. An omission costs a restart, and an error recurs
        in bind_statements.
        """
        statements = self._script.setup_statements
        statements = statements[: len(statements) - statements[::-1].index(last_variable)]
        discovered_paths: set[str] = set()

        def record_paths(statement: SetupStatement, paths: Sequence[str]) -> bool:
            discovered_paths.update(paths)
            references = map(self._dependencies.find_references, statements)
            return statement is not statements[-1] and any(r.may_read_variable(statement.name) for r in references)

        with suppress(PlanningError):
            for statement in statements:
                self._run_statement(statement, record_paths)
        return discovered_paths

    def _run_statement(self, statement: SetupStatement, handle_paths: PathHandler) -> None:
        match statement.kind:
            case "variable":
                self._set_variable(statement, handle_paths)
            case "table":
                self._tables.create_table(statement, partial(self._bind_table_query, statement))
                self._names.add_table(statement)
            case "insert":
                self._tables.insert_rows(statement, partial(self._bind_table_query, statement))
            case "drop":
                self._tables.drop_entry(statement)
                self._names.remove_dropped(statement)
            case "view" | "macro":
                self._names.create_definition(statement)
            case "setting" if is_semantic_setting(statement.name):
                if self._queries or self._table_queries:
                    raise UnsupportedQueryError(
                        f"SET {statement.name} after a statement with a query",
                        "all tasks of a job have the same settings",
                        "move it to the start of the script",
                    )
                self._binder.run_statement(statement.sql)
                if statement.name.lower() == "timezone":
                    apply_time_zone(self._binder.connection, self._script.functions)

    def _set_variable(self, statement: SetupStatement, handle_paths: PathHandler) -> None:
        """The client evaluates the value, unless it reads a table, a view over files or a variable of the job."""
        references = self._dependencies.list_references([statement], self._names.definitions)
        query, sql = "", statement.sql
        if references[0].has_from:
            # DuckDB reads these files itself, but resolve must check them and record a read of the job's output.
            path_names = PATH_FUNCTION_NAMES - list_defined_names(self._names.definitions, "macro")
            replacer = replace(self._names.replacer, record_paths=self._record_paths, path_function_names=path_names)
            query = replacer.replace_readers(f"SELECT {statement.body}")
            sql = f"SET VARIABLE {quote_identifier(statement.name)} = ({query}\n)"
        self._variables.check_resolved(sql, references)
        may_scan = self._has_table_queries or any(item.has_from for item in references)
        if may_scan and self._needs_job(statement, sql, references[1:]):
            self._set_table_variable(statement)
            return
        macro_names = list_defined_names(self._names.definitions, "macro")
        check_client_variable(statement, references, self._names.replacer.view_names, macro_names)
        nested_references = list_nested_references(references, self._binder)
        check_client_functions(statement, [*references, *nested_references], self._script.functions)
        self._check_setting_reads([query or f"SELECT {statement.body}"])
        self._has_file_variable |= bool(query)
        self._path_origins.add_variable(statement.name, references)
        self._sources.set_variable(statement, self._script, query, handle_paths)
        self._variables.remove_variable(statement.name)
        self._names.replacer.discard_query_calls()

    def _check_setting_reads(self, queries: Sequence[str]) -> None:
        for query in () if self._script_names.isdisjoint(("current_setting", "query")) else queries:
            macros = (item for item in self._names.list_used_definitions([query]) if item.kind == "macro")
            has_query_macro = any("query" in self._dependencies.find_references(m).table_function_names for m in macros)
            check_setting_reads(query, self._binder, has_query_macro)

    def _create_table(self, call: ReaderCall) -> str:
        return self._sources.create_table(self._path_origins.mark_explicit_paths(call, self._names.definitions))

    def _record_paths(self, call: ReaderCall) -> Sequence[str]:
        return self._sources.record_paths(self._path_origins.mark_explicit_paths(call, self._names.definitions))

    def _needs_job(self, statement: SetupStatement, sql: str, definitions: Sequence[References]) -> bool:
        """sql is statement with replaced readers. definitions describe the views and macros that it may use."""
        try:
            scans = find_plan_scans(sql, self._binder, self._variables.format_disabling_statement())
        except PlanningError:
            if not self._has_table_queries:
                raise
            return True  # An error that a variable of the job has not caused recurs in _set_table_variable.
        check_variable_scans(statement, scans)
        if scans.table_names and any(may_read_files(item, self._names.replacer.view_names) for item in definitions):
            return True
        return not all(name.startswith(f"memory.main.{SOURCE_TABLE_PREFIX}") for name in scans.table_names)

    def _set_table_variable(self, statement: SetupStatement) -> None:
        self._has_table_queries = True
        with _name_statement(statement.label):
            query = self._names.replacer.replace_readers(f"SELECT {statement.body}")
            query_index = self._bind_table_query(statement, query)
            self._variables.set_variable(statement.name, self._binder.describe_query(query)[0][1], query_index)

    def _bind_table_query(self, statement: SetupStatement, query: str) -> int:
        output = Script((), query, "", ParquetOptions())
        self._table_queries += self._bind_queries([output], [statement.label], statement.kind == "table")
        return len(self._table_queries) - 1

    def _list_pending_outputs(self, statement_count: int) -> list[Script]:
        """Returns the unbound outputs that at most statement_count statements precede."""
        return [o for o in self._script.outputs[len(self._queries) :] if len(o.setup_statements) <= statement_count]

    def _bind_outputs(self, statement_count: int) -> None:
        outputs = self._list_pending_outputs(statement_count)
        labels = [f"COPY (line {output.line_number})" if self._has_table_queries else "" for output in outputs]
        with _name_statement(" or ".join(filter(None, labels))):
            outputs = [msgspec.structs.replace(o, query=self._names.replacer.replace_readers(o.query)) for o in outputs]
            self._queries += self._bind_queries(outputs, labels) if outputs else []

    def _bind_queries(
        self, outputs: Sequence[Script], labels: Sequence[str], creates_table: bool = False
    ) -> list[BoundQuery]:
        """The readers of outputs are replaced. A table may hold detected JSON, so its readers decide how it is used."""
        binder, sources, queries = self._binder, self._sources.sources, [output.query for output in outputs]
        self._names.replacer.check_calls_unchanged()
        self._names.check_uses(queries)
        self._check_setting_reads(queries)
        bind_steps = [partial(binder.describe_query, query) for query in queries]
        if self._variables.has_variables:
            references = self._dependencies.list_references(queries, self._names.definitions)
            for query in queries:
                self._variables.check_resolved(query, references)
            self._variables.choose_types(queries, references)
        functions = self._script.functions
        check_bind_time_arguments(
            binder.connection, functions, [self._names.replacer.check_calls_unchanged, *bind_steps]
        )
        self._names.replacer.discard_query_calls()
        tables = self._tables.describe_sources(self._table_queries)
        origins = self._tables.list_json_origins(self._table_queries)
        script = msgspec.structs.replace(self._script, members=tuple(outputs))
        for index, source in enumerate(
            add_field_usage(sources, SOURCE_TABLE_PREFIX, queries, script, binder, tables=tables, origins=origins)
        ):
            check_refused_fields(source)
            if index < len(sources):
                usage = source.field_usage
                usage = msgspec.structs.replace(usage, json_written_names=()) if creates_table else usage
                self._usages[index] = merge_field_usage(self._usages.get(index, usage), usage)
        tables |= {f"{SOURCE_TABLE_PREFIX}{index}": source for index, source in enumerate(sources)}
        json_origins = find_json_origins(tables, queries[0], binder, origins) if creates_table else {}
        cast_bounds = {
            q: find_cast_bounds(q, self._names.definitions, sources, self._sources.listings, binder) for q in queries
        }
        large_integers = {query: list[int]() for query in queries} | {
            output.query: find_large_integer_columns(output.query, tables, binder)
            for output in outputs
            if output.options.format == "parquet"
        }
        # The clock stands still within a transaction, so every now() that the binder evaluates is the same.
        binder.run_statement("BEGIN")
        bound_queries = [_bind_query(q, binder, tables, cast_bounds[q], large_integers[q]) for q in queries]
        clock_values, indexes = read_clock(binder), self._tables.list_query_indexes()
        binder.run_statement("ROLLBACK")
        bound_queries = [
            replace(query, read_columns=find_read_columns(sql, tables, binder))
            for sql, query in zip(queries, bound_queries, strict=True)
        ]
        if self._variables.has_variables:
            bound_queries = [self._guard_variables(*pair, tables) for pair in zip(queries, bound_queries, strict=True)]
        return [
            replace(
                query, json_origins=json_origins, table_query_indexes=indexes, clock_values=clock_values, label=label
            )
            for query, label in zip(bound_queries, labels, strict=True)
        ]

    def _guard_variables(self, sql: str, query: BoundQuery, sources: Mapping[str, Source]) -> BoundQuery:
        query = predict_reader_casts(sql, query, sources, self._binder, self._variables.assume_sample)
        definitions = self._names.list_used_definitions([sql])
        references = self._dependencies.list_references([sql], definitions)
        variables = self._variables.list_variables()
        guard = build_variable_guard(sql, query, sources, variables, definitions, references, self._binder)
        return replace(query, variable_guard=guard)


@contextmanager
def _name_statement(label: str) -> Iterator[None]:
    with name_statement(label):
        try:
            yield
        except PlanningError as error:
            if label:
                check_constant_use(error)
            raise


def _bind_query(
    query: str,
    binder: Binder,
    sources: Mapping[str, Source],
    cast_bounds: CastBounds | None,
    large_integer_indexes: Collection[int],
) -> BoundQuery:
    try:
        plan = binder.bind_query(query)
    except PlanningError as error:
        if match := _VIRTUAL_COLUMN_ERROR.search(str(error)):
            raise refuse_virtual_column(match[1]) from error
        detections = [
            f"\nThe columns detected in {source.description} are {', '.join(c.name for c in source.columns[:20])}"
            for source in sources.values()
            if source.is_text and re.match(r"(?is)Binder Error.*column", str(error))
        ]
        if detections and re.search(r'(?i)"column0+"', str(error)):
            detections.append("\nIf the first line of a CSV file is a row, pass header = false.")
        raise PlanningError(f"{error}{''.join(detections)}") if detections else error from None
    # As in COPY, a subquery renames duplicate columns.
    column_names = tuple(name for name, _ in binder.describe_query(f"FROM ({query}\n)"))
    csv_sources = {name: source for name, source in sources.items() if source.casts_text}
    casts = find_reader_casts(query, csv_sources, binder, cast_bounds)
    return BoundQuery(plan, column_names, casts, large_integer_indexes=large_integer_indexes)


class SessionBinder:
    """Binds the statements and queries of a session one at a time, with the columns that a job's readers would have."""

    def __init__(self, binder: Binder, resolve: SourceResolver) -> None:
        self._binder = binder
        self._resolve = resolve
        self._statements: list[SetupStatement] = []
        self._table_names: dict[ReaderCall, str] = {}
        self._dependencies = Dependencies(binder)

    def add_statement(self, statement: SetupStatement) -> None:
        replacer = build_replacer(self._binder, self._statements, self._update_table)
        try:
            sql = replacer.replace_in_statement(statement)
        except PlanningError:  # A job refuses only the views that it uses.
            sql = statement.sql
        self._binder.run_statement(sql)
        self._statements.append(statement)

    def is_unrepeatable_variable(self, statement: SetupStatement) -> bool:
        """Whether evaluating the SET VARIABLE statement again could give another value."""
        return any(
            self._dependencies.find_references(item).has_from or list_names(item.body) & _UNREPEATABLE_NAMES
            for item in (statement, *self._dependencies.list_used_definitions([statement], self._statements))
        )

    def describe_query(self, query: str) -> list[tuple[str, str]]:
        replacer = build_replacer(self._binder, self._statements, self._update_table)
        # The paths and files of these may have changed.
        for statement in self._dependencies.list_used_definitions([query], self._statements):
            self._binder.run_statement(format_redefinition(replacer.replace_in_statement(statement)))
        return self._binder.describe_query(replacer.replace_readers(query))

    def _update_table(self, call: ReaderCall) -> str:
        name = self._table_names.setdefault(call, f"{SOURCE_TABLE_PREFIX}{len(self._table_names)}")
        create_source_table(self._binder, self._resolve, call, name, self._binder.connection)
        return name


def list_reader_calls(script: Script) -> list[ReaderCall]:
    """Returns the calls whose arguments can be evaluated without reading a file. script need not bind."""
    with borrow_script_database(script) as connection:
        return _list_reader_calls(script, Binder(connection))


def _list_reader_calls(script: Script, binder: Binder) -> list[ReaderCall]:
    calls: list[ReaderCall] = []

    def record_call(call: ReaderCall) -> str:
        calls.append(call)
        return SOURCE_TABLE_PREFIX

    binder.create_private_catalog()
    dependencies = Dependencies(binder)
    with suppress(PlanningError):
        script = _remove_unused_views(script, dependencies)
    for index, statement in enumerate(script.setup_statements):
        replacer = build_replacer(binder, script.setup_statements[:index], record_call)
        with suppress(PlanningError):
            if statement.kind == "variable" and dependencies.find_references(statement).has_from:
                replacer.replace_readers(f"SELECT {statement.body}")
            elif statement.kind in ("table", "insert"):
                replacer.replace_readers(statement.body or "SELECT 1")
            elif statement.kind != "setting" or is_semantic_setting(statement.name):
                binder.run_statement(replacer.replace_in_statement(statement))
    for output in script.outputs:
        with suppress(PlanningError):
            build_replacer(binder, output.setup_statements, record_call).replace_readers(output.query)
    return calls


def _remove_unused_views(script: Script, dependencies: Dependencies) -> Script:
    unused = dependencies.list_unused_views(script.setup_statements, (output.query for output in script.outputs))

    def remove_views(item: Script) -> Script:
        statements = tuple(statement for statement in item.setup_statements if statement not in unused)
        return msgspec.structs.replace(
            item, setup_statements=statements, members=tuple(map(remove_views, item.members))
        )

    return remove_views(script)


def has_file_variable(script: Script) -> bool:
    """Whether the client may read files for a SET VARIABLE statement. They are in no listing of the job."""
    return bool(_list_reading_variables(script))


def _list_reading_variables(script: Script) -> list[SetupStatement]:
    if not (variables := [statement for statement in script.setup_statements if statement.kind == "variable"]):
        return []
    with borrow_database() as connection:
        dependencies = Dependencies(Binder(connection))
        return [statement for statement in variables if may_read_files(dependencies.find_references(statement))]


def _list_script_names(script: Script) -> set[str]:
    """Looks at the text, because DuckDB evaluates some calls while it binds."""
    texts = list(_list_script_texts(script))
    names = {name for text in texts for name in list_names(text)}
    if "query" in names:  # Its string is SQL too.
        strings = (token.text for text in texts for token in tokenize(text) if token.kind == "string_const")
        names.update(fold_case(word) for text in strings for word in re.findall(r"\w+", text))
    return names


def _list_script_texts(script: Script) -> tuple[str, ...]:
    statements = script.setup_statements
    return (
        *(output.query for output in script.outputs),
        *(statement.body or statement.sql for statement in statements),
    )
