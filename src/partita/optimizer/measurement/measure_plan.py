"""Replaces guessed selectivities, widths and CPU costs by those of a sample. See journal/sampled-estimates.md."""

import math
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from partita.files.posix.file_systems import is_on_network_mount
from partita.ir.context import PlanContext
from partita.ir.engine import SAMPLE_RANGE_COLUMN
from partita.ir.expressions import Attribute, Expression, SortKey, build_sort_key
from partita.ir.operators import Operator, Output, Scan, UnionAll
from partita.ir.quoting import quote_identifier
from partita.ir.sharing import walk_plan
from partita.ir.types import VARCHAR, get_fixed_width
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.optimizer.estimates import estimate_bytes
from partita.optimizer.late_materialization.row_flow import is_row_wise
from partita.optimizer.measurement.probes import Probe, collect_probes
from partita.optimizer.measurement.widths import update_widths
from partita.sources.samples import choose_sample_ranges

_OFFSET_BYTES = 4
_LOCAL_EXCHANGE_NS_PER_BYTE = 3
_REMOTE_EXCHANGE_NS_PER_BYTE = 25
"""A cluster waits for its storage more than for its cores."""
_TIMING_COUNT = 2
_VALUES_PER_QUERY = 16
"""DuckDB's optimizer takes more than linear time in their number, and the sample's timeout does not interrupt it."""
_MIN_DISTINCT_SHARE = 0.1
"""Limits how far a sample without new keys can shrink an aggregate."""


@dataclass
class _Mean:
    total: float = 0
    weight: float = 0

    def add_value(self, value: float, weight: float) -> None:
        self.total += value * weight
        self.weight += weight


@dataclass
class _Measurements:
    """An expression above a union has a value for each branch, which counts by its rows."""

    selectivities: dict[Expression, _Mean] = field(default_factory=lambda: defaultdict(_Mean))
    widths: dict[Attribute, _Mean] = field(default_factory=lambda: defaultdict(_Mean))
    distinct_counts: dict[Attribute, float] = field(default_factory=dict)


def measure_plan(root: Operator, context: PlanContext) -> Operator:
    """The narrow columns come first, because the budget allows more row groups of them.

    A Delta table's layout follows from widths, so its plan takes only the selectivities of narrow filters. They decide
    broadcasts, which does not justify a sample of the largest source on every night (journal/refresh-speed.md).
    """
    if not isinstance(root, Output) or not _should_measure(root, context):
        return root
    if context.settings.table:
        measure_narrow_filters(root, context, max((source.estimated_bytes for source in context.sources), default=0))
        return root
    widths: dict[Attribute, float] = {}
    distinct_counts: dict[Attribute, float] = {}
    for max_width in (thresholds.WIDE_VALUE_BYTES, math.inf):
        probes = collect_probes(root, max_width, context)
        for probe in probes:
            probe.guards = {a: guard for a, guard in probe.guards.items() if a not in widths}
            probe.keys = probe.keys if max_width < math.inf else []  # A summary of a wide value is always carried.
        measurements = _run_probes(probes, context)
        widths |= {attribute: mean.total / mean.weight for attribute, mean in measurements.widths.items()}
        distinct_counts |= measurements.distinct_counts
    for probe in probes:  # Short texts are as costly to decode as the rest, and before a later filter all are wide.
        for column in widths.keys() & probe.scan.outputs:
            min_width = thresholds.WIDE_VALUE_BYTES if column in probe.filtered_columns else column.width
            widths[column] = max(widths[column], min_width)
    attributes = [
        replace(a, width=widths.get(a, a.width), distinct_count=distinct_counts.get(a, a.distinct_count))
        for a in widths | distinct_counts
    ]
    return update_widths(root, attributes, context)


def measure_narrow_filters(root: Operator, context: PlanContext, source_limit_bytes: float = math.inf) -> None:
    if _should_measure(root, context):
        probes = collect_probes(root, thresholds.WIDE_VALUE_BYTES, context)
        probes = [probe for probe in probes if probe.scan.source.estimated_bytes < source_limit_bytes]
        for probe in probes:
            probe.guards, probe.keys, probe.counted_keys = {}, [], []
        _run_probes(probes, context)


def _should_measure(root: Operator, context: PlanContext) -> bool:
    if context.has_fixed_plan:
        return False
    operators = list(walk_plan(root, context))
    scanned_bytes = sum(estimate_bytes(node, context) for node in operators if isinstance(node, Scan))
    return scanned_bytes >= thresholds.MIN_SAMPLED_INPUT_BYTES and any(map(_may_exchange_rows, operators))


def _may_exchange_rows(operator: Operator) -> bool:
    if isinstance(operator, Output):
        return bool(operator.orders)
    return not is_row_wise(operator) and not isinstance(operator, Scan | UnionAll)


def _run_probes(probes: Sequence[Probe], context: PlanContext) -> _Measurements:
    """Records the selectivities and costs in context."""
    measurements = _Measurements()
    probes_by_source = defaultdict(list)
    for probe in probes:
        probe.predicates = {p: item for p, item in probe.predicates.items() if p not in context.sampled_selectivities}
        probe.guards = {a: guard for a, guard in probe.guards.items() if not get_fixed_width(a.type)}
        if _list_results(probe):
            probes_by_source[probe.scan.source_index].append(probe)
    for source_index, source_probes in probes_by_source.items():
        source = context.sources[source_index]
        names = {a.name for probe in source_probes for a in probe.find_dependencies(_list_results(probe))[0]}
        if ranges := choose_sample_ranges(source, context.listings[source_index], sorted(names)):
            with context.engine.open_sample(source, [c for c in source.columns if c.name in names], ranges) as table:
                for probe in source_probes:
                    with suppress(PlanningError):  # After a timeout or without enough memory, the guesses stay.
                        _measure_probe(probe, table, measurements, context)
                        _count_distinct_keys(probe, table, measurements, context)
                        _find_costly_keys(probe, table, measurements, context)
    context.sampled_selectivities |= {p: mean.total / mean.weight for p, mean in measurements.selectivities.items()}
    context.row_count_cache.clear()
    return measurements


