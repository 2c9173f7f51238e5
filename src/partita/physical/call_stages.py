"""Gives a stage of its own to each call of a Python function that needs a resource, or is cached.

    Project(rows, result = f(text))  becomes  rows LEFT JOIN f(one text for each digest) ON the digest of text

The call's stage receives only arguments and their digests. Wide source columns are read again by position.
With a cache, the digests that retained runs hold are removed before the call, and their results join the new ones.
"""

from collections.abc import Sequence, Set
from dataclasses import dataclass, replace

from partita.duckdb_adapter.function_properties import has_exact_equality
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    Attribute,
    Call,
    Expression,
    SortKey,
    build_call,
    build_case,
    build_cast,
    build_formula,
    build_infix,
    build_integer,
    build_sort_key,
    build_string,
    find_attributes,
    substitute_attributes,
    walk_expression,
)
from partita.ir.members import split_row_steps
from partita.ir.sharing import (
    copy_operator,
    list_open_recursion_ids,
    list_shared_ids,
    replace_expressions,
    share_operator,
    walk_plan,
)
from partita.ir.types import BIGINT, BLOB, BOOLEAN, UBIGINT, VARCHAR, ScalarType, contains_type, is_nested, walk_type
from partita.model import thresholds
from partita.model.identifiers import fold_case
from partita.model.plan import POSITION_COLUMN, ROW_GROUP_ID_COLUMN
from partita.model.state import StatePolicy
from partita.optimizer.distribution.distribution import derive_distribution
from partita.optimizer.estimates import estimate_width
from partita.optimizer.logical.isolate_python_calls import isolate_operator_calls
from partita.optimizer.pruning import prune_plan
from partita.physical.call_caches import CacheBuilder, find_cache
from partita.physical.function_positions import expose_position
from partita.physical.retention import find_retained_derivation

_DIGEST_BYTES = 32
_MISSING_RESULT_MESSAGE = "internal error: the stage of a Python function has returned no result for a row"


def separate_calls(root: op.Operator, context: PlanContext, state_policy: StatePolicy) -> op.Operator:
    """root has all its Shuffles. A call that stays in its stage restricts that whole stage to the matching workers."""
    separator = _Separator(context, state_policy)
    if not any(map(separator.has_staged_call, walk_plan(root, context))):
        return root
    for rewrite in (separator.isolate_calls, separator.rewrite_operator):
        for shared_id in list_shared_ids(root, context):
            context.shared[shared_id] = rewrite(context.shared[shared_id])
        root = prune_plan(rewrite(root), context)
    return root


@dataclass(frozen=True)
class _Consumers:
    """What the operators above one operator, in its stage, rely on."""

    keys: frozenset[Attribute] = frozenset()
    needs_distribution: bool = False
    is_limited: bool = False
    """A LIMIT may end the scan early."""
    is_retained: bool = False


@dataclass(frozen=True)
class _SourceColumns:
    """The columns of rows that a Fetch can read again."""

    rows: op.Operator
    position: Attribute | None = None
    reader: op.Scan | op.Fetch | None = None
    columns: tuple[Attribute, ...] = ()


