"""Registers a job's Python functions with a DuckDB connection."""

import inspect
import pickle
import sys
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from itertools import accumulate
from pathlib import Path
from typing import Any

import duckdb
from duckdb.func import FunctionNullHandling, PythonUDFType

from partita.duckdb_adapter.function_calls import FunctionCaller
from partita.model.call_record import NO_POSITION
from partita.model.errors import PermanentTaskError
from partita.model.functions import POSITIONED_PREFIX, SINGLE_ROW_SUFFIX, PythonFunction

PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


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
        parameter_types = list(map(connection.sqltype, function.parameter_types))
        for name, implementation in _adapt_function(function).items():
            caller = FunctionCaller(function, implementation, file_paths)
            for prefix, position_types in (("", []), (POSITIONED_PREFIX, [duckdb.sqltypes.UBIGINT])):
                types: list[Any] = position_types + parameter_types
                connection.create_function(
                    prefix + name,
                    _build_callable(caller, len(types), has_positions=bool(prefix)),
                    types,
                    connection.sqltype(function.return_type),
                    type=PythonUDFType.NATIVE if function.kind == "scalar" else PythonUDFType.ARROW,
                    null_handling=FunctionNullHandling.SPECIAL,
                    side_effects=function.kind == "batch" and not is_planning,
                )


def remove_function(connection: duckdb.DuckDBPyConnection, name: str) -> None:
    for prefix in ("", POSITIONED_PREFIX):
        connection.remove_function(prefix + name)


def restore_cache_wrapper(function: Callable[..., Any], maxsize: int | None, typed: bool) -> Callable[..., Any]:
    """Stored function code refers to this by name."""
    return lru_cache(maxsize, typed)(function)


def _build_callable(caller: FunctionCaller, parameter_count: int, has_positions: bool) -> Callable[..., Any]:
    def call_with_arrays(*arrays: Any) -> Any:
        import numpy as np

        positions = arrays[0].to_numpy() if has_positions else np.full(len(arrays[0]), NO_POSITION)
        return caller.call_with_arrays(positions, *map(_convert_argument, arrays[has_positions:]))

    function: Callable[..., Any] = call_with_arrays
    if caller.function.kind == "scalar":
        function = partial(caller.call_with_values, *([] if has_positions else [NO_POSITION]))
    # DuckDB takes the parameter count from the signature.
    function.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [inspect.Parameter(f"argument_{index}", inspect.Parameter.POSITIONAL_ONLY) for index in range(parameter_count)]
    )
    return function


def _adapt_function(function: PythonFunction) -> dict[str, Callable[..., Any]]:
    """Returns the callables that DuckDB needs, by SQL name."""
    code = _load_code(function)
    match function.kind:
        case "scalar":
            return {function.name: code}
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


def _adapt_arrow_function(function: Callable[..., Any], name: str, return_type: str) -> Callable[..., Any]:
    import pyarrow as pa

    def call_with_arrays(*arrays: Any) -> Any:
        result = function(*arrays)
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
        batch = pa.RecordBatch.from_struct_array(rows)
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
