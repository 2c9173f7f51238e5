"""Evaluates a variable over files in a database of its own, because DuckDB fixes the permitted paths once."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

import duckdb

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.databases import open_restricted_database
from partita.duckdb_adapter.session_settings import copy_settings
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PermanentTaskError, UnsupportedQueryError
from partita.model.functions import PythonFunction
from partita.model.paths import is_object_url
from partita.model.plan import Column
from partita.udf.arguments import register_variant_check
from partita.udf.registration import register_functions

_VALUE_RELATION = "__partita_variable"


@contextmanager
def open_variable_database(
    binder: Binder,
    file_connection: duckdb.DuckDBPyConnection,
    paths: Sequence[str],
    functions: Sequence[PythonFunction],
) -> Iterator[Binder]:
    """Yields a database that can open only paths. It has the settings and variables of binder.

    It reads the versions of objects that file_connection reads.
    """
    from partita.formats.csv.pieces import PieceFileSystem  # Imports fsspec.

    with open_restricted_database(paths, [f"{PieceFileSystem.protocol}://"]) as connection:
        PieceFileSystem.register_once(connection)
        if any(map(is_object_url, paths)):
            from partita.duckdb_adapter.object_file_system import register_object_file_system

            connection.register_filesystem(register_object_file_system(file_connection))
        target = Binder(connection)
        target.create_private_catalog()
        copy_settings(binder.connection, connection)
        register_functions(connection, functions, is_planning=True)
        register_variant_check(connection, functions)
        copy_variables(
            binder, target, [name for (name,) in binder.run_statement("SELECT name FROM system.duckdb_variables()")]
        )
        yield target


def copy_variables(source: Binder, target: Binder, names: Iterable[str]) -> None:
    """The values keep their types, as in an exchange between tasks."""
    from partita.duckdb_adapter.arrow_transport import TRANSPORT_SETTINGS, Transport  # Imports PyArrow.
    from partita.duckdb_adapter.private_interfaces import fetch_table

    for name in names:
        query = f"SELECT system.main.getvariable({quote_string(name)})"
        ((_, type_name),) = source.describe_query(query)
        source.run_statement("; ".join(f"SET {key} = {value}" for key, value in TRANSPORT_SETTINGS.items()))
        try:
            transport = Transport(source.connection, [Column("c0", type_name)])
            table = fetch_table(source.connection, transport.build_encode_query(query))
        except (PermanentTaskError, duckdb.CatalogException) as error:
            raise UnsupportedQueryError(
                f"The variable {name} of type {type_name} in a script whose variables read files",
                "its value cannot be copied between databases",
                "cast it to another type, such as JSON",
            ) from error
        finally:
            source.run_statement("; ".join(f"RESET {key}" for key in TRANSPORT_SETTINGS))
        target.connection.register(_VALUE_RELATION, table)
        target.run_statement(
            f"SET VARIABLE {quote_identifier(name)} = ({transport.build_decode_query(_VALUE_RELATION)})"
        )
        target.connection.unregister(_VALUE_RELATION)
