"""Formats a plan for people."""

import re

from partita.formats.registry import get_format
from partita.model import thresholds
from partita.model.ledger import PROBE_LIMIT
from partita.model.plan import (
    BucketedInput,
    ColumnBypass,
    Exchange,
    ExchangeInput,
    ExchangeOutput,
    FetchInput,
    Plan,
    ScanInput,
    ShardedSink,
    SinkOutput,
    Source,
    StageInput,
    StageOutput,
)
from partita.model.recursion import find_loops
from partita.model.units import format_size

_COMPRESSION_RATIO = 2.5
"""journal/shuffle-format.md measured 1.9 to 4.3."""
_PROBE = re.compile(rf" LIMIT {PROBE_LIMIT // 10**6}\d{{6}}")


def format_plan(plan: Plan) -> str:
    lines = []
    for index, stage in enumerate(plan.stages):
        lines += [f"Stage {index}: {stage.description}"]
        lines += [f"  {item.relation}: {_describe_input(plan, item)}" for item in stage.inputs]
        lines += [f"  output: {text}" for text in _describe_output(plan, stage.output)]
        if isinstance(stage.strategy, ColumnBypass):
            lines += [f"  not copied through DuckDB: {', '.join(stage.strategy.passthrough_columns.values())}"]
        if stage.retention:
            lines += [f"  retained on a shared cluster, under fingerprint {stage.retention.fingerprint}"]
        if cache := stage.result_cache:
            lines += [f"  {cache.role}s a function's cached results, under fingerprint {cache.fingerprint}"]
        lines += [f"  sql: {stage.sql}", ""] if stage.sql else [""]
    lines += [_describe_reader(source) for source in plan.sources if source.is_text and not source.is_fully_pruned]
    if plan.exchanges:
        decoded_size = format_size(sum(item.estimated_bytes for item in plan.exchanges))
        lines += [f"The job exchanges about {format_size(estimate_stored_bytes(plan))} ({decoded_size} uncompressed)"]
    lines += (
        f"Stage {index} calls {function.name} without its cache"
        for index, stage in enumerate(plan.stages)
        for function in plan.list_functions(index)
        if function.is_cached and not stage.result_cache and plan.state_policy != "purge"
    )
    for loop in find_loops(plan):
        name, indexes = plan.exchanges[loop.exchange_index].recursion_name, ", ".join(map(str, loop.stage_indexes))
        lines += [
            f"The recursion {name} repeats the stages {indexes} until they add no row to exchange {loop.exchange_index}"
        ]
    lines += [f"Note: {note}" for note in plan.notes]
    for index, size in plan.fallback.size_limits.items() if plan.fallback else ():
        lines += [f"Note: If exchange {index} exceeds {format_size(size)}, the job may switch to a fallback plan"]
    if plan.fallback and plan.fallback.bounds_state:
        stage_indexes = " or ".join(str(index) for index, stage in enumerate(plan.stages) if stage.has_unbounded_state)
        lines += [f"Note: If stage {stage_indexes} runs out of memory, the job switches to a fallback plan"]
    return _PROBE.sub("", "\n".join(lines).rstrip())


def estimate_stored_bytes(plan: Plan) -> int:
    """The counterpart of JobStatus.shuffle_bytes, without merge levels."""
    return int(
        sum(item.estimated_bytes / (_COMPRESSION_RATIO if _is_compressed(item) else 1) for item in plan.exchanges)
    )


def _is_compressed(exchange: Exchange) -> bool:
    is_wide = exchange.estimated_row_bytes >= thresholds.MIN_COMPRESSED_ROW_BYTES
    return exchange.compression == "zstd" or (exchange.compression == "fast" and is_wide)


def _describe_output(plan: Plan, output: StageOutput) -> list[str]:
    match output:
        case ExchangeOutput(index):
            return [f"exchange {index}, {_describe_exchange(plan.exchanges[index])}"]
        case SinkOutput(index):
            sink = plan.sink.outputs[index]
            shards = f", {sink.shard_count:,} shards" if isinstance(sink, ShardedSink) else ""
            return [f"{sink.path}{', ordered' if sink.is_ordered else ''}{shards}"]
    return [
        f"{text}, where {target.condition_name}" if target.condition_name else text
        for target in output.targets
        for text in _describe_output(plan, target.output)
    ]


def _describe_input(plan: Plan, item: StageInput) -> str:
    if isinstance(item, ExchangeInput):
        text = f"exchange {item.exchange_index}{', all rows in every task' if item.is_broadcast else ''}"
        text += {None: "", "previous": ", previous iteration", "all": ", all earlier iterations"}[item.iterations]
        label = "extended by" if item.narrow_query and item.narrow_query.columns else "only the rows of"
        return f"{text}, {label}: {item.narrow_query.sql}" if item.narrow_query else text
    source = plan.sources[item.source_index]
    text = f"{source.description} ({source.file_count:,} files, about {format_size(source.estimated_bytes)})"
    if isinstance(item, FetchInput):
        text += f" at the positions in exchange {item.exchange_index}"
    if isinstance(item, ScanInput) and item.is_streamed:
        text += f" at the positions of ({item.position_filter.sql})" if item.position_filter else ", streamed"
    names = ", ".join(item.column_names) or "none"
    return f"{text}{', bucketed' if isinstance(item, BucketedInput) else ''}, columns {names}"


def _describe_reader(source: Source) -> str:
    if source.generator_name:
        return f"Tasks read {source.description} by the Python generator {source.generator_name}"
    options = ", ".join(
        f"{name} = {value}" for name, value in get_format(source.format).select_duckdb_options(source).items()
    )
    return f"Tasks read {source.description} by read_{source.format} with {options}"


def _describe_exchange(exchange: Exchange) -> str:
    routing = {
        "hash": f"by {exchange.routing_key} into {exchange.bucket_count:,} buckets",
        "range": f"by sort key into {exchange.bucket_count:,} buckets",
        "position": "by source position",
        "single": "not partitioned",
    }[exchange.kind]
    return f"{routing}, about {format_size(exchange.estimated_bytes)}, compression {exchange.compression}"
