"""Opens the database in which a script's statements run, and tracks the paths that it may open.

DuckDB fixes allowed_paths once. So a binding whose variable needs other paths starts again in a new database, and no
state is copied between databases (journal/one-way-to-read.md).
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager

import duckdb

from partita.binding.source_tables import SourceResolver
from partita.duckdb_adapter.databases import borrow_database, open_restricted_database, refuse_denied_paths
from partita.duckdb_adapter.reader_calls import ReaderCall
from partita.duckdb_adapter.script import Script, SetupStatement
from partita.model.errors import UnsupportedQueryError
from partita.model.plan import InputFile, Source
from partita.udf.arguments import register_variant_check
from partita.udf.registration import register_functions

_MAX_RESTART_COUNT = 3
"""For one statement. A path may contain the time, so one change proves nothing."""


class MissingPathsError(Exception):
    """The variable of statement needs paths that the database may not open."""

    def __init__(self, statement: SetupStatement, paths: Collection[str]) -> None:
        self.statement = statement
        self.paths = paths


class ScriptFiles:
    """What all bindings of one script share."""

    def __init__(self, resolve: SourceResolver) -> None:
        self._resolve = resolve
        self._sources: dict[ReaderCall, tuple[Source, tuple[InputFile, ...]]] = {}
        self._restart_counts = Counter[SetupStatement]()
        self.allowed_paths: set[str] = set()

    def resolve_source(
        self, connection: duckdb.DuckDBPyConnection, name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        """Resolves each call once, so that a file that arrives between two bindings causes no third."""
        if (call := ReaderCall(name, tuple(paths), tuple(options.items()))) not in self._sources:
            self._sources[call] = self._resolve(connection, name, paths, options)
        return self._sources[call]

    def check_paths(self, statement: SetupStatement, paths: Collection[str]) -> bool:
        """A PathHandler for a database that has the current allowed_paths."""
        if not self.allowed_paths.issuperset(paths):
            raise MissingPathsError(statement, paths)
        return True

    def allow_paths(self, error: MissingPathsError) -> None:
        if self._restart_counts[error.statement] == _MAX_RESTART_COUNT:
            raise UnsupportedQueryError(
                f"SET VARIABLE {error.statement.name} over paths that differ in each evaluation of the script",
                "the client must know all files before it evaluates the variables",
                "choose the paths with hash() instead of at random, or among the files that glob() returns",
            ) from None
        if self._restart_counts:  # The script may choose at random from the result of glob().
            for source, listing in self._sources.values():
                if source.expanded_paths is not None:
                    self.allowed_paths.update(source.expanded_paths, (file.path for file in listing))
        self._restart_counts[error.statement] += 1
        self.allowed_paths.update(error.paths)


def borrow_script_database(script: Script) -> AbstractContextManager[duckdb.DuckDBPyConnection]:
    """The database opens no file. Some settings are global, so no other script gets it after a SET statement."""
    is_reusable = not script.functions and all(statement.kind != "setting" for statement in script.setup_statements)
    return borrow_database(is_reusable=is_reusable, opens_files=False)


@contextmanager
def open_script_database(script: Script, allowed_paths: Collection[str] | None) -> Iterator[duckdb.DuckDBPyConnection]:
    """The database has the functions of script. With None it opens any file, so none of its values may reach a job."""
    database: AbstractContextManager[duckdb.DuckDBPyConnection]
    if allowed_paths is None:
        database = borrow_database(is_reusable=False)
    elif allowed_paths:
        from partita.formats.csv.pieces import PieceFileSystem  # Imports fsspec.

        database = open_restricted_database(list(allowed_paths), [f"{PieceFileSystem.protocol}://"])
    else:
        database = borrow_script_database(script)
    with database as connection, refuse_denied_paths():
        register_functions(connection, script.functions, is_planning=True)
        register_variant_check(connection, script.functions)
        yield connection
