"""Cuts an operator tree at its Shuffles into the stages and exchanges of a Plan."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from partita.duckdb_adapter.function_properties import is_merge_sortable
from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    TRUE,
    Attribute,
    Call,
    SortKey,
    build_sort_key,
    find_attributes,
    format_list,
    walk_expression,
)
from partita.ir.members import list_member_branches
from partita.ir.operators import (
    Constant,
    Difference,
    Fetch,
    Operator,
    Output,
    Project,
    Refresh,
    Scan,
    SharedScan,
    Shuffle,
    Tee,
    TeeTarget,
    TopK,
    UnionAll,
    extend_operator,
    find_path,
)
from partita.ir.quoting import quote_identifier
from partita.ir.recursion import (
    ExchangedRecursion,
    Iteration,
    LocalRecursion,
    Recursion,
    RecursiveScan,
    list_routing_keys,
)
from partita.ir.sharing import walk_plan
from partita.ir.stack import call_with_free_stack
from partita.ir.statements import list_labels
from partita.ir.types import ScalarType, contains_type, get_fixed_width
from partita.model.errors import UnsupportedQueryError
from partita.model.functions import POSITIONED_PREFIX, RETRIED_PREFIX, SINGLE_ROW_SUFFIX
from partita.model.identifiers import fold_case
from partita.model.ledger import Step
from partita.model.plan import (
    BucketedInput,
    Column,
    DividedSql,
    Exchange,
    ExchangeInput,
    ExchangeOutput,
    ExternalSort,
    FanOut,
    FanOutTarget,
    FetchInput,
    LimitedScan,
    NarrowQuery,
    ScanInput,
    SinkOutput,
    Stage,
    StageInput,
    StageOutput,
    TableUpdate,
)
from partita.model.table import REWRITTEN_COLUMN
from partita.optimizer.distribution.distribution import ARBITRARY, derive_distribution, format_hash_routing_key
from partita.optimizer.distribution.divisibility import is_divisible_child
from partita.optimizer.distribution.exchanges import is_internal_key
from partita.optimizer.distribution.fuse_exchanges import FusedExchanges, fuse_exchanges
from partita.optimizer.distribution.unbounded_state import has_unbounded_state
from partita.optimizer.estimates import estimate_bytes, estimate_width
from partita.physical.column_bypass import plan_column_bypass
from partita.physical.constant_patterns import bind_constant_patterns
from partita.physical.divided_sql import (
    find_sorted_attributes,
    find_sorted_operands,
    is_large_limit,
    plan_divided_steps,
    walk_stage,
)
from partita.physical.fan_out import describe_targets, lift_tee
from partita.physical.narrow_queries import (
    find_wide_window_input,
    format_top_query,
    format_window_query,
    is_aggregated_top,
    is_top_of_exchange,
    list_window_results,
)
from partita.physical.null_tests import find_null_tested_columns
from partita.physical.opaque_columns import find_opaque_attributes, find_opaque_columns
from partita.physical.required_inputs import is_required_input, list_skippable_exchanges
from partita.physical.retention import add_engine_version, describe_retention, find_retained_derivation
from partita.physical.row_parts import add_part_filter, is_part_filter
from partita.physical.scan_limits import drop_limits_of_shared_sources, plan_scan_limit
from partita.physical.steps import (
    StepPlanner,
    add_write_steps,
    describe_expressions,
    list_fallible_labels,
    name_operator,
)
from partita.physical.streamed_scans import should_stream_text, stream_scan

_STALE_ROWS_DESCRIPTION = "all stale positions, with earlier deletions and rejected rows"
_BUCKET_COUNTS = (256, 8192)
_ROW_GROUP_MARGIN = 4
"""The histogram of a sparse fetch covers this multiple of the estimated row groups."""
_BYTES_PER_BUCKET = 16 << 20

NamedColumns = Sequence[tuple[Attribute, str]]


@dataclass
class StageBuilder:
    context: PlanContext
    engine_version: str
    can_retain: bool
    stages: list[Stage] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    source_indexes: list[int] = field(default_factory=list)
    """The sources that some stage reads. The plan refers to a source by its index in this list."""
    exchange_indexes: dict[Shuffle, int] = field(default_factory=dict)
    _tee_shuffles: list[Operator] = field(default_factory=list)
    """The ends of the shared subplans that have a Tee."""
    _fused_exchanges: dict[Shuffle, FusedExchanges] = field(default_factory=dict)
    _recursion_indexes: dict[int, int] = field(default_factory=dict)
    """The exchange of each Iteration, by its id."""

    def add_output(self, output: Output) -> None:
        self._fused_exchanges = fuse_exchanges(output, self.context)
        if list_member_branches(output):
            self._add_members(output)
        else:
            columns = list(zip(output.columns, map(quote_identifier, output.names), strict=True))
            self.stages += [
                self._build_stage(branch, columns, output.orders) for branch in self._split_unions(output.child)
            ]
        if isinstance(output, Refresh):
            self._add_table_update(output)
        for index in list_skippable_exchanges(self.stages):
            self.exchanges[index] = msgspec.structs.replace(self.exchanges[index], has_block_fingerprints=True)
        self.stages = [
            add_write_steps(stage, self.exchanges, output) for stage in drop_limits_of_shared_sources(self.stages)
        ]

    def describe_attributes(self, attributes: Sequence[Attribute], names: Sequence[str]) -> tuple[Column, ...]:
        """Describes the columns that a stage writes, with the types spelled as DuckDB does."""
        for attribute in attributes:
            if contains_type(attribute.type, ScalarType.VARIANT):
                raise UnsupportedQueryError(
                    f"Writing the VARIANT value {attribute.name}", "Arrow does not keep it exactly", "cast it to JSON"
                )
        types = (self.context.engine.format_type(attribute.type) for attribute in attributes)
        return tuple(map(Column, names, types))

    def _add_table_update(self, refresh: Refresh) -> None:
        assert isinstance(refresh.stale_rows, Shuffle)
        source_index, exchange_index = (
            self.source_indexes.index(refresh.table_source_index),
            self._add_exchange(refresh.stale_rows),
        )
        self._count_positions(exchange_index, self.context.sources[refresh.table_source_index].file_count)
        rows = FetchInput(
            "stale_rows", source_index, (REWRITTEN_COLUMN,), exchange_index, refresh.stale_rows.keys[0].sql
        )
        steps = (
            Step(f"read exchange {exchange_index}: {_STALE_ROWS_DESCRIPTION}", (), (0,), relation=rows.relation),
            Step("read the live rows of the files to rewrite", (), (0,), relation=REWRITTEN_COLUMN),
        )
        self.stages.append(
            Stage(
                "write deletion vectors, rewrite files", (rows,), "", SinkOutput(), strategy=TableUpdate(), steps=steps
            )
        )

    def _count_positions(self, index: int, key_count: int) -> None:
        """Gives a position exchange a histogram, by which its consumer's tasks are sized."""
        counts = {"bucket_count": min(key_count, _BUCKET_COUNTS[1]), "key_count": key_count}
        self.exchanges[index] = msgspec.structs.replace(self.exchanges[index], **counts)

    def _add_members(self, root: Output) -> None:
        branches, shared = list_member_branches(root), self.context.shared
        readers = [node for node in walk_plan(root, self.context) if isinstance(node, SharedScan)]
        self._tee_shuffles = [shared[reader.shared_id] for reader in readers if reader in branches]
        read_shuffles = {shared[reader.shared_id] for reader in readers if reader not in branches}
        for shuffle in self._tee_shuffles:
            if shuffle not in read_shuffles:  # Otherwise its first reader adds it.
                self.stages += self._build_fan_out_stages(lift_tee(shuffle.children[0]))
        for output in branches:
            if isinstance(output, Output):
                tee = Tee(output.child, (TeeTarget(output.member_index, output.columns),))
                self.stages += self._build_fan_out_stages(tee, orders=output.orders)

    def _build_fan_out_stages(
        self,
        tee: Tee,
        exchange_attributes: Sequence[Attribute] = (),
        routing_keys: Sequence[Attribute] = (),
        orders: Sequence[SortKey] = (),
    ) -> list[Stage]:
        names = {attribute: attribute.sql for attribute in (*tee.operands, *exchange_attributes)}
        columns = self.describe_attributes(list(names), list(names.values()))
        branches = self._split_unions(tee.child)
        stages = [self._build_stage(branch, list(names.items()), orders, routing_keys) for branch in branches]
        # Building the stages has added the exchanges that they read. The one that they write is next.
        return _set_output(stages, FanOut(columns, describe_targets(tee, len(self.exchanges), exchange_attributes)))

    def _add_fused_exchanges(self, fused: FusedExchanges) -> None:
        keys = (*fused.targets[0].shuffle.keys, *(target.routing_key for target in fused.targets))
        values = (value for target in fused.targets for value in (*target.columns, target.condition) if value)
        names = {attribute: attribute.sql for attribute in (*keys, *values)}
        stages = [self._build_stage(rows, list(names.items()), (), keys) for rows in self._split_unions(fused.rows)]
        targets = []
        for shuffle, columns, key, condition in fused.targets:
            output = ExchangeOutput(self.exchange_indexes.setdefault(shuffle, len(self.exchanges)))
            self.exchanges.append(self._describe_exchange(shuffle, shuffle.attributes))
            condition_name = condition.sql if condition else None
            targets.append(FanOutTarget(output, tuple(a.sql for a in columns), condition_name, key.sql))
        output_columns = self.describe_attributes(list(names), list(names.values()))
        self.stages += _set_output(stages, FanOut(output_columns, tuple(targets)))

    def _add_exchange(self, shuffle: Shuffle) -> int:
        if shuffle in self._fused_exchanges and shuffle not in self.exchange_indexes:
            self._add_fused_exchanges(self._fused_exchanges[shuffle])
        if shuffle in self.exchange_indexes:
            return self.exchange_indexes[shuffle]
        derivation = find_retained_derivation(shuffle, self.context) if self.can_retain else None
        child = derivation.rows if derivation else shuffle.child
        if not child.attributes:
            child = extend_operator(child, {self.context.create_attribute("is_row", TRUE): TRUE})
        columns = [(attribute, attribute.sql) for attribute in child.attributes]
        if shuffle in self._tee_shuffles:
            stages = self._build_fan_out_stages(lift_tee(child), child.attributes, shuffle.keys)
        else:
            stages = [self._build_stage(branch, columns, (), shuffle.keys) for branch in self._split_unions(child)]
            stages = _set_output(stages, ExchangeOutput(len(self.exchanges)))
        index = self.exchange_indexes[shuffle] = len(self.exchanges)
        exchange = self._describe_exchange(shuffle, child.attributes)
        self.exchanges.append(msgspec.structs.replace(exchange, estimated_row_bytes=estimate_width(child.attributes)))
        retention = describe_retention(derivation, self.engine_version) if derivation else None
        cache = shuffle.result_cache if self.context.uses_cache else None
        cache = cache and add_engine_version(cache, self.engine_version)
        self.stages += [msgspec.structs.replace(stage, retention=retention, result_cache=cache) for stage in stages]
        return index

    def _add_iteration(self, iteration: Iteration) -> None:
        shuffle, outputs = Shuffle(iteration, "hash", list_routing_keys(iteration)), iteration.outputs

        def build_stages(branch_index: int) -> list[Stage]:
            renames = dict(zip(outputs, iteration.origins[branch_index], strict=True))
            trees = self._split_unions(Project(iteration.branches[branch_index], outputs, renames))
            return [self._build_stage(tree, [(a, a.sql) for a in outputs], (), shuffle.keys) for tree in trees]

        anchor_stages = build_stages(0)
        index = self._recursion_indexes[iteration.recursion_id] = len(self.exchanges)
        self.exchanges.append(
            msgspec.structs.replace(
                self._describe_exchange(shuffle, outputs),
                estimated_row_bytes=estimate_width(outputs),
                recursion_name=iteration.name,
                anchor_stage_count=len(anchor_stages),
            )
        )
        self.stages += _set_output(anchor_stages, ExchangeOutput(index))
        step_stages = build_stages(1)
        self.stages += _set_output(step_stages, ExchangeOutput(index))

    def _build_recursion_input(
        self, operator: ExchangedRecursion, relation: str, is_divisible: bool
    ) -> tuple[StageInput, Select]:
        if isinstance(operator, Iteration) and operator.recursion_id not in self._recursion_indexes:
            self._add_iteration(operator)
        item = ExchangeInput(relation, self._recursion_indexes[operator.recursion_id], is_divisible=is_divisible)
        if isinstance(operator, RecursiveScan):
            item = msgspec.structs.replace(item, iterations="all" if operator.is_cumulative else "previous")
        names = (column.name for column in self.exchanges[item.exchange_index].columns)
        return item, Select(dict(zip(operator.outputs, names, strict=True)), relation)

    def _describe_exchange(self, shuffle: Shuffle, attributes: Sequence[Attribute]) -> Exchange:
        columns = self.describe_attributes(attributes, [attribute.sql for attribute in attributes])
        size_bytes = int(estimate_bytes(shuffle, self.context))
        default_bucket_count = min(max(size_bytes // _BYTES_PER_BUCKET, _BUCKET_COUNTS[0]), _BUCKET_COUNTS[1])
        bucket_count = self.context.settings.bucket_count or default_bucket_count
        match shuffle.kind:
            case "hash":
                routing_key = format_hash_routing_key(key.sql for key in shuffle.keys)
                exchange = Exchange("hash", columns, routing_key, bucket_count, size_bytes, shuffle.hot_key_filter)
                reported_keys = [key for key in shuffle.keys if key in attributes and not is_internal_key(key)]
                names = describe_expressions(reported_keys, shuffle)
                key_names = {key.sql: name for key, name in zip(reported_keys, names, strict=True)}
                return msgspec.structs.replace(exchange, key_names=key_names)
            case "prehashed":
                return Exchange(
                    "hash", columns, f"CAST({shuffle.keys[0].sql} >> 32 AS UINTEGER)", bucket_count, size_bytes
                )
            case "range":
                return Exchange("range", columns, shuffle.keys[0].sql, bucket_count, size_bytes, shuffle.hot_key_filter)
            case "position":
                return Exchange("position", columns, f"CAST({shuffle.keys[0].sql} >> 32 AS UINTEGER)", 1, size_bytes)
        return Exchange("single", columns, "CAST(0 AS UINTEGER)", 1, size_bytes)

    def _split_unions(self, operator: Operator) -> Iterator[Operator]:
        """Yields one tree per partitioned UNION ALL branch, with the operators above the union repeated on it.

        The union's distribution is arbitrary, so every operator above it in the stage accepts any division of its rows.
        """
        if isinstance(operator, UnionAll) and derive_distribution(operator, self.context) == ARBITRARY:
            for branch, origins in zip(operator.branches, operator.origins, strict=True):
                renames = {
                    output: origin for output, origin in zip(operator.outputs, origins, strict=True) if output != origin
                }
                yield from (Project(tree, operator.outputs, renames) for tree in self._split_unions(branch))
        elif isinstance(operator, Shuffle | UnionAll | Recursion) or not operator.children:
            yield operator
        else:
            first, *others = operator.children
            yield from (operator.replace_children([tree, *others]) for tree in self._split_unions(first))

    def _build_stage(
        self, root: Operator, columns: NamedColumns, orders: Sequence[SortKey], routing_keys: Sequence[Attribute] = ()
    ) -> Stage:
        root, row_limit = plan_scan_limit(root)
        root, macro_names = bind_constant_patterns(root, _is_input, self.context)
        inputs: dict[Operator, tuple[StageInput, Select]] = {}
        leaf, is_divisible = next(_find_inputs(root, not orders, is_divided=False), (root, False))
        root = add_part_filter(root, leaf, self.context) if is_divisible and row_limit is None else root
        output_keys = {*routing_keys, *(key.attribute for key in orders)}
        is_divided = _needs_divided_sql(root, output_keys)
        for operator, is_divisible in _find_inputs(root, not orders, is_divided):
            inputs[operator] = self._build_input(operator, f"input_{len(inputs)}", is_divisible)
        planner = StepPlanner({operator: item for operator, (item, _) in inputs.items()})
        probed_root = planner.add_probes(root)
        for operator, (item, select) in inputs.items():
            if isinstance(operator, TopK):
                query = NarrowQuery(format_top_query(operator, item.relation, planner.indexes[operator]))
                item = msgspec.structs.replace(item, narrow_query=query)
            if isinstance(item, ExchangeInput):
                outputs = [] if is_divided else [attribute for attribute, _ in columns]
                item = msgspec.structs.replace(
                    item,
                    is_required=not item.is_broadcast and is_required_input(root, operator, self.context),
                    can_widen_output=_can_widen_output(root, operator),
                    opaque_columns=find_opaque_columns(root, operator, outputs, output_keys),
                    constant_macros=tuple((macro_names[a], n) for a, n in select.values.items() if a in macro_names),
                )
            elif isinstance(item, ScanInput) and isinstance(operator, Scan):
                names = find_null_tested_columns(root, operator, {*output_keys, *(a for a, _ in columns)})
                item = msgspec.structs.replace(item, null_tested_names=names)
                if item.relation == planner.steps[0].relation and should_stream_text(
                    root, operator, item, self.context
                ):
                    item, select = stream_scan(root, operator, item, select)
            inputs[operator] = item, select
        selects = {operator: select for operator, (_, select) in inputs.items()}
        select = build_select(probed_root, selects.get)
        unsorted_sql = _format_unsorted_query(select, columns, orders)
        stage = Stage(
            _describe_stage(root, bool(orders)),
            tuple(item for item, _ in inputs.values()),
            _format_sorted_query(select, columns, orders),
            SinkOutput(),
            steps=tuple(planner.steps),
            statement_labels=tuple(list_labels(_walk_own_operators(root))),
            fallible_statement_labels=list_fallible_labels(list(_walk_own_operators(root))),
            function_names=_list_function_names(root, self.context),
            has_unbounded_state=any(has_unbounded_state(item, self.context) for item in _walk_own_operators(root)),
        )

        def divide_sql(ignores_estimates: bool) -> DividedSql | None:
            steps, select, is_sorted = plan_divided_steps(
                probed_root, orders, selects, self.context, ignores_estimates=ignores_estimates
            )
            if not steps:
                return None
            sql = _format_sorted_query(select, columns, () if is_sorted else orders)
            return DividedSql(steps, sql, _format_unsorted_query(select, columns, orders), not is_divided)

        stage = msgspec.structs.replace(stage, divided_sql=divide_sql(False), fallback_sql=divide_sql(True))
        if row_limit is not None:
            return msgspec.structs.replace(stage, strategy=LimitedScan(row_limit))
        if unsorted_sql:
            return msgspec.structs.replace(stage, strategy=ExternalSort(unsorted_sql))
        return (
            stage
            if orders
            else plan_column_bypass(stage, root, probed_root, columns, routing_keys, selects, self.context)
        )

    def _build_input(self, operator: Operator, relation: str, is_divisible: bool) -> tuple[StageInput, Select]:
        if isinstance(operator, TopK):
            return self._build_input(operator.child, relation, is_divisible=False)
        if isinstance(operator, ExchangedRecursion):
            return self._build_recursion_input(operator, relation, is_divisible)
        values = {attribute: attribute.sql for attribute in operator.attributes}
        if (leaf := find_wide_window_input(operator)) is not None:
            item, select = self._build_input(leaf, relation, is_divisible=False)
            results = list_window_results(operator, leaf)
            columns = self.describe_attributes(results, [attribute.sql for attribute in results])
            windows = NarrowQuery(format_window_query(operator, leaf, select), columns)
            item = msgspec.structs.replace(item, narrow_query=windows)
            return item, Select({a: select.values.get(a, name) for a, name in values.items()}, relation)
        if isinstance(operator, Scan | Fetch):
            attributes = operator.outputs if isinstance(operator, Scan) else operator.fetched
            values |= {attribute: quote_identifier(attribute.name) for attribute in attributes}
            return self._build_source_input(operator, relation, attributes), Select(values, relation)
        is_broadcast = derive_distribution(operator, self.context).is_single
        if isinstance(operator, Shuffle) and is_broadcast and isinstance(operator.child, SharedScan):
            operator = operator.child
        if isinstance(operator, SharedScan):
            values = {output: origin.sql for output, origin in zip(operator.outputs, operator.origins, strict=True)}
            operator = self.context.shared[operator.shared_id]
        assert isinstance(operator, Shuffle)
        index = call_with_free_stack(self._add_exchange, operator)
        exchange_input = ExchangeInput(relation, index, is_broadcast, is_divisible and not is_broadcast)
        return exchange_input, Select(values, relation)

    def _build_source_input(self, operator: Scan | Fetch, relation: str, attributes: Sequence[Attribute]) -> StageInput:
        if operator.source_index not in self.source_indexes:
            self.source_indexes.append(operator.source_index)
        source_index = self.source_indexes.index(operator.source_index)
        names = tuple(dict.fromkeys(attribute.name for attribute in attributes))
        if isinstance(operator, Fetch):
            assert isinstance(operator.child, Shuffle)
            index = call_with_free_stack(self._add_exchange, operator.child)
            if is_sparse := any(isinstance(node, Difference) for node in walk_plan(operator, self.context)):
                row_group_count = round(operator.source.file_count * operator.source.row_groups_per_file)
                self._count_positions(index, max(_ROW_GROUP_MARGIN * row_group_count, _BUCKET_COUNTS[1]))
            return FetchInput(relation, source_index, names, index, operator.position.sql, is_sparse)
        if operator.bucket_keys:
            routing_key = format_hash_routing_key(quote_identifier(key.name) for key in operator.bucket_keys)
            return BucketedInput(relation, source_index, names, routing_key)
        widths = operator.source.estimated_column_widths
        return ScanInput(relation, source_index, names or (min(widths, key=widths.__getitem__),))


def _set_output(stages: Sequence[Stage], output: StageOutput) -> list[Stage]:
    return [msgspec.structs.replace(stage, output=output) for stage in stages]


def _is_input(operator: Operator) -> bool:
    return isinstance(operator, Scan | SharedScan | Shuffle | Fetch | ExchangedRecursion)


def _list_function_names(root: Operator, context: PlanContext) -> tuple[str, ...]:
    """Returns Stage.function_names. A call may name a variant of its function."""
    operators = list(walk_stage(root, _is_input))
    values = (value for operator in operators for value in operator.operands)
    calls = (node for value in values for node in walk_expression(value) if isinstance(node, Call) and node.is_python)
    batch_names = {name + SINGLE_ROW_SUFFIX: name for name in context.batch_function_names}
    names = {fold_case(call.name.removeprefix(POSITIONED_PREFIX).removeprefix(RETRIED_PREFIX)) for call in calls}
    names.update(
        fold_case(name) for item in operators if isinstance(item, LocalRecursion) for name in item.function_names
    )
    inputs = (root, *(child for operator in operators for child in operator.children))
    names.update(item.source.generator_name for item in inputs if isinstance(item, Scan) and item.source.generator_name)
    return tuple(sorted({batch_names.get(name, name) for name in names}))


def _needs_divided_sql(root: Operator, output_keys: set[Attribute]) -> bool:
    """Whether a stage sorts wide values that ExchangeInput.opaque_columns cannot replace."""
    operators = list(walk_stage(root, _is_input))
    leaves = [child for operator in operators for child in operator.children if _is_input(child)]
    if any(is_large_limit(operator) and find_sorted_attributes(operator) for operator in operators):
        return True
    if not leaves or any(
        isinstance(leaf, Fetch) or (isinstance(leaf, Scan) and not leaf.bucket_keys) for leaf in leaves
    ):
        return False
    inputs = {operator for operator, _ in _find_inputs(root, is_divisible=False, is_divided=False)}
    sorted_attributes = set[Attribute]().union(
        *map(_find_wide_operands, inputs), *map(find_sorted_attributes, walk_stage(root, inputs.__contains__))
    )
    return bool(sorted_attributes.difference(*(find_opaque_attributes(root, leaf, output_keys) for leaf in leaves)))


def _find_wide_operands(stage_input: Operator) -> set[Attribute]:
    """Returns the wide attributes that the narrow query of stage_input sorts, and that a DividedStep would not."""
    if isinstance(stage_input, TopK) and is_aggregated_top(stage_input):
        return set()
    return find_sorted_operands(walk_stage(stage_input, _is_input))


def _find_inputs(operator: Operator, is_divisible: bool, is_divided: bool) -> Iterator[tuple[Operator, bool]]:
    """Yields the stage's inputs, and whether every operator above each one treats its rows independently.

    With is_divided, an operator with wide operands is no narrow query, because it becomes a DividedStep.
    """
    is_narrow = is_top_of_exchange(operator) or find_wide_window_input(operator) is not None
    if _is_input(operator) or (is_narrow and not (is_divided and _find_wide_operands(operator))):
        yield operator, is_divisible
        return
    for index, child in enumerate(operator.children):
        yield from _find_inputs(child, is_divisible and is_divisible_child(operator, index), is_divided)


def _can_widen_output(root: Operator, leaf: Operator) -> bool:
    derived = {attribute for attribute in leaf.attributes if not get_fixed_width(attribute.type)}
    for operator in find_path(root, leaf)[1:]:
        if isinstance(operator, Project):
            derived |= {a for a, value in operator.definitions.items() if derived & find_attributes(value)}
        elif derived & find_attributes(*operator.operands):
            derived |= set(operator.attributes).difference(*(child.attributes for child in operator.children))
        derived = {a for a in derived.intersection(operator.attributes) if not get_fixed_width(a.type)}
    return bool(derived)


def _format_sorted_query(select: Select, columns: NamedColumns, orders: Sequence[SortKey]) -> str:
    if orders:
        # A qualified name cannot mean one of the output's aliases.
        keys = f" ORDER BY {', '.join(f'sorted.{key.sql}' for key in orders)}"
        select = Select(
            {a: f"sorted.{a.sql}" for a in select.values}, f"{select.format_source()} AS sorted", clauses=keys
        )
    return select.format_query(columns)


def _format_unsorted_query(select: Select, columns: NamedColumns, orders: Sequence[SortKey]) -> str | None:
    if not orders or not all(is_merge_sortable(key.attribute.type) for key in orders):
        return None
    values = format_list([build_sort_key(orders), *(attribute for attribute, _ in columns)])
    return f"SELECT {values} FROM {select.format_source()}"


def _describe_stage(root: Operator, is_sorted: bool) -> str:
    unnamed_types = Project | Shuffle | SharedScan | Constant | UnionAll | ExchangedRecursion
    steps = [
        name_operator(item)
        for item in _walk_own_operators(root)
        if not (isinstance(item, unnamed_types) or is_part_filter(item))
    ]
    steps += ["sort"] if is_sorted else []
    description, labels = ", ".join(dict.fromkeys(steps)) or "project", list_labels(_walk_own_operators(root))
    return f"{', '.join(labels)}: {description}" if labels else description


def _walk_own_operators(operator: Operator) -> Iterator[Operator]:
    """Yields the operators of a stage, children first."""
    for child in () if _is_input(operator) else operator.children:
        yield from _walk_own_operators(child)
    yield operator