@dataclass(frozen=True)
class _Separator:
    context: PlanContext
    state_policy: StatePolicy

    def has_staged_call(self, operator: op.Operator) -> bool:
        return any(map(self._is_staged, operator.operands))

    def _is_staged(self, value: Expression) -> bool:
        functions = (self.context.functions.get(fold_case(call.name)) for call in _list_python_calls(value))
        needs_stage = any(
            item and (item.resources or (item.is_cached and self.context.plans_cache)) for item in functions
        )
        return needs_stage and bool(find_attributes(value))

    def isolate_calls(self, operator: op.Operator) -> op.Operator:
        """Moves the calls into Projects of their own, also those that later rules have merged into other values."""
        operator = op.map_children(operator, self.isolate_calls)
        if not self.has_staged_call(operator):
            return operator
        if isinstance(operator, op.Aggregate | op.Window | op.Unnest):
            values = {value: self.context.create_attribute("argument", value) for value in operator.operands}
            values = {value: attribute for value, attribute in values.items() if self._is_staged(value)}
            rows = op.extend_operator(operator.child, {attribute: value for value, attribute in values.items()})
            operator = replace_expressions(replace(operator, child=op.Operator()), lambda item: values.get(item, item))
            assert isinstance(operator, op.Operator)
            return operator.replace_children([isolate_operator_calls(rows, {}, self.context)])
        return isolate_operator_calls(operator, {}, self.context)

    def rewrite_operator(self, operator: op.Operator, consumers: _Consumers = _Consumers()) -> op.Operator:
        child_consumers = self._describe_consumers(operator, consumers)
        if not isinstance(operator, op.Project) or not self.has_staged_call(operator):
            return op.map_children(operator, lambda child: self.rewrite_operator(child, child_consumers))
        project = replace(operator, child=self.rewrite_operator(operator.child, child_consumers))
        provided = derive_distribution(project, self.context)
        keys = [sorted(members & consumers.keys or members, key=lambda a: a.id) for members in provided.hash_keys]
        if (
            consumers.is_limited
            or (
                consumers.is_retained
                and not any(find_cache(_split_guards(v)[1], self.context) for v in project.operands)
            )
            or any(len(members & consumers.keys) > 1 for members in provided.hash_keys)
            or any(contains_type(a.type, ScalarType.VARIANT) for a in (*project.child.attributes, *project.outputs))
            or isinstance(split_row_steps(project)[0], op.Tee)
            or list_open_recursion_ids(project, self.context)
        ):
            return project
        rows = self._separate_definitions(project)
        if not consumers.needs_distribution:
            return rows
        if provided.is_single:
            return op.Shuffle(rows, "broadcast")
        if provided.range_key:
            return op.Shuffle(rows, "range", (provided.range_key,))
        return op.Shuffle(rows, "hash", tuple(members[0] for members in keys)) if keys else rows

    def _describe_consumers(self, operator: op.Operator, consumers: _Consumers) -> _Consumers:
        """Returns those of the operator's children."""
        keys: Sequence[Attribute] = ()
        match operator:
            case op.Shuffle():
                may_retain = self.state_policy in ("reuse", "rebuild") and not self.context.has_fixed_plan
                is_retained = may_retain and find_retained_derivation(operator, self.context)
                return _Consumers(is_retained=bool(is_retained))
            case op.Project():
                origins = (operator.definitions.get(key, key) for key in consumers.keys)
                return replace(consumers, keys=frozenset(item for item in origins if isinstance(item, Attribute)))
            case op.TopK(is_partial=True):
                is_limited = not operator.keys and [k.attribute.name for k in operator.orders[:1]] in (
                    [],
                    [POSITION_COLUMN],
                )
                return replace(consumers, is_limited=is_limited)
            case op.Filter() | op.Unnest() | op.Tee() | op.Aggregate(is_partial=True):
                return consumers
            case op.Output():
                return _Consumers(frozenset(operator.bucket_keys), bool(operator.bucket_keys or operator.orders))
            case op.Aggregate() | op.Window() | op.TopK():
                keys = operator.keys
            case op.Join():
                keys = [attribute for key in operator.keys for attribute in (key.left, key.right)]
            case op.UnionAll():
                keys = [
                    origins[operator.outputs.index(key)]
                    for origins in operator.origins
                    for key in operator.hash_keys
                    if key in operator.outputs
                ]
        return replace(consumers, keys=consumers.keys.union(keys), needs_distribution=True)

    def _separate_definitions(self, project: op.Project) -> op.Operator:
        """Pruning merges independent Projects, so there may be several calls."""
        rows, definitions = project.child, dict(project.definitions)
        for result in [attribute for attribute, value in definitions.items() if self._is_staged(value)]:
            value = definitions.pop(result)
            needed = find_attributes(*definitions.values(), *project.outputs)
            rows = self._join_results(rows, result, value, [a for a in rows.attributes if a in needed])
        return op.Project(rows, project.outputs, definitions)

    def _join_results(
        self, rows: op.Operator, result: Attribute, value: Expression, kept: Sequence[Attribute]
    ) -> op.Operator:
        """Returns rows with the attributes kept and result."""
        context, source = self.context, self._find_source_columns(rows)
        guards, call = _split_guards(value)
        arguments, call = self._extract_arguments(call)
        fingerprint = find_cache(call, context)
        inputs = find_attributes(*arguments.values())
        digest = Attribute(context.allocate_id(), "digest", BLOB, _DIGEST_BYTES)
        rows = op.extend_operator(source.rows, {digest: _build_digest(list(arguments.values()), guards)})
        fetched_inputs, fetched_outputs = (self._select_fetched(source, values) for values in (inputs, set(kept)))
        carried = inputs.difference(fetched_inputs) | set(kept).difference(fetched_outputs)
        carried |= {source.position} if source.position and (fetched_inputs or fetched_outputs) else set()
        rows = op.Project(rows, (digest, *(a for a in rows.attributes if a in carried)), {})
        rows = share_operator(op.Shuffle(rows, "hash", (digest,)), context)

        requests: op.Operator = op.Filter(rows, (_is_requested(digest),))
        cache = fingerprint and CacheBuilder(fingerprint, requests, digest, result, call, context)
        # Partial, so that tasks can divide the rows of a frequent argument.
        requests = op.TopK(cache.select_misses() if cache else requests, (digest,), (), 1, is_partial=True)
        requests = op.extend_operator(_fetch_columns(requests, source, fetched_inputs), arguments)
        requests = op.Shuffle(requests, "hash", (digest,))
        if cache:
            results = cache.add_results(requests, is_purge=self.state_policy == "purge")
        else:
            results = op.Shuffle(op.Project(requests, (digest, result), {result: call}), "hash", (digest,))
            results = op.TopK(results, (digest,), (), 1)
        unique_results, copies = copy_operator(results, context)

        joined = op.Join(rows, unique_results, "left", keys=(op.JoinKey(digest, copies[digest]),))
        is_missing = build_formula("{0} AND {1} IS NULL", [_is_requested(digest), copies[digest]], BOOLEAN)
        failure = build_cast(build_call("error", [build_string(_MISSING_RESULT_MESSAGE)], NULL.type), result.type)
        rows = op.extend_operator(joined, {result: build_case([(is_missing, failure)], copies[result])})
        return _fetch_columns(rows, source, fetched_outputs)

    def _extract_arguments(self, call: Expression) -> tuple[dict[Attribute, Expression], Expression]:
        """Returns the definitions of new attributes, and call in terms of those. Constants stay in the call."""
        if isinstance(call, Call) and call.is_python:
            values = [argument for argument in call.arguments if find_attributes(argument)]
            attributes = {value: self.context.create_attribute("argument", value) for value in values}
            call = replace(call, arguments=tuple(attributes.get(argument, argument) for argument in call.arguments))
        else:  # TRY, or a function with a lambda.
            inputs = dict.fromkeys(node for node in walk_expression(call) if isinstance(node, Attribute))
            copies = {attribute: self.context.copy_attribute(attribute) for attribute in inputs}
            return {copy: attribute for attribute, copy in copies.items()}, substitute_attributes(call, copies)
        return {attribute: value for value, attribute in attributes.items()}, call

    def _find_source_columns(self, rows: op.Operator) -> _SourceColumns:
        if (exposed := expose_position(rows, self.context)) is None:
            return _SourceColumns(rows)
        reader = next(node for node in op.walk_operators(exposed[0]) if isinstance(node, op.Scan | op.Fetch))
        if not reader.source.has_row_groups:
            return _SourceColumns(rows)
        columns = reader.outputs if isinstance(reader, op.Scan) else reader.fetched
        stored = tuple(column for column in columns if column.name not in (POSITION_COLUMN, ROW_GROUP_ID_COLUMN))
        return _SourceColumns(*exposed, reader, stored)

    def _select_fetched(self, source: _SourceColumns, attributes: Set[Attribute]) -> tuple[Attribute, ...]:
        columns, mode = tuple(a for a in source.columns if a in attributes), self.context.settings.late_materialization
        is_wide = estimate_width(columns) >= thresholds.WIDE_VALUE_BYTES
        return columns if mode == "on" or (mode == "auto" and is_wide) else ()


