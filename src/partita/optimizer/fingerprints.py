"""Canonical fingerprints of the values that a query computes from one source row.

Two values with one fingerprint are equal in every row of a file version, in any job. A fingerprint ignores ids,
aliases, estimates, paths, unread columns, and how an expression is divided among projections.
"""

from collections.abc import Mapping

import msgspec
import xxhash

from partita.duckdb_adapter.reader_sql import format_schema_map
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, ClockValue, Expression, find_attributes
from partita.model.functions import POSITIONED_PREFIX
from partita.model.identifiers import fold_case
from partita.model.plan import Source

Fingerprints = Mapping[Attribute, str]


def compute_fingerprint(*parts: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(parts, order="sorted"))


def fingerprint_reader(source: Source) -> str:
    """Omits the options that only list the columns of Parquet files, since each column has its own fingerprint."""
    if source.generator_name:
        return compute_fingerprint(source.format, source.generator_identity, source.columns)
    if source.is_text:
        return compute_fingerprint(source.format, source.options, source.columns)
    options = {name: value for name, value in source.options.items() if name not in ("bound_schema", "hive_types")}
    stored_columns = (column for column in source.columns if column.name not in source.generated_column_names)
    if options.get("schema") == format_schema_map(stored_columns):
        options["schema"] = ""  # It still reads a missing column as NULL, whereas bound_schema fails.
    return compute_fingerprint(source.format, options)


def fingerprint_column(source: Source, column: Attribute) -> str:
    generation = (column.name in source.generated_column_names, source.column_expressions.get(column.name))
    return compute_fingerprint(fingerprint_reader(source), column.name, str(column.type), generation)


def fingerprint_expression(value: Expression, inputs: Fingerprints, context: PlanContext) -> str | None:
    """Returns None unless value is a function of inputs alone. A batch function also depends on its batch."""
    if isinstance(value, Attribute):
        return inputs.get(value)
    if not isinstance(value, Call):
        return None if isinstance(value, ClockValue) else compute_fingerprint(value.sql, str(value.type))
    function: object = value.fragments
    arguments = value.arguments
    if value.is_python:
        arguments = arguments[value.name.startswith(POSITIONED_PREFIX) :]
        function = context.function_identities.get(fold_case(value.name.removeprefix(POSITIONED_PREFIX)))
    parts = [function, str(value.type), *(fingerprint_expression(argument, inputs, context) for argument in arguments)]
    return None if None in parts else compute_fingerprint(*parts)


def is_repeatable(value: Expression, context: PlanContext) -> bool:
    """Whether every job computes the same value from the same attributes."""
    return fingerprint_expression(value, dict.fromkeys(find_attributes(value), ""), context) is not None
