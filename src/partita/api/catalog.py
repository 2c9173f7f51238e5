"""A session's statements and functions, and a DuckDB connection that binds each new dataset against them."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Literal

import duckdb

from partita.api.definition import Definition
from partita.binding.front_end import SessionBinder
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.error_texts import translate_duckdb_errors
from partita.duckdb_adapter.script import parse_setup_statements
from partita.duckdb_adapter.tokens import tokenize
from partita.duckdb_adapter.type_members import has_type
from partita.model.errors import PlanningError, UsageError
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case, format_folded_case
from partita.model.plan import Column
from partita.sources.resolve import resolve_source
from partita.udf.definitions import build_sql_function, parse_function_options, resolve_file_paths
from partita.udf.registration import register_functions, remove_function


class Catalog:
    """A name is redefined only on request, because that also changes the datasets that already use it."""

    def __init__(self) -> None:
        self.connection = duckdb.connect(
            config={"autoinstall_known_extensions": False, "python_enable_replacements": False}
        )
        self.statements: list[str] = []
        self._binder = Binder(self.connection)
        self._session_binder = SessionBinder(self._binder, resolve_source)
        self._functions: dict[str, Callable[[], PythonFunction]] = {}
        self.registered_functions: dict[str, PythonFunction] = {}
        """As captured at their registration, by lower-case name."""
        self._function_names: dict[str, str] = {}
        """As registered, by lower-case name."""
        self._definitions: dict[tuple[str, str], str] = {}
        """The latest statement for each kind and lower-case name."""

    def add_statements(self, text: str) -> None:
        for statement in parse_setup_statements(text):
            key = (statement.kind, fold_case(statement.name))
            if self._definitions.get(key) == statement.sql:
                continue
            if statement.kind == "macro" and fold_case(statement.name) in self._functions:
                raise UsageError(f"{statement.name} is already defined as a Python function. Choose another name.")
            if key in self._definitions and "REPLACE" not in (token.word for token in tokenize(statement.sql)[:3]):
                raise UsageError(f"{statement.name} is already defined. Use CREATE OR REPLACE, or another name.")
            if statement.kind == "variable" and self._session_binder.is_unrepeatable_variable(statement):
                raise UsageError(
                    f"variable {statement.name} uses FROM, the clock or random values, and each job would evaluate it "
                    "again. Compute a constant in Python, or set the variable in the script of Session.submit."
                )
            is_repeated_setting = statement.kind == "setting" and statement.sql in self.statements
            previous_settings = self._read_settings() if is_repeated_setting else None
            self._session_binder.add_statement(statement)
            if is_repeated_setting and self._read_settings() == previous_settings:
                continue  # A repeated notebook cell must submit the same script, or its job id would be refused.
            self.statements.append(statement.sql)
            if statement.kind in ("macro", "view"):
                self._definitions[key] = statement.sql

    def create_function(
        self,
        name: str,
        function: Callable[..., Any],
        parameter_types: Sequence[str] | None = None,
        return_type: str | None = None,
        kind: Literal["scalar", "arrow"] = "scalar",
        files: Sequence[str | os.PathLike[str]] = (),
        version: str | None = None,
        *,
        replace: bool = False,
        **options: Any,
    ) -> None:
        """The arguments are those of Session.create_function."""
        arguments = name, function, kind, parameter_types, return_type, resolve_file_paths(files)
        fields = parse_function_options(version, **options)
        self.add_function(partial(build_sql_function, *arguments, fields), replace=replace)

    def add_function(self, capture_function: Callable[[], PythonFunction], *, replace: bool = False) -> None:
        """capture_function serializes the function with the current values of its variables and files."""
        function = capture_function()
        key = fold_case(function.name)
        with translate_duckdb_errors():
            self._check_function(function)
        if key in self._functions and replace:
            remove_function(self.connection, self._function_names[key])
            del self._functions[key]
        if key not in self._functions:
            with translate_duckdb_errors():
                register_functions(self.connection, [function], is_planning=True)
            self._function_names[key] = function.name
        elif function.identity != self._functions[key]().identity:
            raise UsageError(f"function {function.name} is already defined. Pass replace=True, or choose another name.")
        self._functions[key], self.registered_functions[key] = capture_function, function

    def generate_function_name(self, prefix: str) -> str:
        """A repeated program gets the same names."""
        return f"{prefix}_{len(self._functions)}"

    def capture_functions(self, script: str) -> tuple[PythonFunction, ...]:
        """Only the functions that a script names are stored with its job."""
        names = {fold_case(token.name) for token in tokenize(script) if token.is_name}
        return tuple(self._functions[name]() for name in sorted(names & self._functions.keys()))

    def define_query(self, query: str, inputs: Sequence[Definition]) -> Definition:
        """Binds over empty views of the inputs, so that each reader lists its files only once."""
        for item in inputs:
            self._binder.run_statement(item.format_empty_view())
        columns = tuple(Column(*column) for column in self._session_binder.describe_query(f"FROM (\n{query}\n)"))
        return Definition(query, tuple(inputs), columns)

    def check_columns(self, definition: Definition) -> None:
        """A file or a setting may have changed since the definition was bound."""
        for item in (*definition.list_dependencies(), definition):
            if self.define_query(item.query, item.inputs).columns != item.columns:
                raise PlanningError(
                    f"the columns of this query have changed, so define the dataset again: {item.query}"
                )

    def _read_settings(self) -> dict[str, str]:
        return dict(self.connection.execute("SELECT name, value FROM system.main.duckdb_settings()").fetchall())

    def _check_function(self, function: PythonFunction) -> None:
        key = fold_case(function.name)
        name_sql = format_folded_case("function_name")
        query = f"FROM duckdb_functions() WHERE {name_sql} = ? AND function_type IN ('scalar', 'macro')"
        # An overload of a built-in function would also receive the calls that the planner generates.
        if key not in self._function_names and self.connection.execute(query, [key]).fetchall():
            raise PlanningError(f"a function or macro named {function.name} already exists. Choose another name.")
        types = map(self.connection.sqltype, (*function.parameter_types, function.return_type))
        if function.kind == "arrow" and any(has_type(data_type, "variant") for data_type in types):
            raise PlanningError(f"the Arrow function {function.name} cannot receive or return VARIANT. Use JSON.")
