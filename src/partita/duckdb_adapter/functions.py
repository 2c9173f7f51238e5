"""Registers a job's Python functions with a DuckDB connection."""

import inspect
import pickle
import sys
from collections.abc import Callable, Iterable
from typing import Any

import duckdb
from duckdb.func import FunctionNullHandling, PythonUDFType

from partita.model.errors import PermanentTaskError
from partita.model.functions import PythonFunction

PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


def register_functions(
    connection: duckdb.DuckDBPyConnection, functions: Iterable[PythonFunction], *, is_planning: bool = False
) -> None:
    """Makes each function callable from SQL under its name.

    A batch function is deterministic for the planner, but volatile during execution: otherwise DuckDB would call it on
    the distinct values of a dictionary or constant vector instead of on the rows.
    """
    for function in functions:
        implementation = _ADAPTERS[function.kind](_load_code(function), function.name)
        # DuckDB takes the parameter count from the signature.
        implementation.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
            [
                inspect.Parameter(f"argument_{index}", inspect.Parameter.POSITIONAL_ONLY)
                for index in range(len(function.parameter_types))
            ]
        )
        connection.create_function(
            function.name,
            implementation,
            [connection.sqltype(parameter_type) for parameter_type in function.parameter_types],
            connection.sqltype(function.return_type),
            type=PythonUDFType.NATIVE if function.kind == "scalar" else PythonUDFType.ARROW,
            null_handling=FunctionNullHandling.SPECIAL,
            side_effects=function.kind == "batch" and not is_planning,
        )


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


def _adapt_scalar_function(function: Callable[..., Any], name: str) -> Callable[..., Any]:
    """DuckDB's own NULL propagation forbids NULL results, so NULL arguments are handled here."""

    def call_with_values(*values: Any) -> Any:
        return None if any(value is None for value in values) else function(*values)

    return call_with_values


def _adapt_arrow_function(function: Callable[..., Any], name: str) -> Callable[..., Any]:
    def call_with_arrays(*arrays: Any) -> Any:
        result = function(*map(_convert_argument, arrays))
        if len(result) != len(arrays[0]):
            raise ValueError(f"function {name} returned {len(result)} values for {len(arrays[0])} rows")
        return result

    return call_with_arrays


def _adapt_batch_function(code: tuple[Callable[..., Any], Any], name: str) -> Callable[..., Any]:
    """The first row's list holds all output rows and the other lists are empty, so UNNEST yields each row once."""
    import pyarrow as pa

    function, declared_schema = code

    def call_with_rows(rows: Any) -> Any:
        batch = pa.RecordBatch.from_struct_array(_convert_argument(rows))
        output, output_schema = pa.table(function(batch)), declared_schema or batch.schema
        if output.schema.names != output_schema.names:
            raise ValueError(f"map_batches returned columns {output.schema.names}, expected {output_schema.names}")
        columns = [column.combine_chunks() for column in output.cast(output_schema).columns]
        output_rows = pa.StructArray.from_arrays(columns, names=output_schema.names)
        return pa.ListArray.from_arrays(pa.array([0] + [len(output_rows)] * len(rows), pa.int32()), output_rows)

    return call_with_rows


def _convert_argument(chunked_array: Any) -> Any:
    """An executor's connection exports BOOLEAN and HUGEINT as extension types, which PyArrow's kernels reject."""
    import pyarrow as pa

    def convert_type(data_type: Any, boolean_type: Any) -> Any:
        if pa.types.is_struct(data_type):
            return pa.struct([field.with_type(convert_type(field.type, boolean_type)) for field in data_type])
        if pa.types.is_large_list(data_type):
            return pa.large_list(data_type.value_field.with_type(convert_type(data_type.value_type, boolean_type)))
        if isinstance(data_type, pa.OpaqueType) and data_type.type_name == "hugeint":
            return pa.decimal128(38, 0)
        return boolean_type if isinstance(data_type, pa.Bool8Type) else data_type

    array = chunked_array.chunk(0) if chunked_array.num_chunks == 1 else chunked_array.combine_chunks()
    if (decimal_type := convert_type(array.type, pa.bool8())) != array.type:
        array = array.view(decimal_type)  # The two types have the same layout, but no cast.
    return array.cast(convert_type(array.type, pa.bool_()))


_ADAPTERS: dict[str, Callable[[Any, str], Callable[..., Any]]] = {
    "scalar": _adapt_scalar_function,
    "arrow": _adapt_arrow_function,
    "batch": _adapt_batch_function,
}
