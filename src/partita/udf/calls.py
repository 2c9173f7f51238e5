"""Calls a user's function: records the call for the supervisor, and applies the function's on_error policy."""

import decimal
import dis
import errno
import functools
import inspect
import os
import re
import reprlib
import sys
import threading
import time
import traceback
import zoneinfo
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from partita.duckdb_adapter.error_texts import RESULT_ERROR_PREFIXES
from partita.model.call_record import RECORD_BYTES, CallRecord
from partita.model.error_limit import CallCounts, explain_missing_results
from partita.model.errors import ErrorLimitError, FunctionError, UsageError
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case
from partita.udf.batch_sizes import BatchSizer
from partita.udf.classes import CACHE_WRAPPER_TYPE, cached_code_objects

_RAISE_OPCODE = bytes([dis.opmap["RAISE_VARARGS"]])
_MAX_STORED_ERROR_LENGTH = 2000
_DECIMAL_CONTEXT_FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp", "flags", "traps")
_ARGUMENT_FORMAT = reprlib.Repr()
_ARGUMENT_FORMAT.maxstring = _ARGUMENT_FORMAT.maxother = 200


class FunctionTimeout(BaseException):
    """Not an Exception, so that the function's own handlers do not catch it."""


class ResultTypeError(TypeError):
    """A function's result does not have the declared type."""


_ROW_INDEPENDENT_ERRORS = (MemoryError, ImportError, NameError, UsageError, ResultTypeError)
_MISSING_DEFINITION_PATTERN = re.compile(r"Can't get attribute '.+' on <module |module '__main__' has no attribute ")
"""The AttributeError of an unpickler that does not find a class or function in the worker's module."""
_SYSTEM_ERROR_TYPES = (FileNotFoundError, IsADirectoryError, NotADirectoryError, PermissionError, ConnectionError)
_SYSTEM_ERROR_TEXTS = tuple(
    os.strerror(getattr(errno, name))
    for name in ("ENOENT", "EACCES", "EIO", "ESTALE", "ENOTCONN", "EMFILE", "ENOSPC", "ENOMEM", "ECONNREFUSED")
)


@dataclass(slots=True)
class CallState:
    """Of this process, which runs one task at a time."""

    record: CallRecord
    nulled_row_count: int = 0
    returned_counts: Counter[str] = field(default_factory=Counter)
    """By function name, the rows for which it returned."""
    error_counts: Counter[str] = field(default_factory=Counter)
    """By function name, the rows whose error on_error="null" or a TRY may have turned into NULL."""
    retried_error_counts: Counter[str] = field(default_factory=Counter)
    """The same for the variants with RETRIED_PREFIX, which error_counts omits."""
    first_errors: dict[str, FunctionError] = field(default_factory=dict)
    successful_names: set[str] = field(default_factory=set)
    """The functions that have returned a value other than NULL."""
    last_error: FunctionError | None = None
    """DuckDB reports it only as text."""
    fatal_errors: dict[str, FunctionError] = field(default_factory=dict)
    """By lower-case function name, the last error that a TRY of the user's query must not turn into NULL."""
    refusal: UsageError | None = None
    """Fails the call that caused it and all later ones, because the function's own handlers may have caught it."""

    def begin_task(self) -> None:
        self.record.begin_task()
        self.nulled_row_count, self.last_error, self.fatal_errors = 0, None, {}
        self.returned_counts, self.error_counts, self.retried_error_counts = Counter(), Counter(), Counter()
        self.first_errors, self.successful_names = {}, set()

    def record_error(self, error: FunctionError, *, is_fatal: bool) -> FunctionError:
        self.last_error = error
        if is_fatal:
            self.fatal_errors[fold_case(error.function_name)] = error
        return error

    def raise_fatal_error(self, function_names: Sequence[str]) -> None:
        for name in function_names:
            if name in self.fatal_errors:
                raise self.fatal_errors[name]

    def check_error_limits(
        self, functions: Iterable[PythonFunction], scope: str = "in the task"
    ) -> dict[str, CallCounts]:
        """Returns TaskResult.call_counts. Raises ErrorLimitError if one of functions exceeds its limit in this task."""
        call_counts: dict[str, CallCounts] = {}
        for function in functions:
            name = function.name
            call_count = self.returned_counts[name] + self.error_counts[name]
            if call_count or self.retried_error_counts[name]:
                details = self.first_errors[name].details if name in self.first_errors else ""
                call_counts[name] = CallCounts(
                    function.max_error_share,
                    call_count,
                    self.error_counts[name],
                    name in self.successful_names,
                    details[-_MAX_STORED_ERROR_LENGTH:].encode(errors="backslashreplace").decode(),
                    self.retried_error_counts[name],
                )
                if message := call_counts[name].describe_excess(name, scope):
                    raise ErrorLimitError(message)
        return call_counts

    def check_constant_call(self, function: PythonFunction) -> None:
        """Raises if the errors that became NULL are this process's only results, or exceed function's limit."""
        if self.nulled_row_count and not self.successful_names:
            name, error = min(self.first_errors.items())
            raise FunctionError(name, error.positions, explain_missing_results(error.details), False)
        if self.nulled_row_count:
            self.check_error_limits([function], "with constant arguments")

    def find_error(self, message: str) -> FunctionError | None:
        """Returns the function's error that an error message of DuckDB stands for."""
        if f"{FunctionError.__name__}: " in message:
            return self.last_error
        if message.startswith(RESULT_ERROR_PREFIXES) and (call := self.record.read_last_call()):
            return FunctionError(call.function_name, call.positions, f"its result is invalid: {message}", False)
        return None


