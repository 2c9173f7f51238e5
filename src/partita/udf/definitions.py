"""Builds a PythonFunction from a user's callable, its types and its options."""

import decimal
import functools
import inspect
import logging
import math
import os
import types
import typing
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.error_texts import translate_duckdb_errors
from partita.duckdb_adapter.type_members import has_type
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError, UsageError
from partita.model.functions import DEFAULT_MAX_ERROR_SHARE, MAX_BATCH_SIZE, PythonFunction
from partita.model.plan import Column
from partita.model.requirements import PYTHON_VERSION
from partita.model.resources import check_resources
from partita.model.units import convert_duration, convert_size
from partita.udf.calls import call_in_decimal_context, iterate_with_wrapper
from partita.udf.function_files import read_function_file
from partita.udf.main_definitions import (
    call_with_main_definitions,
    find_main_definitions,
    iterate_with_main_definitions,
)

_logger = logging.getLogger(__name__)

_DEFAULT_TRAPS = [decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow]
_DEFAULT_DECIMAL_CONTEXT = decimal.Context(28, decimal.ROUND_HALF_EVEN, -999999, 999999, 1, 0, [], _DEFAULT_TRAPS)
"""That of a worker. The program may have changed decimal.DefaultContext."""


def resolve_file_paths(files: Sequence[str | os.PathLike[str]]) -> list[Path]:
    paths = [Path(file).absolute() for file in ([files] if isinstance(files, str | os.PathLike) else files)]
    if len({path.name for path in paths}) < len(paths):
        raise UsageError(f"files is {files!r}: each file needs a different base name")
    return paths


def parse_function_options(
    version: str | None,
    timeout: float | str | None = None,
    on_error: str = "raise",
    memory: int | str | None = None,
    max_error_share: float = DEFAULT_MAX_ERROR_SHARE,
    resources: Mapping[str, int] | None = None,
    batch_size: int | None = None,
    cache: bool = False,
) -> dict[str, Any]:
    """Returns fields of PythonFunction."""
    timeout_seconds, memory_bytes = convert_duration(timeout), convert_size(memory) or 0
    if timeout_seconds is not None and not 0 < timeout_seconds < math.inf:
        raise UsageError(f"timeout is {timeout!r}: it must be None or a positive number of seconds")
    if not 0 <= memory_bytes < 1 << 63:
        raise UsageError(f"memory is {memory!r}: it must be None or a size such as '2GB'")
    if on_error not in ("raise", "null"):
        raise UsageError(f"on_error is {on_error!r}: use 'raise' or 'null'")
    if not (isinstance(max_error_share, int | float) and 0 <= max_error_share <= 1):
        raise UsageError(f"max_error_share is {max_error_share!r}: it must be a number from 0 to 1")
    if version is not None and not (isinstance(version, str) and version.strip() and version.isprintable()):
        raise UsageError(f"version is {version!r}: it must be None or a line of text, such as '1'")
    if resources is not None and not isinstance(resources, Mapping):
        raise UsageError(f"resources is {resources!r}: it must be None or a dictionary such as {{'gpu': 1}}")
    if batch_size is not None and not (type(batch_size) is int and 0 < batch_size <= MAX_BATCH_SIZE):
        raise UsageError(f"batch_size is {batch_size!r}: it must be None or an integer from 1 to {MAX_BATCH_SIZE}")
    if not isinstance(cache, bool) or (cache and version is None):
        raise UsageError(f"cache is {cache!r} and version is {version!r}: pass cache=True with a version, such as '1'")
    return {
        "is_cached": cache,
        "resources": check_resources(resources or {}),
        "batch_size": batch_size or 0,
        "version": version or "",
        "timeout_seconds": float(timeout_seconds or 0),
        "on_error": on_error,
        "max_error_share": float(max_error_share),
        "memory_bytes": int(memory_bytes),
    }


def build_sql_function(
    name: str,
    function: Callable[..., Any],
    kind: Literal["scalar", "arrow"],
    parameter_types: Sequence[str] | None,
    return_type: str | None,
    file_paths: Sequence[Path],
    options: Mapping[str, Any],
) -> PythonFunction:
    if kind not in ("scalar", "arrow"):
        raise UsageError(f"kind is {kind!r}: use 'scalar' or 'arrow'")
    if kind == "scalar" and options.get("batch_size"):
        raise UsageError(f"function {name} has a batch_size, but receives one row at a time. Pass kind='arrow'.")
    if parameter_types is None:
        parameter_types = [_get_annotated_type(function, item) for item in inspect.signature(function).parameters]
    if isinstance(parameter_types, str) or not parameter_types:
        raise UsageError(f"function {name} needs a list of at least one parameter type, such as ['VARCHAR']")
    return_type = return_type or _get_annotated_type(function, "return")
    function = _bind_context(function, file_paths)
    return _build_function(name, kind, tuple(parameter_types), return_type, function, file_paths, options)


