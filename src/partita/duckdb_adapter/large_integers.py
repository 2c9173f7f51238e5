"""Fails a job whose output would round an integer of its input. Parquet stores a source's HUGEINT as DOUBLE."""

from collections.abc import Mapping
from dataclasses import replace

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.error_texts import ROUNDED_VALUE_PREFIX
from partita.duckdb_adapter.type_members import HUGEINT_NAME
from partita.ir.expressions import (
    Expression,
    build_call,
    build_case,
    build_cast,
    build_infix,
    build_integer,
    build_string,
)
from partita.ir.quoting import quote_identifier
from partita.ir.types import (
    DOUBLE,
    HUGEINT,
    VARCHAR,
    ArrayType,
    DataType,
    ListType,
    MapType,
    ScalarType,
    StructType,
    TupleType,
    UnionType,
)
from partita.model.errors import PlanningError
from partita.model.plan import Source

_EXAMPLE_LENGTH = 60
_REMEDY = "Cast it in the query to BIGINT, UBIGINT or VARCHAR."


def find_large_integer_columns(query: str, tables: Mapping[str, Source], binder: Binder) -> list[int]:
    """Returns the indexes of the result columns that have a HUGEINT from a source, other than by a sum."""
    columns = [
        (name, column)
        for name, source in tables.items()
        for column in source.columns
        if HUGEINT_NAME.search(column.type)
    ]
    if not columns:
        return []

    def list_result_types(probe_type: str) -> list[str]:
        """Binds query with probe_type in place of the sources' HUGEINT. Returns no types if that fails."""
        binder.run_statement("BEGIN")
        try:
            for name, column in columns:
                sql_type = HUGEINT_NAME.sub(probe_type, column.type)
                binder.run_statement(f"ALTER TABLE {name} ALTER {quote_identifier(column.name)} TYPE {sql_type}")
            return [sql_type for _, sql_type in binder.describe_query(query)]
        except PlanningError:  # The caller reports an invalid query.
            return []
        finally:
            binder.run_statement("ROLLBACK")

    # UINTEGER fits both BIGINT and UBIGINT. FLOAT prevails where those two make a HUGEINT anyway, but has no bit
    # operators. Its sum is DOUBLE. If its probe fails, nothing tells a sum from a source's value, so both are checked.
    types = list_result_types("HUGEINT")
    narrowed_types, float_types = list_result_types("UINTEGER") or types, list_result_types("FLOAT")
    return [
        index
        for index, sql_type in enumerate(types)
        if HUGEINT_NAME.search(sql_type)
        and (
            len(HUGEINT_NAME.findall(narrowed_types[index])) < len(HUGEINT_NAME.findall(sql_type))
            or not float_types
            or float_types[index].count("FLOAT") > sql_type.count("FLOAT")
        )
    ]


def build_rounding_check(value: Expression, column_name: str) -> Expression:
    """Returns an expression that equals value, and raises an error if DOUBLE cannot hold one of its HUGEINTs."""
    stored_value = build_cast(build_cast(value, _derive_stored_type(value.type)), value.type, "TRY_CAST")
    message_parts: list[Expression] = [
        build_string(f"{ROUNDED_VALUE_PREFIX}value "),
        build_call("left", [build_cast(value, VARCHAR), build_integer(_EXAMPLE_LENGTH)], VARCHAR),
        build_string(f' of column "{column_name}", because Parquet stores HUGEINT as DOUBLE. {_REMEDY}'),
    ]
    error = build_call("error", [build_call("concat", message_parts, VARCHAR)], ScalarType.NULL)
    return build_case([(build_infix("IS DISTINCT FROM", [stored_value, value]), build_cast(error, value.type))], value)


def _derive_stored_type(data_type: DataType) -> DataType:
    match data_type:
        case ListType() | ArrayType():
            return replace(data_type, element=_derive_stored_type(data_type.element))
        case MapType():
            return MapType(_derive_stored_type(data_type.key), _derive_stored_type(data_type.value))
        case StructType() | TupleType() | UnionType():
            return replace(data_type, members=tuple(map(_derive_stored_type, data_type.members)))
    return DOUBLE if data_type == HUGEINT else data_type
