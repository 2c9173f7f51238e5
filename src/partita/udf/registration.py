"""Registers a job's Python functions with a DuckDB connection."""

import inspect
import pickle
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import accumulate
from pathlib import Path
from typing import TYPE_CHECKING, Any

import duckdb
from duckdb.func import FunctionNullHandling, PythonUDFType

from partita.duckdb_adapter.type_members import get_children
from partita.model.call_record import NO_POSITION
from partita.model.errors import PermanentTaskError
from partita.model.functions import POSITIONED_PREFIX, RETRIED_PREFIX, SINGLE_ROW_SUFFIX, PythonFunction
from partita.udf.arguments import (
    CHECKED_PREFIX,
    call_with_exact_arguments,
    format_checking_macro,
)
from partita.udf.calls import FunctionCaller, ResultTypeError, check_result, register_files

if TYPE_CHECKING:
    from partita.udf.results import ResultConverter


def register_functions(
    connection: duckdb.DuckDBPyConnection,
    functions: Sequence[PythonFunction],
    job_directory: Path | None = None,
    *,
    is_planning: bool = False,
) -> None:
    """Makes each function callable from SQL under its name. Without job_directory, it reads its original files.

    A batch function is deterministic for the planner, but volatile during execution: otherwise DuckDB would call it on
    the distinct values of a dictionary or constant vector instead of on the rows.
    """
    for function in functions:
        if function.kind == "generator":
            continue
        if is_planning:
            from partita.udf.process import FunctionProcess

            process = FunctionProcess(partial(_load_callables, function, job_directory), function)
            callables = {name: partial(process.call_function, name) for name in _list_variants(function)}
        else:
            callables = _load_callables(function, job_directory, connection)
        parameter_types = list(map(connection.sqltype, function.parameter_types))
        for name, implementation in callables.items():
            has_positions = name.startswith(POSITIONED_PREFIX)
            types: list[Any] = [duckdb.sqltypes.UBIGINT] * has_positions + parameter_types
            # The planner must see the call itself, not the expansion of a macro.
            macro = None if is_planning else format_checking_macro(function, name, types)
            checked_implementation = partial(call_with_exact_arguments, function, implementation, has_positions)
            types = [duckdb.sqltypes.VARCHAR] * bool(macro) + types
            connection.create_function(
                CHECKED_PREFIX + name if macro else name,
                _set_parameter_count(checked_implementation if macro else implementation, len(types)),
                types,
                connection.sqltype(function.return_type),
                type=PythonUDFType.NATIVE if function.kind == "scalar" else PythonUDFType.ARROW,
                null_handling=FunctionNullHandling.SPECIAL,
                side_effects=function.kind == "batch" and not is_planning,
            )
            if macro:
                connection.execute(macro)


def apply_time_zone(connection: duckdb.DuckDBPyConnection, functions: Iterable[PythonFunction]) -> None:
    """Registers the planner's scalar functions again, because their arguments keep the zone of the registration."""
    for function in functions:
        if function.kind == "scalar":
            remove_function(connection, function.name)
            register_functions(connection, [function], is_planning=True)


def remove_function(connection: duckdb.DuckDBPyConnection, name: str) -> None:
    for prefix in ("", POSITIONED_PREFIX):
        connection.remove_function(prefix + name)
    with suppress(duckdb.InvalidInputException):  # Only a cached function has this variant.
        connection.remove_function(RETRIED_PREFIX + name)


def _list_variants(function: PythonFunction) -> list[str]:
    suffixes = ("", SINGLE_ROW_SUFFIX) if function.kind == "batch" else ("",)
    prefixes = ("", POSITIONED_PREFIX, *[RETRIED_PREFIX] * function.is_cached)
    return [prefix + function.name + suffix for suffix in suffixes for prefix in prefixes]


def _load_callables(
    function: PythonFunction, job_directory: Path | None, connection: duckdb.DuckDBPyConnection | None = None
) -> dict[str, "partial[Any]"]:
    """Returns the callables that DuckDB needs, by SQL name."""
    from partita.udf.results import build_converter

    code, file_paths = load_function(function, job_directory)
    return_type = duckdb.sqltype(function.return_type, connection=connection)
    callables: dict[str, partial[Any]] = {}
    for name in _list_variants(function):
        has_positions, is_retry = name.startswith(POSITIONED_PREFIX), name.startswith(RETRIED_PREFIX)
        if function.kind == "scalar":
            caller = FunctionCaller(function, code, file_paths, build_converter(return_type).convert_value, is_retry)
            callables[name] = partial(caller.call_with_values, *([] if has_positions else [NO_POSITION]))
            continue
        if function.kind == "arrow":
            implementation = _adapt_arrow_function(code, function, build_converter(return_type))
        else:
            implementation = _adapt_batch_function(
                code[0], code[1], build_column_converters(return_type), is_single_row=name.endswith(SINGLE_ROW_SUFFIX)
            )
        callables[name] = partial(
            _call_with_arrays, FunctionCaller(function, implementation, file_paths, None, is_retry), has_positions
        )
    return callables


