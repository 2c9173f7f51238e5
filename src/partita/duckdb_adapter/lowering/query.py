"""Converts DuckDB's bound logical plan to operators. A node that is not known here is refused."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.bound_expressions import (
    ROW_IDENTITY_NAME,
    ExpressionReader,
    find_variable_index,
    refuse_construct,
)
from partita.duckdb_adapter.bound_query import BoundQuery, TableKey, name_statement
from partita.duckdb_adapter.constants import read_constant
from partita.duckdb_adapter.large_integers import build_rounding_check
from partita.duckdb_adapter.lowering.aggregates import lower_aggregate, lower_distinct, lower_window
from partita.duckdb_adapter.lowering.joins import build_union, lower_join, lower_set_operation
from partita.duckdb_adapter.lowering.output_order import apply_order_guarantee
from partita.duckdb_adapter.lowering.reader_casts import apply_reader_casts
from partita.duckdb_adapter.lowering.recursion import lower_recursive_cte, lower_recursive_reference
from partita.duckdb_adapter.lowering.relation import Relation, select_columns
from partita.duckdb_adapter.lowering.variables import add_variable_guard, join_condition_variables
from partita.duckdb_adapter.randomness import RANDOM_FUNCTIONS
from partita.duckdb_adapter.readers import SOURCE_TABLE_PREFIX
from partita.duckdb_adapter.types import read_type
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    SortKey,
    append_orders,
    build_call,
    build_cast,
    build_coalesce,
    build_infix,
    build_integer,
    build_null_test,
    build_sort_key,
    build_string,
    contains_python_call,
    find_attributes,
    format_list,
    get_integer_value,
)
from partita.ir.operators import (
    SMALL_RELATION_BYTES,
    TEXT_VARIABLE_NAME,
    Constant,
    DomainScan,
    Filter,
    Join,
    Operator,
    Output,
    Scan,
    TopK,
    Unnest,
    build_empty,
    extend_operator,
    map_children,
    measure_depth,
)
from partita.ir.positions import add_row_id
from partita.ir.sampling import sample_scan
from partita.ir.sharing import has_free_domain, should_recompute
from partita.ir.statements import label_operators
from partita.ir.table_order import (
    IMPLICIT_ORDER_NAME,
    STATED_ORDER_NAME,
    add_table_order,
    concatenate_tables,
    mark_table,
)
from partita.ir.types import BIGINT, DOUBLE, VARCHAR, ArrayType, DataType, ListType, get_fixed_width
from partita.ir.widths import estimate_element_width
from partita.model import thresholds
from partita.model.errors import UnsupportedQueryError
from partita.model.functions import SINGLE_ROW_SUFFIX
from partita.model.identifiers import fold_case

UNLIMITED_COUNT = 1 << 61
_SERIES_FUNCTIONS = ("range", "generate_series")


def lower_table_queries(
    table_queries: Sequence[BoundQuery], queries: Sequence[BoundQuery], reader: ExpressionReader, context: PlanContext
) -> dict[int, Relation]:
    """Returns, by index, the table queries on which queries depend. All copies of a result return the same rows."""
    reference_counts = Counter(index for query in queries for index in _list_table_query_indexes(query))
    for index, query in reversed(list(enumerate(table_queries))):
        reference_counts.update(_list_table_query_indexes(query) if index in reference_counts else ())
    nodes = (node for query in (*table_queries, *queries) if query.label for node in _walk_nodes(query.plan))
    variable_indexes = {index for node in nodes for index in _list_variable_indexes(node)}
    relations: dict[int, Relation] = {}
    tables = {indexes for query in (*table_queries, *queries) for indexes in query.table_query_indexes.values()}
    first_indexes = {index: indexes[0] for indexes in tables for index in indexes[1:]}
    self_insert_indexes = {
        index for index, first in first_indexes.items() if first in _list_table_query_indexes(table_queries[index])
    }
    for index, query in enumerate(table_queries):
        if index not in reference_counts:
            context.notes.append(f"{query.label} does not run, because no output depends on it")
            continue
        read_keys = {_find_table_key(node) for node in _walk_nodes(query.plan)}
        merged_tables = {
            key: _merge_self_inserts(indexes, self_insert_indexes, relations, context)
            for key, indexes in query.table_query_indexes.items()
            if key in read_keys
        }
        query = replace(query, table_query_indexes=merged_tables)
        relation = _lower_statement(query, relations, reader, context, is_table=True)
        if index in variable_indexes and relation.attributes[0].type == VARCHAR:
            # A later rule would remove a plain alias, and with it the name.
            value = build_coalesce(relation.attributes)
            operator, result = context.define_attribute(relation.operator, TEXT_VARIABLE_NAME, value)
            relation = Relation(operator, (result,))
        is_deep = measure_depth(relation.operator) > thresholds.MAX_TABLE_DEPTH
        if is_deep or (reference_counts[index] > 1 and not should_recompute(relation.operator)):
            relation = relation.share(context)
        relations[index] = relation
    return relations


def _lower_statement(
    query: BoundQuery, tables: Mapping[int, Relation], reader: ExpressionReader, context: PlanContext, *, is_table: bool
) -> Relation:
    reader.clock_values, shared_ids = query.clock_values, set(context.shared)
    with name_statement(query.label):
        if query.variable_guard:
            tables = add_variable_guard(tables, query.variable_guard, set(_list_table_query_indexes(query)), context)
        relation = _Lowering(query, tables, reader, context, is_table).lower(query.plan)
    if is_table:
        relation = _mark_table(relation, context)
    if query.label:
        context.shared |= {
            i: label_operators(context.shared[i], query.label) for i in context.shared.keys() - shared_ids
        }
        relation = replace(relation, operator=label_operators(relation.operator, query.label))
    is_incidental = any(tables[index].is_order_incidental for index in _list_table_query_indexes(query))
    return apply_order_guarantee(relation, query.plan, is_incidental)


def lower_query(
    query: BoundQuery, reader: ExpressionReader, context: PlanContext, tables: Mapping[int, Relation] | None = None
) -> Output:
    """tables is the result of lower_table_queries."""
    relation = _lower_statement(query, tables or {}, reader, context, is_table=False)
    definitions, columns = Definitions(context), list(relation.attributes)
    for index in query.large_integer_indexes:
        columns[index] = definitions.define(build_rounding_check(columns[index], query.column_names[index]), "checked")
    operator, orders = _add_table_order(relation, context) if _has_stated_order(relation) else (relation.operator, ())
    return Output(definitions.extend(operator), tuple(columns), query.column_names, orders)


def _merge_self_inserts(
    indexes: tuple[int, ...], self_insert_indexes: Collection[int], relations: dict[int, Relation], context: PlanContext
) -> tuple[int, ...]:
    """Returns the parts of a table, with the earlier ones as one, which it adds to relations under a negative index.

    Otherwise n statements INSERT INTO t FROM t would have n * n / 2 inputs.
    """
    merged_indexes, self_insert_count = list[int](), 0
    for index in indexes:
        merged_indexes.append(index)
        self_insert_count += index in self_insert_indexes
        if self_insert_count == thresholds.MAX_SELF_INSERT_COUNT:
            if ~index not in relations:
                parts = [relations[item] for item in merged_indexes]
                table = _concatenate_relations([part.copy(context) for part in parts], context).share(context)
                relations[~index] = replace(table, is_order_incidental=any(p.is_order_incidental for p in parts))
            merged_indexes, self_insert_count = [~index], 0
    return tuple(merged_indexes)


def _concatenate_relations(parts: Sequence[Relation], context: PlanContext) -> Relation:
    key_name = STATED_ORDER_NAME if any(map(_has_stated_order, parts)) else IMPLICIT_ORDER_NAME
    union = build_union(parts, context)
    table = concatenate_tables(union, key_name, context)
    return Relation(table, union.outputs, table.orders)


def _mark_table(relation: Relation, context: PlanContext) -> Relation:
    return replace(relation, operator=mark_table(relation.operator, relation.orders, context))


def _add_table_order(relation: Relation, context: PlanContext) -> tuple[Operator, tuple[SortKey, ...]]:
    operator, ties = add_table_order(relation.operator, context)
    return operator, append_orders(relation.orders, ties)


def _has_stated_order(relation: Relation) -> bool:
    return any(key.attribute.name != IMPLICIT_ORDER_NAME for key in relation.orders)


class _Lowering:
    def __init__(
        self,
        query: BoundQuery,
        tables: Mapping[int, Relation],
        reader: ExpressionReader,
        context: PlanContext,
        is_table: bool,
    ) -> None:
        self._is_table = is_table
        self._tables = tables
        self._table_query_indexes = query.table_query_indexes
        self._reader_casts = query.reader_casts
        self._read_columns = query.read_columns
        self._reader = reader
        self._context = context
        self._domains: list[tuple[int, tuple[Attribute, ...]]] = []
        self._ctes: dict[int, Relation] = {}
        self._recursions: dict[int, tuple[int, Relation]] = {}
        """The id and the anchor of each."""
        self._cte_reference_counts = Counter(
            node.cte_index for node in _walk_nodes(query.plan) if isinstance(node, bound.CteReference)
        )

    def lower(self, node: bound.Operator) -> Relation:
        match node:
            case bound.MaterializedCte():
                self._define_cte(node)
                return self.lower(node.children[1])
            case bound.RecursiveCte():
                return self._lower_recursive_cte(node)
            case bound.CteReference() if node.cte_index in self._recursions:
                return lower_recursive_reference(node, *self._recursions[node.cte_index], self._context)
            case bound.CteReference(is_recurring=False):
                return self._ctes[node.cte_index].copy(self._context)
            case bound.DelimJoin():
                return self._lower_dependent_join(node)
            case bound.Sample():
                return self._lower_sample(node.sample_options, self.lower(node.children[0]))
        children = [self.lower(child) for child in node.children]
        condition_values: dict[Attribute, Relation] = {}
        if self._tables and isinstance(node, bound.Filter | bound.ComparisonJoin | bound.AnyJoin):
            condition_values = {value.attributes[0]: value for value in self._copy_variables(node)}
        elif self._tables and children:
            children[0] = self._join_variables(node, children[0])
        if len(children) == 1 and _draws_random_values(node) and not has_free_domain(children[0].operator):
            operator, self._reader.row_id = add_row_id(children[0].operator, self._context)
            children[0] = replace(children[0], operator=operator)
        relation = self._lower_node(node, children)
        self._reader.row_id = None
        if condition_values:
            return replace(
                relation, operator=join_condition_variables(relation.operator, condition_values, self._context)
            )
        return relation

    def _copy_variables(self, node: bound.Operator) -> list[Relation]:
        """Returns the query of each variable that node reads, and makes the reader return the results of those."""
        values = {index: self._tables[index].copy(self._context) for index in _list_variable_indexes(node)}
        self._reader.variables = {index: value.attributes[0] for index, value in values.items()}
        return list(values.values())

    def _join_variables(self, node: bound.Operator, child: Relation) -> Relation:
        """Adds the values of the variables that node reads to each row of child."""
        for value in self._copy_variables(node):
            child = replace(child, operator=Join(child.operator, value.operator, "inner"))
        return child

    def _lower_node(self, node: bound.Operator, children: Sequence[Relation]) -> Relation:
        match node:
            case bound.Get():
                return self._lower_get(node, children)
            case bound.DelimGet() if self._domains and len(node.chunk_types) == len(self._domains[-1][1]):
                domain_id, domain = self._domains[-1]
                outputs = tuple(map(self._context.copy_attribute, domain))
                self._reader.bindings[node.table_index] = outputs
                return Relation(DomainScan(outputs, domain_id), outputs)
            case bound.DummyScan():
                return Relation(Constant((), "(SELECT 1)", 1), (None,))
            case bound.EmptyResult():
                outputs = self._create_values(list(map(read_type, node.return_types)), 0)
                return Relation(build_empty(outputs), outputs)
            case bound.ExpressionGet():
                return self._lower_values(node, children[0])
            case bound.Projection():
                return self._lower_projection(node, children[0])
            case bound.Filter():
                (child,) = children
                predicates = tuple(self._reader.read_scalar(item, child.columns) for item in node.expressions)
                columns = select_columns(child.columns, node.projection_map)
                return Relation(Filter(child.operator, predicates), columns, child.orders)
            case bound.Unnest():
                (child,) = children
                lists = [self._reader.read_scalar(item.child, child.columns) for item in node.expressions]
                lists = list(map(self._call_on_single_rows, lists)) if child.orders else lists
                unnest = self._build_unnest(child, lists, [read_type(i.return_type) for i in node.expressions])
                return Relation(unnest, (*child.columns, *unnest.lists), child.orders)
            case bound.OrderBy():
                (child,) = children
                definitions = Definitions(self._context)
                orders = self._reader.read_orders(node.orders, child.columns, definitions.define)
                columns = select_columns(child.columns, node.projections)
                return Relation(definitions.extend(child.operator), columns, append_orders(orders, child.orders))
            case bound.Limit():
                count, offset = _read_limit(node.limit_val, UNLIMITED_COUNT), _read_limit(node.offset_val, 0)
                operator, orders = _add_table_order(children[0], self._context)
                return replace(children[0], operator=TopK(operator, (), orders, count, offset))
            case bound.Aggregate():
                return lower_aggregate(node, children[0], self._reader, self._context)
            case bound.Distinct():
                return lower_distinct(node, children[0], self._reader, self._context)
            case bound.Window():
                domain = self._domains[-1][1] if self._domains and has_free_domain(children[0].operator) else ()
                # Such a window streams, so it must read the rows in the order that they will have in the table.
                is_streaming = self._is_table and any(not (w.orders or w.partitions) for w in node.expressions)
                child = _mark_table(children[0], self._context) if is_streaming else children[0]
                return lower_window(node, child, len(domain), self._reader, self._context)
            case bound.CrossProduct():
                left, right = children
                return Relation(Join(left.operator, right.operator, "inner"), left.columns + right.columns, left.orders)
            case bound.ComparisonJoin() | bound.AnyJoin():
                return lower_join(node, children[0], children[1], self._reader, self._context)
            case bound.Union() | bound.Intersect() | bound.Except():
                return lower_set_operation(node, children, self._context)
        raise refuse_construct(f"The operator {type(node).__name__}")

    def _call_on_single_rows(self, value: Expression) -> Expression:
        """A batch function returns all its rows with the first row of the batch, whose sort keys must be theirs."""
        if isinstance(value, Call) and value.name in self._context.batch_function_names:
            return replace(build_call(value.name + SINGLE_ROW_SUFFIX, value.arguments, value.type), is_python=True)
        return value

    def _define_cte(self, node: bound.MaterializedCte) -> None:
        definition = self.lower(node.children[0])
        reference_count = self._cte_reference_counts[node.table_index]
        is_forced = node.materialize == "CTE_MATERIALIZE_ALWAYS"
        is_inlined = node.materialize == "CTE_MATERIALIZE_NEVER"
        if reference_count > 1 and is_inlined and any(map(_draws_random_values, _walk_nodes(node.children[0]))):
            raise UnsupportedQueryError(
                "A NOT MATERIALIZED CTE with random values that is read twice",
                "its readers would share the values that DuckDB draws for each of them",
                "use a view for independent values, or remove NOT MATERIALIZED for shared ones",
            )
        is_deep = measure_depth(definition.operator) > thresholds.MAX_CTE_DEPTH
        is_deep = is_deep and not has_free_domain(definition.operator)
        if is_deep or (reference_count > 1 and (is_forced or not should_recompute(definition.operator))):
            if has_free_domain(definition.operator):
                raise UnsupportedQueryError(
                    "A correlated CTE that is read twice", "it cannot be computed once", "join with the outer table"
                )
            definition = _mark_table(definition, self._context).share(self._context)
        self._ctes[node.table_index] = definition

    def _lower_recursive_cte(self, node: bound.RecursiveCte) -> Relation:
        if any(map(_draws_random_values, _walk_nodes(node.children[1]))):
            raise UnsupportedQueryError(
                "A random value or SAMPLE in the step of a recursive CTE",
                "each iteration would draw the same values",
                "use hash(key, iteration), with a column that counts the iterations",
            )
        recursion_id, anchor = self._context.allocate_id(), self.lower(node.children[0])
        self._recursions[node.table_index] = recursion_id, anchor
        branches = anchor, self.lower(node.children[1])
        return lower_recursive_cte(node, recursion_id, branches, self._reader, self._context)

    def _lower_dependent_join(self, node: bound.DelimJoin) -> Relation:
        left_node, domain_nodes = node.children[0], node.duplicate_eliminated_columns
        if isinstance(left_node, bound.Window) and _is_row_numbering(left_node):
            # The number only stands for the other correlated values, so an injective encoding of them can replace it.
            left = self.lower(left_node.children[0])
            if not isinstance(domain_nodes[0], bound.Reference) or domain_nodes[0].index != len(left.columns):
                raise refuse_construct("A window with the alias limit_rownum")
            values = (_require_attribute(self._reader.read_scalar(item, left.columns)) for item in domain_nodes[1:])
            identity = build_sort_key(list(map(SortKey, values)))
            attribute = self._context.create_attribute(ROW_IDENTITY_NAME, identity)
            left = Relation(
                extend_operator(left.operator, {attribute: identity}), (*left.columns, attribute), left.orders
            )
        else:
            left = self.lower(left_node)
        domain = tuple(_require_attribute(self._reader.read_scalar(item, left.columns)) for item in domain_nodes)
        self._domains.append((self._context.allocate_id(), domain))
        right = self.lower(node.children[1])
        domain_id, _ = self._domains.pop()
        left = self._join_variables(node, left)
        return lower_join(node, left, right, self._reader, self._context, domain_id, domain)

    def _lower_projection(self, node: bound.Projection, child: Relation) -> Relation:
        """Keeps the child's attributes too, since a later LIMIT may need its sort keys. Pruning removes the rest."""
        definitions = Definitions(self._context)
        columns = tuple(
            definitions.define(self._reader.read_scalar(item, child.columns), item.alias.lstrip("_") or "value")
            for item in node.expressions
        )
        self._reader.bindings[node.table_index] = columns
        return Relation(definitions.extend(child.operator), columns, child.orders)

    def _lower_sample(self, options: bound.SampleOptions, child: Relation) -> Relation:
        is_percentage, size = options.is_percentage, options.sample_size.value
        if has_free_domain(child.operator) or options.repeatable or is_percentage == (options.method == "Reservoir"):
            raise UnsupportedQueryError(
                "This SAMPLE",
                "only a bernoulli or system percentage or a row count, without a seed or a correlation, is partitioned",
                "filter on hash(key, seed) % 100",
            )
        operator, read_share = child.operator, 1.0
        if is_percentage and options.method == "System":
            operator, read_share = sample_scan(operator, size / 100, self._context)
        operator, row_id = add_row_id(operator, self._context)
        value = self._reader.build_random_value("random", row_id)
        if is_percentage:
            is_kept = build_infix("<", [value, build_cast(build_string(repr(size / 100 / read_share)), DOUBLE)])
            return replace(child, operator=Filter(operator, (is_kept,)))
        operator, key = self._context.define_attribute(operator, "sample_key", value)
        return Relation(TopK(operator, (), (SortKey(key),), size), child.columns)

    def _lower_values(self, node: bound.ExpressionGet, child: Relation) -> Relation:
        """child is one row, with the results of the list's subqueries and variables."""
        if has_free_domain(child.operator):
            raise UnsupportedQueryError("VALUES with an outer column", "it is not constant", "use UNION ALL")
        rows = [[self._reader.read_scalar(item, child.columns) for item in row] for row in node.expressions]
        types = list(map(read_type, node.expr_types))
        # Constant.sql would hide a Python call.
        if not isinstance(child.operator, Constant) or any(
            contains_python_call(value) or find_attributes(value) for row in rows for value in row
        ):
            lists = [build_call("list_value", column, ListType(t)) for t, *column in zip(types, *rows, strict=True)]
            unnest = self._build_unnest(child, lists, types)
            return Relation(unnest, tuple(unnest.lists))
        return self._create_constant(f"(VALUES ({'), ('.join(map(format_list, rows))}))", types, len(rows))

    def _lower_get(self, node: bound.Get, children: Sequence[Relation]) -> Relation:
        name, types = node.qname.path[-1], list(map(read_type, node.returned_types))
        table_name = bound.decode_node(node.function_data, bound.TableScanData).table if name == "seq_scan" else ""
        passed_columns: tuple[Attribute | None, ...] = ()
        if table_name.startswith(SOURCE_TABLE_PREFIX):
            relation = self._create_scan(int(table_name.removeprefix(SOURCE_TABLE_PREFIX)), types)
            if casts := self._reader_casts.get(node.table_index):
                relation = apply_reader_casts(relation, casts, self._reader, self._context)
            if (read_names := self._read_columns.get(node.table_index)) is not None:
                relation = replace(relation, operator=_require_columns(relation.operator, read_names))
        elif (key := _find_table_key(node)) in self._table_query_indexes:
            parts = [self._tables[index].copy(self._context) for index in self._table_query_indexes[key]]
            relation = self._concatenate_parts(parts, types)
        elif name in (*_SERIES_FUNCTIONS, "unnest") and children:
            relation = self._lower_lateral_function(name, children[0], node, types)
            passed_columns = tuple(children[0].columns[index] for index in node.projected_input)
        elif name in (*_SERIES_FUNCTIONS, "unnest"):
            arguments = [read_constant(parameter) for parameter in node.parameters]
            call = f"{name}({format_list(arguments)})"
            relation = self._create_constant(call, types, _count_series_rows(name, arguments, self._context))
        else:
            raise UnsupportedQueryError(
                f"The table function {name}",
                "only Parquet, CSV and JSON readers, series and unnest can be divided among tasks",
                "unnest a list" if children else "write its result to a file",
            )
        has_options = node.named_parameters or node.has_pushed_projection or (node.function_data and not table_name)
        ordinality_index = 1 if children and len(types) == 2 else bound.NO_INDEX
        if has_options or node.ordinality_idx != ordinality_index or not all(c.has_index for c in node.column_indexes):
            raise refuse_construct(f"This call of {name} in FROM")
        indexes = [column.index for column in node.column_indexes]
        columns = tuple(relation.columns[index] if index < len(types) else None for index in indexes)
        return replace(relation, columns=columns + passed_columns)

    def _concatenate_parts(self, parts: Sequence[Relation], types: Sequence[DataType]) -> Relation:
        """Returns the rows of a table, in the order of insertion."""
        if not parts:
            outputs = self._create_values(types, 0)
            return Relation(build_empty(outputs), outputs)
        return parts[0] if len(parts) == 1 else _concatenate_relations(parts, self._context)

    def _lower_lateral_function(
        self, name: str, child: Relation, node: bound.Get, types: Sequence[DataType]
    ) -> Relation:
        arguments = child.attributes[: len(node.input_table_types)]
        values: Expression = arguments[0] if name == "unnest" else build_call(name, arguments, ListType(types[0]))
        if not isinstance(values.type, ListType | ArrayType) or values.type.element != types[0] or len(types) > 2:
            raise refuse_construct(f"This call of {name} in FROM")
        length = build_call("len", [values], BIGINT)
        ordinals = build_call("generate_series", [build_integer(1, BIGINT), length], ListType(BIGINT))
        unnest = self._build_unnest(child, [values, ordinals][: len(types)], types)
        return Relation(unnest, tuple(unnest.lists))

    def _build_unnest(self, child: Relation, lists: Sequence[Expression], types: Sequence[DataType]) -> Unnest:
        elements = [
            Attribute(self._context.allocate_id(), "element", data_type, estimate_element_width(value, data_type))
            for value, data_type in zip(lists, types, strict=True)
        ]
        return Unnest(child.operator, dict(zip(elements, lists, strict=True)))

    def _create_scan(self, source_index: int, types: Sequence[DataType]) -> Relation:
        source = self._context.sources[source_index]
        outputs = tuple(
            Attribute(
                self._context.allocate_id(),
                column.name,
                sql_type,
                source.estimated_column_widths[column.name],
                source.estimated_distinct_counts.get(column.name, max(1, source.estimated_row_count)),
                source.estimated_member_widths.get(column.name, {}),
            )
            for column, sql_type in zip(source.columns, types, strict=True)
        )
        return Relation(Scan(outputs, source_index, source), outputs)

    def _create_constant(self, sql: str, types: Sequence[DataType], row_count: int) -> Relation:
        outputs = self._create_values(types, row_count)
        return Relation(Constant(outputs, sql, row_count), outputs)

    def _create_values(self, types: Sequence[DataType], row_count: int) -> tuple[Attribute, ...]:
        return tuple(
            Attribute(self._context.allocate_id(), "value", t, get_fixed_width(t) or 16, max(1, row_count))
            for t in types
        )


