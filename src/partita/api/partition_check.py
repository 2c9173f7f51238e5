"""Checks that a query gives the same rows on each partition separately as on the whole of its inputs.

A query that passes is then planned like any other, so this check can refuse a query but never change its result.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import duckdb

from partita.api.definition import Definition
from partita.duckdb_adapter.script import Script, parse_setup_statements
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute
from partita.ir.sharing import list_shared_ids
from partita.model.errors import PlanningError
from partita.model.functions import PythonFunction
from partita.model.plan import InputFile, ParquetOptions, Source
from partita.model.settings import JobSettings
from partita.optimizer.distribution.distribution import Distribution, derive_distribution
from partita.planner.planner import open_logical_plan
from partita.sources.resolve import resolve_source


def check_partial_query(
    query: str,
    input_keys: Mapping[Definition, tuple[str, ...]],
    statements: Sequence[str],
    functions: tuple[PythonFunction, ...],
) -> tuple[str, ...]:
    """input_keys holds each input's partition columns. Returns those of the result, or () if it loses them."""
    definitions = {definition.view_name: definition for definition in input_keys}

    def resolve_stub_source(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        if paths[0] not in definitions:
            return resolve_source(connection, function_name, paths, options)
        columns = definitions[paths[0]].columns
        return Source("parquet", paths[0], {}, columns, 1, 1, 1, {column.name: 1.0 for column in columns}), ()

    views = [f"CREATE VIEW {name} AS FROM read_parquet('{name}')" for name in definitions]
    script = Script(parse_setup_statements(";\n".join([*statements, *views])), query, "", ParquetOptions(), functions)
    with open_logical_plan(script, JobSettings(), resolve_stub_source) as (root, _, context):
        checker = _Checker({definition.view_name: keys for definition, keys in input_keys.items()}, context)
        for shared_id in list_shared_ids(root, context):
            context.shared[shared_id] = checker.annotate_shared_subplan(context.shared[shared_id])
        output = op.transform_bottom_up(root, checker.check_operator)
        assert isinstance(output, op.Output)
        hash_keys = derive_distribution(output.child, context).hash_keys
    key_names = [
        [name for name, column in zip(output.names, output.columns, strict=True) if column in members]
        for members in hash_keys
    ]
    return tuple(names[0] for names in key_names) if all(key_names) else ()


class _Checker:
    """A Shuffle here moves no rows. It only states a distribution in the form that derive_distribution reads."""

    def __init__(self, keys_by_view: Mapping[str, tuple[str, ...]], context: PlanContext) -> None:
        self._keys_by_view = keys_by_view
        self._context = context

    def annotate_shared_subplan(self, root: op.Operator) -> op.Operator:
        operator = op.transform_bottom_up(root, self.check_operator)
        distribution = derive_distribution(operator, self._context)
        if distribution.is_single:
            return op.Shuffle(operator, "broadcast")
        return op.Shuffle(operator, "hash", tuple(min(keys, key=lambda key: key.id) for keys in distribution.hash_keys))

    def check_operator(self, operator: op.Operator) -> op.Operator:
        inputs = [derive_distribution(child, self._context) for child in operator.children]
        match operator:
            case op.Scan() if operator.source.description in self._keys_by_view:
                attributes = {attribute.name: attribute for attribute in operator.attributes}
                keys = tuple(attributes[name] for name in self._keys_by_view[operator.source.description])
                return replace(operator, bucket_keys=keys)
            case op.Scan():  # A file that the query names itself is read whole for every partition.
                return op.Shuffle(operator, "broadcast")
            case op.Aggregate() | op.Window() | op.TopK() if not inputs[0].keeps_groups_together(operator.keys):
                raise _build_grouping_error(operator, inputs[0])
            case op.Join():
                _check_join(operator, *inputs)
            case op.UnionAll() if not all(distribution.is_single for distribution in inputs):
                return _annotate_union(operator, inputs)
        return operator


def _check_join(join: op.Join, left: Distribution, right: Distribution) -> None:
    if left.is_single or right.is_single:
        # The unmatched rows of a side that every partition sees would be returned once for each partition.
        is_valid = join.is_symmetric
        is_valid |= right.is_single and (left.is_single or join.kind != "full")
    else:
        is_valid = 0 < len(left.hash_keys) == len(right.hash_keys) and all(
            any(key.left in left_keys and key.right in right_keys for key in join.keys)
            for left_keys, right_keys in zip(left.hash_keys, right.hash_keys, strict=True)
        )
    if not is_valid:
        raise PlanningError(
            f"partial_sql would miss matches: the sides of a join are {_describe_distribution(left)} and "
            f"{_describe_distribution(right)}, but the join does not compare those columns, with equal types, for "
            "equality. Repartition both inputs by the join keys, or use Session.sql, which partitions by itself."
        )


def _annotate_union(union: op.UnionAll, inputs: Sequence[Distribution]) -> op.Operator:
    if any(distribution.is_single for distribution in inputs):
        raise PlanningError(
            "partial_sql would repeat constant rows or a grand total in every partition. Use Session.sql."
        )
    key_indexes = {
        tuple(next((i for i, origin in enumerate(origins) if origin in keys), None) for keys in distribution.hash_keys)
        for origins, distribution in zip(union.origins, inputs, strict=True)
    }
    indexes = key_indexes.pop()
    if key_indexes or None in indexes:
        return union
    return op.Shuffle(union, "hash", tuple(union.outputs[index] for index in indexes if index is not None))


def _build_grouping_error(operator: op.Aggregate | op.Window | op.TopK, distribution: Distribution) -> PlanningError:
    verb = "aggregates or deduplicates" if isinstance(operator, op.Aggregate) else "ranks, limits or deduplicates"
    scope = f"by ({_format_names(operator.keys)})" if operator.keys else "over all rows"
    input_names = {attribute.name for members in distribution.hash_keys for attribute in members}
    if input_names & {key.name for key in operator.keys}:
        scope += " as the query computes it"
    remedy = "Repartition by that key, or use" if operator.keys else "Use"
    return PlanningError(
        f"partial_sql would return wrong rows: the query {verb} {scope}, but its input is "
        f"{_describe_distribution(distribution)}. {remedy} Session.sql, which partitions by itself."
    )


def _describe_distribution(distribution: Distribution) -> str:
    if distribution.is_single:
        return "whole in every partition"
    keys = [min(members, key=lambda attribute: attribute.id) for members in distribution.hash_keys]
    return f"partitioned by ({_format_names(keys)})" if keys else "not partitioned by any column"


def _format_names(attributes: Sequence[Attribute]) -> str:
    return ", ".join(attribute.name for attribute in attributes)