def build_batch_function(
    connection: duckdb.DuckDBPyConnection,
    name: str,
    function: Callable[[Any], Any],
    columns: Sequence[Column],
    schema: Any,
    file_paths: Sequence[Path],
    options: Mapping[str, Any],
) -> PythonFunction:
    """schema is a pyarrow.Schema, or None if the function returns the columns that it receives."""
    for column in columns:
        if _is_changed_by_arrow(connection.sqltype(column.type)):
            raise PlanningError(
                f"map_batches cannot receive the column {column.name}, because Arrow has no equivalent of "
                f"{column.type}. Cast it to VARCHAR first."
            )
    output_columns = columns if schema is None else describe_arrow_schema(connection, schema)
    parameter_type, return_type = _format_row_type(columns), f"{_format_row_type(output_columns)}[]"
    value = _bind_context(function, file_paths), schema
    return _build_function(name, "batch", (parameter_type,), return_type, value, file_paths, options)


def build_generator_function(
    name: str,
    generator: Callable[[Any], Any],
    columns: Sequence[Column],
    schema: Any,
    file_paths: Sequence[Path],
    options: Mapping[str, Any],
) -> PythonFunction:
    """columns describe schema, a pyarrow.Schema."""
    return_type = f"{_format_row_type(columns)}[]"
    value = _bind_context(generator, file_paths, is_generator=True), schema
    return _build_function(name, "generator", (), return_type, value, file_paths, options)


def describe_arrow_schema(connection: duckdb.DuckDBPyConnection, schema: Any) -> list[Column]:
    if not hasattr(schema, "empty_table") or not schema.names:
        raise UsageError(f"schema is {schema!r}: it must be a pyarrow.Schema with at least one field")
    with translate_duckdb_errors():
        relation = connection.from_arrow(schema.empty_table())
    if relation.columns != schema.names:
        raise UsageError(f"schema has the fields {schema.names}: their names must differ in more than case")
    return list(map(Column, relation.columns, map(str, relation.types)))


def iterate_in_decimal_context(
    context: decimal.Context, generator: Callable[[Any], Any], file: object
) -> Iterator[Any]:
    """Stored function code refers to this by name. Runs each step of generator in context."""
    return iterate_with_wrapper(functools.partial(call_in_decimal_context, context), generator, file)


def _bind_context(
    function: Callable[..., Any], file_paths: Sequence[Path], *, is_generator: bool = False
) -> Callable[..., Any]:
    """Adds the program's decimal context, and the definitions of __main__ that the files name."""
    wrapper: Callable[..., Any]
    (context := decimal.getcontext().copy()).clear_flags()
    if repr(context) != repr(_DEFAULT_DECIMAL_CONTEXT):
        wrapper = iterate_in_decimal_context if is_generator else call_in_decimal_context
        function = functools.partial(wrapper, context, function)
    if definitions := find_main_definitions(file_paths):
        wrapper = iterate_with_main_definitions if is_generator else call_with_main_definitions
        function = functools.partial(wrapper, definitions, function)
    return function


def _build_function(
    name: str,
    kind: Literal["scalar", "arrow", "batch", "generator"],
    parameter_types: tuple[str, ...],
    return_type: str,
    value: object,
    file_paths: Sequence[Path],
    options: Mapping[str, Any],
) -> PythonFunction:
    from partita.udf.capture import capture_code  # Imports cloudpickle, which a job without functions avoids.

    files = tuple(read_function_file(path)[0] for path in file_paths)
    captured = capture_code(value, file_paths)
    if options.get("version") and captured.unreusable_reason:
        _log_unreusable_results(name, captured.unreusable_reason)
    elif options.get("version") and captured.library_variables:
        _log_library_variables(name, tuple((key, captured.variable_digests[key]) for key in captured.library_variables))
    return PythonFunction(
        name,
        kind,
        parameter_types,
        return_type,
        captured.code,
        PYTHON_VERSION,
        files,
        code_digest=captured.digest,
        package_versions=captured.package_versions,
        missing_modules=captured.missing_modules,
        variable_digests=captured.variable_digests,
        unreusable_reason=captured.unreusable_reason,
        **options,
    )


@functools.lru_cache(256)
def _log_unreusable_results(function_name: str, reason: str) -> None:
    """Logs each reason once, although each action captures the function again."""
    _logger.warning("note: no job reuses the results of function %s, because it %s", function_name, reason)


@functools.lru_cache(256)
def _log_library_variables(function_name: str, digests: tuple[tuple[str, str], ...]) -> None:
    """Logs each state once, although each action captures the function again."""
    _logger.warning(
        "note: the program has changed variables of installed packages, so results of function %s are reused only "
        "while these digests are equal: %s",
        function_name,
        ", ".join(f"{name} {digest[:6]}{digest[-2:]}" for name, digest in digests),
    )


def _is_changed_by_arrow(data_type: DuckDBPyType) -> bool:
    """Arrow cannot tell a NULL union from a NULL member."""
    return has_type(data_type, "bit", "time with time zone", "union", "variant")


def _format_row_type(columns: Sequence[Column]) -> str:
    return f"STRUCT({', '.join(f'{quote_identifier(column.name)} {column.type}' for column in columns)})"


def _get_annotated_type(function: Callable[..., Any], name: str) -> str:
    try:
        annotation = typing.get_type_hints(function)[name]
        if typing.get_origin(annotation) in (typing.Union, types.UnionType):
            (annotation,) = (member for member in typing.get_args(annotation) if member is not types.NoneType)
        return str(DuckDBPyType(annotation))
    except (KeyError, NameError, TypeError, ValueError, duckdb.Error) as error:
        raise UsageError(
            f"{name!r} of {function!r} has no annotation with an SQL type. Pass parameter_types and return_type."
        ) from error
