"""The DuckDB database of an executor process. Tasks with equal job settings share one."""

import functools
import shutil
from collections import OrderedDict
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from typing import Literal

import duckdb
import numpy.ma  # noqa: F401  PyArrow imports it on first use, which would be once per executor after the fork.

from partita.duckdb_adapter.arrow_transport import TRANSPORT_SETTINGS
from partita.duckdb_adapter.file_system import VirtualFileSystem
from partita.duckdb_adapter.object_file_system import ObjectFileSystem
from partita.duckdb_adapter.profile import PROFILING_STATEMENT
from partita.duckdb_adapter.task_settings import CONNECTION_STATEMENTS, SINK_STATEMENTS, TASK_SETTINGS
from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.exchange.reader import TailCache
from partita.execution.spill import translate_spill_errors
from partita.execution.spill_file_system import SPILL_DIRECTORY_URL, SpillFileSystem
from partita.execution.variable_guard import register_variable_guard
from partita.formats.csv.pieces import PieceFileSystem
from partita.formats.json.gzip_files import GzipFileSystem
from partita.model.functions import PythonFunction
from partita.model.plan import Plan
from partita.udf.arguments import register_variant_check
from partita.udf.registration import register_functions

CursorRole = Literal["stage", "narrow", "check", "positions", "scan", "exchange", "sink", "text"]

_DATABASE_SETTINGS = TASK_SETTINGS | TRANSPORT_SETTINGS
_MAX_SESSION_COUNT = 8
_MAX_SPILL_DISK_SHARE = 0.9
"""Of the free space. This is DuckDB's default, which it cannot compute for a URL."""

_sessions: OrderedDict[Hashable, "Session"] = OrderedDict()
_unused_databases: list[duckdb.DuckDBPyConnection] = []


class Session:
    """An in-memory database that is set up for a plan."""

    def __init__(self, plan: Plan, context: TaskContext) -> None:
        self._database = _unused_databases.pop() if _unused_databases else duckdb.connect(config=_DATABASE_SETTINGS)
        self._stream_errors: list[Exception] = []
        self.spill_files = SpillFileSystem(context.spill_directory, self._stream_errors)
        self._database.register_filesystem(self.spill_files)
        self._database.execute(f"SET temp_directory = '{SPILL_DIRECTORY_URL}'")  # File names differ by database.
        for statement in plan.setup_statements if plan.functions else ():
            self._database.execute(statement)  # A function's arguments keep the time zone of its registration.
        register_variant_check(self._database, plan.functions)
        register_variable_guard(self._database, plan, context.job_directory)
        self._function_names: set[str] = set()
        self.tail_cache = TailCache()
        self.get_checked_kinds = functools.lru_cache(lambda job_directory, stage_index: set[Hashable]())
        """Returns the mutable set of the kinds of row groups that the value check has covered in this executor."""
        self._setup_statements = plan.setup_statements
        self._map_files = self.spill_files if context.has_repeated_map_keys else None
        self._memory_limit_bytes = 0
        self._cursors: dict[tuple[CursorRole, int], Cursor] = {}
        self.file_system = VirtualFileSystem(self._stream_errors)
        self._database.register_filesystem(self.file_system)
        self._csv_pieces = PieceFileSystem(self._stream_errors)
        self._database.register_filesystem(self._csv_pieces)
        self._database.register_filesystem(GzipFileSystem(self._stream_errors))
        self.object_files = ObjectFileSystem(self._stream_errors)
        self._database.register_filesystem(self.object_files)

    def load_functions(self, functions: Sequence[PythonFunction], context: TaskContext) -> None:
        """Registers those that no earlier task has. This worker may lack the packages of the job's other functions."""
        functions = [function for function in functions if function.name not in self._function_names]
        register_functions(self._database, functions, context.job_directory)
        self._function_names.update(function.name for function in functions)

    def get_cursor(self, role: CursorRole, index: int = 0) -> Cursor:
        """A connection streams one result at a time, so each step of a pipeline has its own."""
        if (role, index) not in self._cursors:
            connection = self._database.cursor()
            for statement in (
                *CONNECTION_STATEMENTS,
                *([PROFILING_STATEMENT] if role not in ("check", "scan", "sink", "text") else []),
                *(SINK_STATEMENTS if role == "sink" else self._setup_statements),
            ):
                connection.execute(statement)
            self._cursors[role, index] = Cursor(connection, self._stream_errors, self._map_files)
        return self._cursors[role, index]

    def begin_task(self, context: TaskContext) -> None:
        limit_bytes = context.budget.duckdb_bytes
        if limit_bytes != self._memory_limit_bytes:
            self._database.execute(f"SET memory_limit = '{limit_bytes} bytes'")
            self._memory_limit_bytes = limit_bytes
        with translate_spill_errors(context.spill_directory):
            max_spill_bytes = int(shutil.disk_usage(context.spill_directory).free * _MAX_SPILL_DISK_SHARE)
        self._database.execute(f"SET max_temp_directory_size = '{max_spill_bytes} bytes'")

    def end_task(self) -> None:
        """Raises the first exception of a stream that DuckDB read, which DuckDB itself reports only as text."""
        for cursor in self._cursors.values():
            cursor.release_streams()
        self.file_system.remove_files()
        self.object_files.remove_files()
        self._csv_pieces.close_files()
        self.raise_stream_error()

    def raise_stream_error(self) -> None:
        """Forgets the exceptions, so the task may continue."""
        if self._stream_errors:
            error = self._stream_errors[0]
            self._stream_errors.clear()
            raise error

    def close(self) -> None:
        self._database.close()


@contextmanager
def open_session(plan: Plan, context: TaskContext) -> Iterator[Session]:
    """Yields a cached session. One that raised is closed, because DuckDB may have invalidated it."""
    # A Python function may keep state, so its session serves one job only.
    job_directory = context.job_directory if plan.functions else None
    key = (plan.setup_statements, context.spill_directory, job_directory, context.has_repeated_map_keys)
    session = _sessions.pop(key, None) or Session(plan, context)
    try:
        session.begin_task(context)
        try:
            yield session
        finally:
            session.end_task()
    except BaseException:
        session.close()
        raise
    _sessions[key] = session
    if len(_sessions) > _MAX_SESSION_COUNT:
        _sessions.popitem(last=False)[1].close()


def warm_up() -> None:
    """Opens the database that the next new session will use. It has no threads, so the process may fork."""
    if not _unused_databases:
        _unused_databases.append(duckdb.connect(config=_DATABASE_SETTINGS))