call_state = CallState(CallRecord(bytearray(RECORD_BYTES)))
_file_hashes: defaultdict[str, set[str]] = defaultdict(set)
"""The content hashes of the files of all functions that this process has loaded, by base name."""
_file_paths: defaultdict[str, dict[str, str]] = defaultdict(dict)
"""The paths of those files, by base name and PythonFunction.file_directory."""
_running_function = threading.local()


@functools.cache
def _get_batch_sizer(_function_name: str, batch_size: int) -> BatchSizer:
    """It outlasts a task."""
    return BatchSizer(batch_size)


def call_in_decimal_context(context: decimal.Context, function: Callable[..., Any], *arguments: Any) -> Any:
    """Stored function code refers to this by name. context keeps the changes that function makes to it."""
    previous_context = decimal.getcontext()
    decimal.setcontext(context)
    try:
        return function(*arguments)
    finally:
        if (replacement := decimal.getcontext()) is not context:
            for name in _DECIMAL_CONTEXT_FIELDS:
                setattr(context, name, getattr(replacement, name))
        decimal.setcontext(previous_context)


def iterate_with_wrapper(wrapper: Callable[..., Any], generator: Callable[[Any], Any], file: object) -> Iterator[Any]:
    """Runs each step of generator as wrapper(function, *arguments)."""
    items, end = check_result(iter, wrapper(generator, file)), object()
    while (item := wrapper(next, items, end)) is not end:
        yield item


def register_files(function: PythonFunction, file_paths: dict[str, str]) -> None:
    for file in function.files:
        _file_hashes[file.name].add(file.content_hash)
        _file_paths[file.name][function.file_directory] = file_paths[file.name]


def _get_function_paths(requested_name: str) -> dict[str, str]:
    """Returns paths by base name. A thread that a function started gets those of all functions."""
    paths: dict[str, str] | None = getattr(_running_function, "file_paths", None)
    if paths is not None:
        return paths
    if len(_file_paths.get(requested_name, ())) > 1:
        raise UsageError(
            f"several functions have a file named {requested_name}, and another thread asks for it. "
            "Call get_file_path in the function's own thread."
        )
    return {name: path for name, copies in _file_paths.items() for path in copies.values()}


def get_file_path(name: str | os.PathLike[str]) -> str:
    """Inside a Python function, returns the path of the job's copy of one of the function's files."""
    paths = _get_function_paths(os.path.basename(name))
    if (path := paths.get(os.path.basename(name))) is None:
        raise UsageError(f"{os.fspath(name)!r} is not among the running function's files, which are {list(paths)}")
    # Each function has its own copy of __main__, but a cache in an imported module serves them all.
    caller_globals = sys._getframe(1).f_globals
    module = sys.modules.get(caller_globals.get("__name__", ""))
    if module and vars(module) is caller_globals and len(_file_hashes[os.path.basename(name)]) > 1:
        raise UsageError(
            f"the job's functions have different files named {os.path.basename(name)}, and the module "
            f"{module.__name__} may cache one of them for all. Give the files different names."
        )
    return path