def _require_columns(operator: Operator, names: Collection[str]) -> Operator:
    """Adds a filter that is always true to the scan in operator, so that the named columns are not pruned."""
    if not isinstance(operator, Scan):
        return map_children(operator, lambda child: _require_columns(child, names))
    predicates = (
        build_infix("OR", [build_null_test(column, is_null=True), build_null_test(column, is_null=False)])
        for column in operator.outputs
        if column.name in names
    )
    scan = replace(operator, checked_names=frozenset(names))
    return Filter(scan, tuple(predicates)) if names else scan


def _walk_nodes(node: bound.Operator) -> Iterator[bound.Operator]:
    pending = [node]
    while pending:
        yield (node := pending.pop())
        pending += reversed(node.children)


def _draws_random_values(node: bound.Operator) -> bool:
    return isinstance(node, bound.Sample) or any(call.qname.path[-1] in RANDOM_FUNCTIONS for call in _list_calls(node))


def _list_calls(value: Any) -> Iterator[bound.Function]:
    """Yields the calls in the expressions of an operator, but not in those of its children."""
    if isinstance(value, bound.Function):
        yield value
        value = value.children
    elif isinstance(value, bound.Operator):
        value = [part for name, part in msgspec.structs.asdict(value).items() if name != "children"]
    elif isinstance(value, bound.Node) and not isinstance(value, bound.Reference | bound.Type):
        value = msgspec.structs.astuple(value)
    for item in value if isinstance(value, list | tuple) else ():
        yield from _list_calls(item)