def _list_python_calls(value: Expression) -> list[Call]:
    return [node for node in walk_expression(value) if isinstance(node, Call) and node.is_python]


def _split_guards(value: Expression) -> tuple[list[Expression], Expression]:
    """Undoes the CASE of isolate_python_calls, whose conditions are never NULL."""
    match value:
        case Call(name="CASE", arguments=(guard, call, default)) if default == build_cast(NULL, value.type):
            return [guard], call
    return [], value


def _build_digest(arguments: Sequence[Expression], guards: Sequence[Expression]) -> Expression:
    """A row that fails the guards evaluates no argument. It gets a shorter value, which only spreads such rows."""
    # A sort key tells all unequal values apart, and the text those that are equal but differ, such as 0.0 and -0.0.
    inexact = [a for a in arguments if not all(has_exact_equality(t) or is_nested(t) for t in walk_type(a.type))]
    parts = [*arguments, *(build_cast(argument, VARCHAR) for argument in inexact)]
    placeholders = {Attribute(-1 - index, "", part.type, 0): part for index, part in enumerate(parts)}
    key = substitute_attributes(build_sort_key(list(map(SortKey, placeholders))), placeholders)
    digest = build_call("unhex", [build_call("sha256", [key], VARCHAR)], BLOB)
    if not guards:
        return digest
    row_hash = build_call("hash", sorted(find_attributes(*arguments), key=lambda attribute: attribute.id), UBIGINT)
    return build_case(
        [(build_infix("AND", guards), digest)], build_call("encode", [build_cast(row_hash, VARCHAR)], BLOB)
    )


def _is_requested(digest: Attribute) -> Expression:
    return build_infix("=", [build_call("octet_length", [digest], BIGINT), build_integer(_DIGEST_BYTES, BIGINT)])


def _fetch_columns(rows: op.Operator, source: _SourceColumns, columns: tuple[Attribute, ...]) -> op.Operator:
    if not (columns and source.position and source.reader):
        return rows
    rows = op.Project(rows, tuple(attribute for attribute in rows.attributes if attribute not in columns), {})
    positions = op.Shuffle(rows, "position", (source.position,))
    return op.Fetch(positions, source.position, columns, source.reader.source_index, source.reader.source)
