"""Defines the SQL function with which a task checks the variables of a query over CSV files."""

from pathlib import Path
from typing import Any

import duckdb
from duckdb.func import FunctionNullHandling

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_query import GUARD_FUNCTION_NAME
from partita.duckdb_adapter.databases import open_restricted_database
from partita.duckdb_adapter.variable_guards import find_changed_reading
from partita.model.plan import Plan
from partita.udf.registration import register_functions


def register_variable_guard(database: duckdb.DuckDBPyConnection, plan: Plan, job_directory: Path) -> None:
    setup_statements, functions = plan.setup_statements, plan.functions

    def check_variables(encoded_query: str, texts: list[str | None]) -> str | None:
        with open_restricted_database() as connection:
            binder = Binder(connection)
            binder.create_private_catalog()
            for statement in setup_statements:
                binder.run_statement(statement)
            register_functions(connection, functions, job_directory, is_planning=True)
            return find_changed_reading(encoded_query, texts, binder)

    text = duckdb.sqltypes.VARCHAR
    parameter_types: list[Any] = [text, database.list_type(text)]
    database.create_function(
        GUARD_FUNCTION_NAME, check_variables, parameter_types, text, null_handling=FunctionNullHandling.SPECIAL
    )