def _list_variable_indexes(node: bound.Operator) -> list[int]:
    return sorted({index for call in _list_calls(node) if (index := find_variable_index(call)) is not None})


def _find_table_key(node: bound.Operator) -> TableKey:
    if not isinstance(node, bound.Get) or node.qname.path[-1] != "seq_scan":
        return "", ""
    data = bound.decode_node(node.function_data, bound.TableScanData)
    return data.catalog, fold_case(data.table)


def _list_table_query_indexes(query: BoundQuery) -> Iterator[int]:
    """Yields an index for each reference of query to a table or a variable."""
    for node in _walk_nodes(query.plan) if query.label else ():
        yield from _list_variable_indexes(node)
        yield from query.table_query_indexes.get(_find_table_key(node), ())


def _require_attribute(expression: Expression) -> Attribute:
    if not isinstance(expression, Attribute):
        raise refuse_construct("This correlated subquery")
    return expression


def _is_row_numbering(node: bound.Window) -> bool:
    """Whether node is the row_number() OVER () that DuckDB adds as the first correlated value."""
    if [item.alias for item in node.expressions] != ["limit_rownum"]:
        return False
    (window,) = node.expressions
    return not window.partitions and not window.orders


def _read_limit(value: bound.LimitValue, default: int) -> int:
    return default if value.type == "UNSET" else min(value.constant_integer, UNLIMITED_COUNT)


def _count_series_rows(name: str, arguments: Sequence[Expression], context: PlanContext) -> int:
    bounds = [value for argument in arguments if (value := get_integer_value(argument)) is not None]
    if name in _SERIES_FUNCTIONS and len(bounds) == len(arguments) and bounds[2:] != [0]:
        return len(range(*bounds)[: SMALL_RELATION_BYTES + 1]) + (name == "generate_series")
    rows = f"FROM {name}({format_list(arguments)}) LIMIT {SMALL_RELATION_BYTES + 1}"
    return int(context.engine.evaluate_expression(f"count(*) FROM ({rows})"))