def _call_with_arrays(caller: FunctionCaller, has_positions: bool, *arrays: Any) -> Any:
    import numpy as np

    positions = arrays[0].to_numpy() if has_positions else np.full(len(arrays[0]), NO_POSITION)
    return caller.call_with_arrays(positions, *map(_convert_argument, arrays[has_positions:]))


def _set_parameter_count(function: "partial[Any]", parameter_count: int) -> Callable[..., Any]:
    """DuckDB takes the parameter count from the signature."""
    function.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [inspect.Parameter(f"argument_{index}", inspect.Parameter.POSITIONAL_ONLY) for index in range(parameter_count)]
    )
    return function


def load_function(function: PythonFunction, job_directory: Path | None) -> tuple[Any, dict[str, str]]:
    """Returns its unpickled code, and the paths of its files by name."""
    file_paths = {
        file.name: str(job_directory / function.file_directory / file.name) if job_directory else file.path
        for file in function.files
    }
    register_files(function, file_paths)
    try:
        return _unpickle_code(function.name, function.code), file_paths
    except (MemoryError, PermanentTaskError):
        raise
    except Exception as error:  # The top level of a module may raise anything.
        raise PermanentTaskError(
            f"function {function.name} cannot be loaded: {type(error).__name__}: {error}. "
            "Give every worker the packages, files and environment variables that its modules need."
        ) from error


@cache
def _unpickle_code(_name: str, code: bytes) -> Any:
    """A function is loaded once in each process, because it may have changed the variables of its modules since."""
    return pickle.loads(code)


def _adapt_arrow_function(
    code: Callable[..., Any], function: PythonFunction, converter: "ResultConverter"
) -> Callable[..., Any]:
    import pyarrow as pa

    def call_with_arrays(*arrays: Any) -> Any:
        result = code(*arrays)
        if isinstance(result, pa.Table) and result.num_columns == 1:
            result = result[0]
        values = check_result(converter.convert_column, result)
        if len(values) != len(arrays[0]):
            raise ResultTypeError(f"function {function.name} returned {len(values)} values for {len(arrays[0])} rows")
        # DuckDB casts strings to every other return type.
        return values.cast(pa.json_()) if function.return_type.upper() == "JSON" else values

    return call_with_arrays


def _adapt_batch_function(
    function: Callable[..., Any], schema: Any, converters: Sequence["ResultConverter"], *, is_single_row: bool
) -> Callable[..., Any]:
    """The first row of each batch gets a list of all output rows, and the others an empty list, for UNNEST."""
    import pyarrow as pa

    def call_with_rows(rows: Any) -> Any:
        batch = pa.RecordBatch.from_struct_array(rows)
        batches = [batch.slice(index, 1) for index in range(len(batch))] if is_single_row else [batch]
        outputs = [convert_table(function(item), schema or item.schema, converters) for item in batches]
        offsets = accumulate([0, *map(len, outputs), *[0] * (len(batch) - len(outputs))])
        output = pa.concat_tables(outputs)
        output_rows = pa.StructArray.from_arrays([column.combine_chunks() for column in output], output.schema.names)
        return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), output_rows)

    return call_with_rows


def build_column_converters(return_type: duckdb.sqltypes.DuckDBPyType) -> list["ResultConverter"]:
    """return_type is that of a batch function or generator, a list of rows."""
    from partita.udf.results import build_converter

    return list(map(build_converter, get_children(get_children(return_type)["child"]).values()))


def convert_table(result: Any, schema: Any, converters: Sequence["ResultConverter"]) -> Any:
    """Returns a Table with schema. result is a RecordBatch, a Table or columns by name."""
    import pyarrow as pa

    if hasattr(result, "keys"):  # A dict or a pandas.DataFrame.
        names, columns = list(result.keys()), [result[name] for name in result.keys()]  # noqa: SIM118
    else:
        table = pa.table(result)
        names, columns = table.schema.names, table.columns
    if not names and not (hasattr(result, "__len__") and len(result)):  # Built from an empty list of rows.
        return schema.empty_table()
    if names != schema.names:
        raise ValueError(f"the function returned columns {names}, expected {schema.names}")
    arrays = [
        check_result(partial(converter.convert_column, target=field.type), column)
        for converter, field, column in zip(converters, schema, columns, strict=True)
    ]
    return pa.Table.from_arrays(arrays, schema=schema)


def _convert_argument(chunked_array: Any) -> Any:
    from partita.udf.arrow_arguments import convert_to_default_type

    return convert_to_default_type(
        chunked_array.chunk(0) if chunked_array.num_chunks == 1 else chunked_array.combine_chunks()
    )
