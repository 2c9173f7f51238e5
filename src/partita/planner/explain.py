"""Formats a plan for people."""

from partita.model.plan import (
    BucketedInput,
    Exchange,
    ExchangeInput,
    FetchInput,
    KeptRows,
    Plan,
    ScanInput,
    Sink,
    StageInput,
)
from partita.model.units import format_size


def format_plan(plan: Plan) -> str:
    lines = []
    for index, stage in enumerate(plan.stages):
        lines += [f"Stage {index}: {stage.description}"]
        lines += [f"  {item.relation}: {_describe_input(plan, item)}" for item in stage.inputs]
        for target in stage.fan_out.targets if stage.fan_out else ():
            if target.member_index is not None:
                condition = f", where {target.condition_name}" if target.condition_name else ""
                lines += [f"  output: {_describe_sink(plan.sink.members[target.member_index])}{condition}"]
        if stage.output_exchange_index is None:
            lines += [] if stage.fan_out else [f"  output: {_describe_sink(plan.sink)}"]
        else:
            exchange = plan.exchanges[stage.output_exchange_index]
            lines += [f"  output: exchange {stage.output_exchange_index}, {_describe_exchange(exchange)}"]
        if stage.selection:
            lines += [f"  not copied through DuckDB: {', '.join(stage.selection.passthrough_columns.values())}"]
        lines += [f"  sql: {stage.sql}", ""] if stage.sql else [""]
    if plan.exchanges:
        lines += [f"The job exchanges about {format_size(sum(item.estimated_bytes for item in plan.exchanges))}"]
    lines += [f"Note: {note}" for note in plan.notes]
    return "\n".join(lines).rstrip()


def _describe_sink(sink: Sink) -> str:
    shards = f", {sink.shard_count:,} shards" if sink.shard_count else ""
    return f"{sink.path}{', ordered' if sink.is_ordered else ''}{shards}"


def _describe_input(plan: Plan, item: StageInput) -> str:
    if isinstance(item, ExchangeInput):
        text = f"exchange {item.exchange_index}{', all rows in every task' if item.is_broadcast else ''}"
        label = "only the rows of" if isinstance(item.narrow_query, KeptRows) else "extended by"
        return f"{text}, {label}: {item.narrow_query.sql}" if item.narrow_query else text
    source = plan.sources[item.source_index]
    text = f"{source.description} ({source.file_count:,} files, about {format_size(source.estimated_bytes)})"
    if isinstance(item, FetchInput):
        text += f" at the positions in exchange {item.exchange_index}"
    if isinstance(item, ScanInput) and item.position_filter:
        text += f" at the positions of ({item.position_filter.sql})"
    names = ", ".join(item.column_names) or "none"
    return f"{text}{', bucketed' if isinstance(item, BucketedInput) else ''}, columns {names}"


def _describe_exchange(exchange: Exchange) -> str:
    routing = {
        "hash": f"by {exchange.routing_key} into {exchange.bucket_count:,} buckets",
        "range": f"by sort key into {exchange.bucket_count:,} buckets",
        "position": "by source position",
        "single": "not partitioned",
    }[exchange.kind]
    return f"{routing}, about {format_size(exchange.estimated_bytes)}, compression {exchange.compression}"
