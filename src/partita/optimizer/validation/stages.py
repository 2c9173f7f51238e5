"""Checks the stage graph, and that every SQL text that a task can run binds with the planned types."""

import re
from collections.abc import Iterator, Mapping, Sequence

from partita.ir.engine import Engine
from partita.ir.quoting import format_empty_relation
from partita.model.errors import PlanningError
from partita.model.plan import (
    CONSTANT_MACRO_PREFIX,
    HOT_KEY_RELATION,
    POSITION_COLUMN,
    ROW_GROUP_ID_COLUMN,
    ROW_INDEX_COLUMN,
    BucketedInput,
    Column,
    ColumnBypass,
    Exchange,
    ExchangeInput,
    ExternalSort,
    FanOut,
    FetchInput,
    Plan,
    ScanInput,
    SinkOutput,
    Stage,
    StageInput,
    TableUpdate,
)
from partita.model.recursion import ITERATION_NUMBER_SQL
from partita.optimizer.validation.structure import InvalidPlanError, require_condition

_ROW_INDEX = Column(ROW_INDEX_COLUMN, "BIGINT")
_POSITION = Column(POSITION_COLUMN, "UBIGINT")
_ROUTING_KEY = Column("", "UINTEGER")
_Query = tuple[str, Mapping[str, Sequence[Column]], Sequence[Column]]
"""SQL, the relations that it reads, and the columns that it must return. An empty column name admits any."""


def check_stages(plan: Plan, engine: Engine) -> None:
    _check_fan_outs(plan)
    for index, stage in enumerate(plan.stages):
        _check_inputs(plan, index)
        for query in _list_stage_queries(plan, stage):
            _check_query(f"stage {index}", query, engine)
    for index, exchange in enumerate(plan.exchanges):
        for query in _list_exchange_queries(exchange):
            _check_query(f"exchange {index}", query, engine)


def _check_fan_outs(plan: Plan) -> None:
    for fan_out in (stage.output for stage in plan.stages if isinstance(stage.output, FanOut)):
        types = {column.name: column.type for column in fan_out.columns}
        for target in fan_out.targets:
            expected = [column.type for column in plan.get_output_columns(target.output)]
            has_types = [types[name] for name in target.column_names] == expected
            require_condition(has_types, f"a stage writes other columns than those of {target.output}")
    written = {item for stage in plan.stages for item in stage.destinations if isinstance(item, SinkOutput)}
    require_condition(len(written) == len(plan.sink.outputs), "no stage writes one of the outputs")


def _list_stage_queries(plan: Plan, stage: Stage) -> Iterator[_Query]:
    if stage.strategy == TableUpdate():
        return
    inputs = {item.relation: _list_input_columns(plan, item) for item in stage.inputs}
    outputs = plan.get_output_columns(stage.output)
    yield stage.sql, inputs, outputs
    unsorted_outputs = [Column("", "BLOB"), *(Column("", column.type) for column in outputs)]
    if isinstance(stage.strategy, ExternalSort):
        yield stage.strategy.unsorted_sql, inputs, unsorted_outputs
    for divided in filter(None, [stage.divided_sql, stage.fallback_sql]):
        relations = dict(inputs)
        for step in divided.steps:
            yield from ((item.sql, relations, item.columns) for item in step.inputs)
            yield step.result.sql, {item.name: item.stored_columns for item in step.inputs}, step.result.stored_columns
            relations = relations | {step.result.name: list(step.result.columns)}
        yield divided.sql, relations, outputs
        if divided.unsorted_sql:
            yield divided.unsorted_sql, relations, unsorted_outputs
    if isinstance(stage.strategy, ColumnBypass):
        relation, columns = next(iter(inputs.items()))
        computed = [column for index, column in enumerate(outputs) if index not in stage.strategy.passthrough_columns]
        require_condition(tuple(computed) == stage.strategy.query.columns, "a narrow query has other columns")
        yield stage.strategy.query.sql, inputs | {relation: [*columns, _ROW_INDEX]}, [_ROW_INDEX, *computed]
        for index, name in stage.strategy.passthrough_columns.items():
            require_condition(Column(name, outputs[index].type) in columns, f"the input has no column {name} to repeat")
    for item in stage.inputs:
        if isinstance(item, BucketedInput):
            yield f"SELECT {item.routing_key} FROM t", {"t": plan.sources[item.source_index].columns}, [_ROUTING_KEY]
        if isinstance(item, ScanInput) and item.position_filter:
            scan = ScanInput(item.relation, item.source_index, item.position_filter.column_names)
            yield item.position_filter.sql, {item.relation: _list_input_columns(plan, scan)}, [_POSITION]
        if isinstance(item, ExchangeInput) and (query := item.narrow_query):
            indexed = {item.relation: [*plan.exchanges[item.exchange_index].columns, _ROW_INDEX]}
            yield query.sql, indexed, [_ROW_INDEX, *query.columns]


