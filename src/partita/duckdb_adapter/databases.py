"""In-memory DuckDB databases for parsing and binding. Opening and closing one takes 50 ms, so they are reused."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import duckdb

_DATABASE_SETTINGS: dict[str, Any] = {
    "autoinstall_known_extensions": False,
    "enable_external_file_cache": False,
    "temp_directory": "",  # DuckDB's spill files have no checksums, so a damaged one could change a variable.
    "threads": 1,
}
_idle_databases: list[duckdb.DuckDBPyConnection] = []


def _open_database() -> duckdb.DuckDBPyConnection:
    """Frees the name "memory" for Binder.create_private_catalog. A connection finds its default catalog by name."""
    return duckdb.connect(config=_DATABASE_SETTINGS).execute("ATTACH ':memory:' AS shared; USE shared; DETACH memory")


def add_idle_database() -> None:
    _idle_databases.append(_open_database())


@contextmanager
def borrow_database(*, is_reusable: bool = True) -> Iterator[duckdb.DuckDBPyConnection]:
    """Yields a connection to a database that no other thread uses.

    Pass is_reusable=False to leave anything behind in it, such as a global setting or a Python function.
    """
    try:
        database = _idle_databases.pop()
    except IndexError:
        database = _open_database()
    with database.cursor() as connection:
        yield connection
    if is_reusable:
        _idle_databases.append(database)


@contextmanager
def use_threads(connection: duckdb.DuckDBPyConnection, thread_count: int) -> Iterator[None]:
    """Raises the thread count of the connection's database to at least thread_count."""
    ((previous_count,),) = connection.execute("SELECT current_setting('threads')").fetchall()
    connection.execute(f"SET threads = {max(thread_count, previous_count)}")
    try:
        yield
    finally:
        connection.execute(f"SET threads = {previous_count}")
