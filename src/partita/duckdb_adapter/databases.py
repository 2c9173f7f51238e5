"""In-memory DuckDB databases for parsing and binding. Opening and closing one takes 50 ms, so they are reused."""

import json
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import duckdb

from partita.model.errors import PlanningError, UnsupportedQueryError

_DATABASE_SETTINGS: dict[str, Any] = {
    "autoinstall_known_extensions": False,
    "enable_external_file_cache": False,
    "temp_directory": "",  # DuckDB's spill files have no checksums, so a damaged one could change a variable.
    "threads": 1,
}
_DENIED_PATH = re.compile(r'Cannot access \w+ "(.*)" - file system operations are disabled by configuration', re.DOTALL)
_idle_databases: list[duckdb.DuckDBPyConnection] = []
_idle_restricted_databases: list[duckdb.DuckDBPyConnection] = []


def _open_database() -> duckdb.DuckDBPyConnection:
    """Frees the name "memory" for Binder.create_private_catalog. A connection finds its default catalog by name."""
    return duckdb.connect(config=_DATABASE_SETTINGS).execute("ATTACH ':memory:' AS shared; USE shared; DETACH memory")


def open_restricted_database(paths: Sequence[str] = (), prefixes: Sequence[str] = ()) -> duckdb.DuckDBPyConnection:
    """No statement can make it open or list a path that is not among paths and has none of prefixes."""
    connection = _open_database()
    for name, values in ("allowed_paths", paths), ("allowed_directories", prefixes):
        if values:  # A list parameter would be converted item by item.
            connection.execute(f"SET {name} = ?::JSON::VARCHAR[]", [json.dumps(values)])
    return connection.execute("SET enable_external_access = false")


def add_idle_database() -> None:
    _idle_restricted_databases.append(open_restricted_database())
    _idle_databases.append(_open_database())


@contextmanager
def borrow_database(*, is_reusable: bool = True, opens_files: bool = True) -> Iterator[duckdb.DuckDBPyConnection]:
    """Yields a connection to a database that no other thread uses. A script's own SQL needs opens_files=False.

    Pass is_reusable=False to leave anything behind in it, such as a global setting or a Python function.
    """
    idle_databases = _idle_databases if opens_files else _idle_restricted_databases
    try:
        database = idle_databases.pop()
    except IndexError:
        database = _open_database() if opens_files else open_restricted_database()
    with database.cursor() as connection:
        yield connection
    if is_reusable:
        idle_databases.append(database)


@contextmanager
def refuse_denied_paths() -> Iterator[None]:
    """Replaces the error of a restricted database, which json_serialize_plan reports only as text."""
    try:
        yield
    except PlanningError as error:
        if match := _DENIED_PATH.search(str(error)):
            raise UnsupportedQueryError(
                f"Reading {match[1]} without listing it, as with read_blob, read_text or glob outside SET VARIABLE,",
                "Partita lists only constant paths, and none for SET VARIABLE from a view or a macro",
                "call a reader such as read_parquet, or parse each file with a Python generator: "
                "Session.read_files(glob, generator, schema)",
            ) from error
        raise


@contextmanager
def use_threads(connection: duckdb.DuckDBPyConnection, thread_count: int) -> Iterator[None]:
    """Raises the thread count of the connection's database to at least thread_count."""
    ((previous_count,),) = connection.execute("SELECT current_setting('threads')").fetchall()
    connection.execute(f"SET threads = {max(thread_count, previous_count)}")
    try:
        yield
    finally:
        connection.execute(f"SET threads = {previous_count}")
