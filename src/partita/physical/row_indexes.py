"""Prints operators so that they identify rows by index, instead of copying columns that they only pass through."""

from collections.abc import Mapping
from dataclasses import replace

from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.expressions import Attribute, find_attributes, format_list
from partita.ir.operators import Operator, Project, Shuffle, Window
from partita.ir.types import BIGINT, ScalarType, contains_type
from partita.model import thresholds
from partita.model.plan import ROW_INDEX_COLUMN

ROW_INDEX = Attribute(0, ROW_INDEX_COLUMN, BIGINT, 8)


def build_indexed_select(root: Operator, inputs: Mapping[Operator, Select], index_sql: str) -> Select:
    """Adds ROW_INDEX to the first input, which is the leftmost leaf, and carries it up to root."""
    leaf, leaf_select = next(iter(inputs.items()))
    indexed_select = replace(leaf_select, values={**leaf_select.values, ROW_INDEX: index_sql})
    return build_select(_carry_row_index(root, leaf), {**inputs, leaf: indexed_select}.get)


def find_wide_window_input(operator: Operator) -> Shuffle | None:
    """Returns the exchange below a chain of windows and projections, if the chain ignores most of its bytes."""
    leaf, operands = operator, set[Attribute]()
    while isinstance(leaf, Window | Project):
        operands |= find_attributes(*(leaf.operands if isinstance(leaf, Window) else leaf.definitions.values()))
        leaf = leaf.child
    if not isinstance(operator, Window) or not isinstance(leaf, Shuffle):
        return None
    if any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in list_window_results(operator, leaf)):
        return None  # The results pass through Arrow.
    payload_bytes = sum(attribute.width for attribute in leaf.attributes if attribute not in operands)
    return leaf if payload_bytes >= thresholds.WIDE_VALUE_BYTES else None


def list_window_results(window: Operator, leaf: Operator) -> list[Attribute]:
    return [attribute for attribute in window.attributes if attribute not in leaf.attributes]


def format_window_query(window: Operator, leaf: Shuffle, leaf_select: Select) -> str:
    """Computes the windows from the columns that they read. The executor attaches the results to the exchange's rows.

    DuckDB's external sort holds a fixed number of rows in memory, so it cannot spill a large key of wide rows.
    """
    indexed = build_indexed_select(window, {leaf: leaf_select}, ROW_INDEX_COLUMN)
    results = format_list(list_window_results(window, leaf))
    return f"SELECT {results} FROM {indexed.format_source()} ORDER BY {ROW_INDEX.sql} ASC"


def _carry_row_index(operator: Operator, leaf: Operator) -> Operator:
    if operator is leaf:
        return Project(leaf, (*leaf.attributes, ROW_INDEX), {})
    operator = operator.replace_children([_carry_row_index(operator.children[0], leaf), *operator.children[1:]])
    return replace(operator, outputs=(*operator.outputs, ROW_INDEX)) if isinstance(operator, Project) else operator
