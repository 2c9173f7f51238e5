"""Registers a job's Python functions with a DuckDB connection."""

import inspect
import os
import pickle
import sys
import threading
from collections.abc import Callable, Iterable
from itertools import accumulate
from pathlib import Path
from typing import Any

import duckdb
from duckdb.func import FunctionNullHandling, PythonUDFType

from partita.model.errors import PermanentTaskError, UsageError
from partita.model.functions import SINGLE_ROW_SUFFIX, PythonFunction

PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


_running_function = threading.local()


def get_file_path(name: str | os.PathLike[str]) -> str:
    """Inside a Python function, returns the path of the job's copy of one of the function's files."""
    paths: dict[str, str] = getattr(_running_function, "file_paths", {})
    if (path := paths.get(os.path.basename(name))) is None:
        raise UsageError(f"{os.fspath(name)!r} is not among the running function's files, which are {list(paths)}")
    return path


def register_functions(
    connection: duckdb.DuckDBPyConnection,
    functions: Iterable[PythonFunction],
    job_directory: Path | None = None,
    *,
    is_planning: bool = False,
) -> None:
    """Makes each function callable from SQL under its name. Without job_directory, it reads its original files.

    A batch function is deterministic for the planner, but volatile during execution: otherwise DuckDB would call it on
    the distinct values of a dictionary or constant vector instead of on the rows.
    """
    for function in functions:
        file_paths = {
            file.name: str(job_directory / function.file_directory / file.name) if job_directory else file.path
            for file in function.files
        }
        for name, implementation in _adapt_function(function).items():
            connection.create_function(
                name,
                _wrap_implementation(implementation, len(function.parameter_types), file_paths),
                [connection.sqltype(parameter_type) for parameter_type in function.parameter_types],
                connection.sqltype(function.return_type),
                type=PythonUDFType.NATIVE if function.kind == "scalar" else PythonUDFType.ARROW,
                null_handling=FunctionNullHandling.SPECIAL,
                side_effects=function.kind == "batch" and not is_planning,
            )


def _wrap_implementation(
    implementation: Callable[..., Any], parameter_count: int, file_paths: dict[str, str]
) -> Callable[..., Any]:
    def call_with_files(*arguments: Any) -> Any:
        _running_function.file_paths = file_paths
        return implementation(*arguments)

    # DuckDB takes the parameter count from the signature.
    call_with_files.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [inspect.Parameter(f"argument_{index}", inspect.Parameter.POSITIONAL_ONLY) for index in range(parameter_count)]
    )
    return call_with_files


def _adapt_function(function: PythonFunction) -> dict[str, Callable[..., Any]]:
    """Returns the callables that DuckDB needs, by SQL name."""
    code = _load_code(function)
    match function.kind:
        case "scalar":
            return {function.name: _adapt_scalar_function(code)}
        case "arrow":
            return {function.name: _adapt_arrow_function(code, function.name, function.return_type)}
        case "batch":
            return {
                function.name: _adapt_batch_function(*code, is_single_row=False),
                function.name + SINGLE_ROW_SUFFIX: _adapt_batch_function(*code, is_single_row=True),
            }


def _load_code(function: PythonFunction) -> Any:
    if function.python_version != PYTHON_VERSION:
        raise PermanentTaskError(
            f"function {function.name} was submitted from Python {function.python_version}, but the worker runs "
            f"Python {PYTHON_VERSION}. Submit the job from the same Python version."
        )
    try:
        return pickle.loads(function.code)
    except (ImportError, AttributeError) as error:
        raise PermanentTaskError(
            f"function {function.name} cannot be loaded: {error}. Install the packages that it imports on every worker."
        ) from error


def _adapt_scalar_function(function: Callable[..., Any]) -> Callable[..., Any]:
    """DuckDB's own NULL propagation forbids NULL results, so NULL arguments are handled here."""

    def call_with_values(*values: Any) -> Any:
        return None if any(value is None for value in values) else function(*values)

    return call_with_values


def _adapt_arrow_function(function: Callable[..., Any], name: str, return_type: str) -> Callable[..., Any]:
    import pyarrow as pa

    def call_with_arrays(*arrays: Any) -> Any:
        result = function(*map(_convert_argument, arrays))
        if len(result) != len(arrays[0]):
            raise ValueError(f"function {name} returned {len(result)} values for {len(arrays[0])} rows")
        if return_type.upper() == "JSON":  # DuckDB casts strings to every other return type.
            return pa.table({"value": result})[0].cast(pa.json_())
        return result

    return call_with_arrays


def _adapt_batch_function(function: Callable[..., Any], schema: Any, *, is_single_row: bool) -> Callable[..., Any]:
    """The first row of each batch gets a list of all output rows, and the others an empty list, for UNNEST."""
    import pyarrow as pa

    def map_batch(batch: Any) -> Any:
        output, output_schema = pa.table(function(batch)), schema or batch.schema
        if output.schema.names != output_schema.names:
            raise ValueError(f"map_batches returned columns {output.schema.names}, expected {output_schema.names}")
        return output if output.schema == output_schema else output.cast(output_schema)

    def call_with_rows(rows: Any) -> Any:
        batch = pa.RecordBatch.from_struct_array(_convert_argument(rows))
        batches = [batch.slice(index, 1) for index in range(len(batch))] if is_single_row else [batch]
        outputs = list(map(map_batch, batches))
        offsets = accumulate([0, *map(len, outputs), *[0] * (len(batch) - len(outputs))])
        output = pa.concat_tables(outputs)
        output_rows = pa.StructArray.from_arrays([column.combine_chunks() for column in output], output.schema.names)
        return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), output_rows)

    return call_with_rows


def _convert_argument(chunked_array: Any) -> Any:
    from partita.duckdb_adapter.arrow_arguments import convert_to_default_type

    return convert_to_default_type(
        chunked_array.chunk(0) if chunked_array.num_chunks == 1 else chunked_array.combine_chunks()
    )