def _list_exchange_queries(exchange: Exchange) -> Iterator[_Query]:
    yield f"SELECT {exchange.routing_key} FROM t", {"t": exchange.columns}, [_ROUTING_KEY]
    if hot_key_filter := exchange.hot_key_filter:
        columns = [column for column in exchange.columns if column.name in hot_key_filter.column_names]
        yield hot_key_filter.sql, {HOT_KEY_RELATION: [*columns, _ROW_INDEX]}, [*columns, _ROW_INDEX]


def _check_query(owner: str, query: _Query, engine: Engine) -> None:
    sql, relations, columns = query
    sql = sql.replace(ITERATION_NUMBER_SQL, "0")  # To describe a query that advances a sequence, DuckDB runs it.
    sql = re.sub(rf"{CONSTANT_MACRO_PREFIX}\d+\(\)", "CAST('' AS VARCHAR)", sql)
    # A stage of n joins has about n queries and n relations, but each query reads only a few.
    names = (name for name in dict.fromkeys(re.findall(r"\w+", sql)) if name in relations)
    definitions = ", ".join(
        f"{name} AS {format_empty_relation((c.name, c.type) for c in relations[name])}" for name in names
    )
    try:
        actual = engine.describe_query(f"WITH {definitions} {sql}" if definitions else sql)
    except PlanningError as error:
        if "expression depth limit" in str(error) or "Maximum tree depth" in str(error):
            raise RecursionError(f"a query of {owner} exceeds DuckDB's max_expression_depth") from error
        raise InvalidPlanError(f"a query of {owner} does not bind: {str(error).splitlines()[0]}") from error
    expected = [(column.name or name, column.type) for column, (name, _) in zip(columns, actual, strict=False)]
    is_expected = len(actual) == len(columns) and actual == expected
    require_condition(is_expected, f"a query of {owner} returns {actual} instead of {columns}")


def _list_input_columns(plan: Plan, item: StageInput) -> list[Column]:
    columns = list(plan.exchanges[item.exchange_index].columns) if isinstance(item, ExchangeInput | FetchInput) else []
    if isinstance(item, ExchangeInput):
        columns += item.narrow_query.columns if item.narrow_query else ()
    else:
        available = {
            c.name: c
            for c in (_POSITION, Column(ROW_GROUP_ID_COLUMN, "UBIGINT"), *plan.sources[item.source_index].columns)
        }
        columns += [available[name] for name in item.column_names]
    return columns


def _check_inputs(plan: Plan, index: int) -> None:
    inputs = plan.stages[index].inputs
    for item in (item for item in inputs if isinstance(item, ExchangeInput | FetchInput)):
        exchange_index = item.exchange_index
        producers = [i for i, stage in enumerate(plan.stages) if exchange_index in stage.output_exchange_indexes]
        if isinstance(item, ExchangeInput) and item.iterations:  # Only the anchor precedes the step.
            producers = producers[:1]
        require_condition(
            producers and max(producers) < index, f"stage {index} runs before exchange {exchange_index} is written"
        )
    divided = [item for item in inputs if not item.is_broadcast]
    are_hashed = (
        isinstance(item, BucketedInput)
        or (isinstance(item, ExchangeInput) and plan.exchanges[item.exchange_index].kind == "hash")
        for item in divided
    )
    require_condition(len(divided) <= 1 or all(are_hashed), f"the inputs of stage {index} are not divided alike")