def _list_results(probe: Probe) -> list[Expression]:
    conditions = (condition for pair in probe.predicates.values() for condition in pair)
    return [*conditions, *probe.guards, *probe.guards.values(), *probe.keys, *probe.counted_keys]


def _format_rows(probe: Probe, results: Sequence[Expression], table: str) -> str:
    columns, computed = probe.find_dependencies(results)
    items = [SAMPLE_RANGE_COLUMN, *(f"{quote_identifier(column.name)} AS {column.sql}" for column in columns)]
    sql = f"(SELECT {', '.join(items)} FROM {table})"
    for attribute in computed:
        sql = f"(SELECT *, {probe.definitions[attribute].sql} AS {attribute.sql} FROM {sql})"
    return sql


def _measure_probe(probe: Probe, table: str, measurements: _Measurements, context: PlanContext) -> None:
    # Half a passing row is added, so that a predicate that no sampled row passes still keeps some.
    ratios: dict[Expression, tuple[Expression, str]] = {
        predicate: (guard, f"(count_if({result.sql} IS TRUE) + 0.5) / (count_if({guard.sql}) + 0.5)")
        for predicate, (guard, result) in probe.predicates.items()
    }
    for attribute, guard in probe.guards.items():
        encoded = build_sort_key([SortKey(attribute)])
        size = f"strlen({attribute.sql})" if attribute.type == VARCHAR else f"octet_length({encoded.sql})"
        ratios[attribute] = guard, f"avg(coalesce({size}, 0)) FILTER ({guard.sql}) + {_OFFSET_BYTES}"
    values = list(ratios)
    for start in range(0, len(values), _VALUES_PER_QUERY):
        batch = {value: ratios[value] for value in values[start : start + _VALUES_PER_QUERY]}
        items = ["count(*)", *(f"[count_if({guard.sql}), {ratio}]::DOUBLE[]" for guard, ratio in batch.values())]
        operands = [value for value in batch if value in probe.guards]
        operands += [probe.predicates[value][1] for value in batch if value in probe.predicates]
        rows = _format_rows(probe, [*operands, *(guard for guard, _ in batch.values())], table)
        ((sample_size, *results),) = context.engine.run_statement(f"SELECT {', '.join(items)} FROM {rows}")
        for value, (row_count, ratio) in zip(batch, results, strict=True):
            if row_count:
                weight = max(probe.scan.source.estimated_row_count, 1) * row_count / sample_size
                if isinstance(value, Attribute) and value in probe.guards:
                    measurements.widths[value].add_value(ratio, weight)
                else:
                    measurements.selectivities[value].add_value(ratio, weight)


def _count_distinct_keys(probe: Probe, table: str, measurements: _Measurements, context: PlanContext) -> None:
    """Extrapolates by Heaps' law, whose exponent is the share of the sampled keys that occur in only one range."""
    row_count = probe.scan.source.estimated_row_count
    for key in probe.counted_keys:
        counts = f"count(*) AS size, count(DISTINCT {SAMPLE_RANGE_COLUMN}) = 1 AS is_rare"
        groups = f"SELECT {counts} FROM {_format_rows(probe, [key], table)} GROUP BY {key.sql}"
        sql = f"SELECT sum(size), count(*), avg(is_rare::INTEGER) FROM ({groups}) HAVING count(*) > 0"
        for sample_size, key_count, exponent in context.engine.run_statement(sql):
            estimate = key_count * (row_count / sample_size) ** exponent
            measurements.distinct_counts[key] = max(estimate, row_count * _MIN_DISTINCT_SHARE, 1)


def _find_costly_keys(probe: Probe, table: str, measurements: _Measurements, context: PlanContext) -> None:
    """No other choice depends on a timing. A key is in its grouping's exchange either way, so no fingerprint does."""
    is_remote = is_on_network_mount(probe.scan.source.sample_paths[0])
    ns_per_byte = _REMOTE_EXCHANGE_NS_PER_BYTE if is_remote else _LOCAL_EXCHANGE_NS_PER_BYTE
    for key in probe.keys:
        items = f"count({key.sql}), max(hash({key.sql}))"
        (total_ns, row_count), (fixed_ns, _) = (
            _time_query(f"SELECT {items} FROM {_format_rows(probe, [key], rows)}", context)
            for rows in (table, f"(FROM {table} LIMIT 1)")
        )
        mean = measurements.widths.get(key, _Mean(key.width, 1))
        if row_count and (total_ns - fixed_ns) / row_count > ns_per_byte * mean.total / mean.weight:
            context.costly_keys.add(key)


def _time_query(sql: str, context: PlanContext) -> tuple[int, int]:
    """Returns the CPU nanoseconds and the first value of the result. The engine runs on the calling thread."""
    durations = []
    for _ in range(_TIMING_COUNT):
        start_ns = time.thread_time_ns()
        rows = context.engine.run_statement(sql)
        durations.append(time.thread_time_ns() - start_ns)
    return min(durations), rows[0][0]