def check_result(check: Callable[[Any], Any], result: Any) -> Any:
    """Returns check(result). No error of check counts as an error of the row."""
    try:
        return check(result)
    except (ArithmeticError, NotImplementedError, TypeError, ValueError) as error:
        raise ResultTypeError(error) from error


def interrupt_expired_call(*_: object) -> None:
    """The handler of TIMEOUT_SIGNAL. The call may have returned since the signal was sent."""
    if call_state.record.is_call_expired and (call := call_state.record.read_call()):
        raise FunctionTimeout(f"the call exceeded its timeout of {call.timeout_seconds:g} s")


@dataclass(frozen=True, slots=True)
class FunctionCaller:
    function: PythonFunction
    implementation: Callable[..., Any]
    file_paths: dict[str, str]
    convert_value: Callable[[Any], Any] | None = None
    """Raises ResultTypeError for an invalid result of a scalar function."""
    is_retry: bool = False
    """See RETRIED_PREFIX."""

    def call_with_values(self, position: int, *values: Any) -> Any:
        """DuckDB's own NULL propagation forbids NULL results, so NULL arguments are handled here."""
        if None in values:
            return None
        try:
            result = self.call_implementation(values, position, position)
            result = check_result(self.convert_value, result) if self.convert_value else result
        except BaseException as cause:
            self._handle_failed_row(cause, position, values)
            return None
        call_state.returned_counts[self.function.name] += 1
        if result is not None:
            call_state.successful_names.add(self.function.name)
        return result

    def call_with_arrays(self, positions: Any, *arrays: Any) -> Any:
        """Halves a batch that fails, until the failing row is isolated. positions is a NumPy array."""
        import pyarrow as pa

        sizer = _get_batch_sizer(self.function.name, self.function.batch_size)
        parts, rows = [], slice(0)
        while rows.stop < len(positions):
            rows, started_at = slice(rows.stop, rows.stop + sizer.row_count), time.monotonic()
            parts += self._call_on_slices(positions[rows], [array[rows] for array in arrays])
            sizer.record_call(len(positions[rows]), time.monotonic() - started_at)
        # Each part has the declared type, except None, which stands for a failed row.
        data_type = next((part.type for part in parts if part is not None), pa.null())
        parts = [pa.nulls(1, data_type) if part is None else part for part in parts]
        return parts[0] if len(parts) == 1 else pa.concat_arrays(parts)

    def _call_on_slices(self, positions: Any, arrays: Sequence[Any]) -> list[Any]:
        bounds = int(positions.min()), int(positions.max())
        try:
            call_state.record.set_batch_row_count(len(positions))
            result = self.call_implementation(arrays, *bounds)
            call_state.returned_counts[self.function.name] += len(positions)
            if result.null_count < len(result):
                call_state.successful_names.add(self.function.name)
            return [result]
        except BaseException as error:
            cause = error
        finally:
            call_state.record.set_batch_row_count(0)
        if len(positions) == 1:
            self._handle_failed_row(cause, bounds[0], [array[0].as_py() for array in arrays])
            return [None]
        parts = []
        if can_depend_on_row(cause):
            for half in (slice(len(positions) // 2), slice(len(positions) // 2, None)):
                parts += self._call_on_slices(positions[half], [array[half] for array in arrays])
        if not parts or self.function.on_error == "raise":
            raise self.build_error(cause, bounds, f"a batch of {len(positions)} rows", is_fatal=not parts)
        return parts

    def call_implementation(self, arguments: Sequence[Any], first_position: int, last_position: int) -> Any:
        _running_function.file_paths = self.file_paths
        record = call_state.record
        record.begin_call(self.function.name, self.function.timeout_seconds, first_position, last_position)
        try:
            try:
                result = self.implementation(*arguments)
            finally:
                if call_state.refusal:
                    raise call_state.refusal
            if self.function.timeout_seconds:
                interrupt_expired_call()  # A bare except in the function may have caught the first FunctionTimeout.
            record.end_call()
        except BaseException:  # Unlike finally, this also covers a FunctionTimeout in the first end_call.
            record.end_call()
            raise
        return result

    def _handle_failed_row(self, cause: BaseException, position: int, values: Sequence[Any]) -> None:
        is_row_error = can_depend_on_row(cause) and not _has_system_message(cause, values)
        name, is_raised = self.function.name, self.function.on_error == "raise" or not is_row_error
        (call_state.retried_error_counts if self.is_retry else call_state.error_counts)[name] += 1
        if is_raised or name not in call_state.first_errors:
            arguments = ", ".join(map(_ARGUMENT_FORMAT.repr, values))
            is_fatal = is_raised and (not is_row_error or isinstance(cause, FunctionTimeout))
            error = self.build_error(cause, (position, position), arguments, is_fatal=is_fatal)
            call_state.first_errors.setdefault(name, error)
            if is_raised:
                raise error
        call_state.nulled_row_count += 1

    def build_error(
        self, cause: BaseException, positions: tuple[int, int], arguments: str, *, is_fatal: bool
    ) -> FunctionError:
        details = traceback.TracebackException.from_exception(cause)
        details.stack[:] = [frame for frame in details.stack if not is_adapter_frame(frame.filename)]
        text = f"arguments: {arguments}\n{''.join(details.format())}".rstrip()
        if isinstance(cause, ResultTypeError):
            text = f"its result is invalid: {cause}\narguments: {arguments}"
        error = FunctionError(self.function.name, positions, text, isinstance(cause, MemoryError))
        return call_state.record_error(error, is_fatal=is_fatal)


def is_adapter_frame(file_name: str) -> bool:
    return os.path.dirname(file_name) == os.path.dirname(__file__)


def can_depend_on_row(cause: BaseException) -> bool:
    """A fault of the worker or of the function's definition must not turn rows into NULL."""
    return not any(
        isinstance(error, _ROW_INDEPENDENT_ERRORS)
        or (isinstance(error, AttributeError) and _MISSING_DEFINITION_PATTERN.match(str(error)))
        or _is_system_error(error)
        or _is_loader_error(error)
        for error in _list_causes(cause)
    )


def _list_causes(error: BaseException) -> list[BaseException]:
    errors = [error]
    while (origin := errors[-1].__cause__ or _get_replaced_error(errors[-1])) is not None and origin not in errors:
        errors.append(origin)
    return errors


def _get_replaced_error(error: BaseException) -> BaseException | None:
    """Returns the error whose handler raised error itself. A call in a handler is a fallback, with its own errors."""
    context, entry = error.__context__, error.__traceback__
    if context is None or context.__traceback__ is None or entry is None:
        return None
    if isinstance(error, zoneinfo.ZoneInfoNotFoundError) and _has_time_zone_database():
        return None  # zoneinfo finds that a name is unknown by failing to open its file.
    while entry.tb_next:
        entry = entry.tb_next
    is_raise_statement = entry.tb_frame.f_code.co_code[entry.tb_lasti :].startswith(_RAISE_OPCODE)
    return context if is_raise_statement and entry.tb_frame is context.__traceback__.tb_frame else None


@functools.cache
def _has_time_zone_database() -> bool:
    return bool(zoneinfo.available_timezones())


def _is_system_error(error: BaseException) -> bool:
    """Decoders also raise OSError, for an invalid value, and datetime.fromtimestamp raises EOVERFLOW."""
    has_system_errno = isinstance(error, OSError) and error.errno not in (None, errno.EOVERFLOW)
    return has_system_errno or isinstance(error, _SYSTEM_ERROR_TYPES)


def _has_system_message(cause: BaseException, values: Sequence[Any]) -> bool:
    """Native libraries report errno only as text, in the format of perror. A message may also quote the row."""
    errors = [e for e in _list_causes(cause) if isinstance(e, OSError | RuntimeError) or type(e) is Exception]
    messages = [f": {error}" for error in errors]
    return any(
        f": {text}" in message and text not in repr(values) for message in messages for text in _SYSTEM_ERROR_TEXTS
    )


def _is_loader_error(error: BaseException) -> bool:
    """A cached function without parameters receives nothing of the row."""
    for frame, _ in traceback.walk_tb(error.__traceback__):
        code, named_value = frame.f_code, frame.f_globals.get(frame.f_code.co_name)
        is_cached = code in cached_code_objects or (
            isinstance(named_value, CACHE_WRAPPER_TYPE) and getattr(named_value.__wrapped__, "__code__", None) is code
        )
        if is_cached and inspect.getargs(code) == ([], None, None):
            return True
    return False
