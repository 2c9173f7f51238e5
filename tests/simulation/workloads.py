"""Physical plans whose stages are Python functions over rows, so that the simulator can check exact answers."""

import dataclasses
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from partita.model.functions import PythonFunction
from partita.model.plan import (
    ROUTING_KEY_COUNT,
    Column,
    DirectorySink,
    Exchange,
    ExchangeInput,
    ExchangeOutput,
    Fallback,
    FetchInput,
    InputFile,
    LimitedScan,
    ParquetOptions,
    PlainSql,
    Plan,
    PlannedJob,
    ScanInput,
    SinkOutput,
    Source,
    Stage,
    StageInput,
)
from partita.model.requirements import PYTHON_VERSION
from partita.model.state import CACHE_PREFIX, ResultCache, Retention
from partita.model.task import SnapshotTask

Row = tuple[int, int]
"""A key, and the row's position in its source: row group index * ROWS_PER_GROUP + row index."""
Relations = dict[str, list[Row]]
SourceData = dict[str, list[list[Row]]]
"""The row groups of each file."""

ROWS_PER_GROUP = 100
ROW_BYTES = 1 << 16
"""The size that the scheduler is told each row has."""


def route_by_key(row: Row, generator: random.Random) -> int:
    return row[0] * 2_654_435_761 % ROUTING_KEY_COUNT


def route_by_position(row: Row, generator: random.Random) -> int:
    return row[1] // ROWS_PER_GROUP


def route_randomly(row: Row, generator: random.Random) -> int:
    """Differs between attempts, as the round-robin shuffle of SPARK-23207 did."""
    return generator.randrange(ROUTING_KEY_COUNT)


def copy_rows(relations: Relations) -> list[Row]:
    return relations["rows"]


def remove_blocked_rows(relations: Relations) -> list[Row]:
    blocked_keys = {key for key, _ in relations["blocklist"]}
    return [row for row in relations["rows"] if row[0] not in blocked_keys]


def take_leading_rows(row_count: int, relations: Relations) -> list[Row]:
    return sorted(remove_blocked_rows(relations), key=lambda row: row[1])[:row_count]


def deduplicate_rows(relations: Relations) -> list[Row]:
    rows = remove_blocked_rows(relations) if "blocklist" in relations else relations["rows"]
    return list(dict(sorted(rows)).items())


def shrink_keys(relations: Relations) -> list[Row]:
    """The step of a recursion, which ends within six iterations."""
    return [(key // 4, position) for key, position in remove_blocked_rows(relations) if key]


def remove_known_rows(relations: Relations) -> list[Row]:
    known_keys = {key for key, _ in relations["known"]}
    return deduplicate_rows({"rows": [row for row in relations["rows"] if row[0] not in known_keys]})


def compute_results(relations: Relations) -> list[Row]:
    return [(key, 7 * key) for key in sorted({key for key, _ in relations["rows"]})]


def select_rows_with_results(relations: Relations) -> list[Row]:
    results = dict(relations["blocklist"] + relations["results"])
    return [row for row in relations["rows"] if results.get(row[0]) == 7 * row[0]]


@dataclass(frozen=True)
class Workload:
    shape: str
    planned_job: PlannedJob
    sources: list[SourceData]
    stage_functions: list[Callable[[Relations], list[Row]]]
    routing_functions: list[Callable[[Row, random.Random], int]]
    expected_rows: list[Row]
    has_stable_row_order: bool
    """If false, a recomputed file has another checksum."""
    damaged_files: dict[str, type]
    """By path: the kind of task or input that cannot read the file."""
    fallback: "Workload | None" = None


SHAPES = ("payload", "broadcast", "late_materialization", "divisible_join", "random_routing", "union", "limit")


def generate_workload(
    generator: random.Random, output_path: str, shape: str | None = None, shared_sources: list[SourceData] | None = None
) -> Workload:
    """The scans of shared_sources are retained, so a path must have the same keys in all jobs."""
    key_count, hot_share = generator.choice([3, 20, 1000]), generator.choice([0.0, 0.0, 0.7])
    sources = shared_sources or [
        generate_source(generator, "pages", generator.choice([1, 3, 5, 9]), key_count, hot_share),
        generate_source(generator, "blocklist", 1, 2 * key_count, 0.0),
    ]
    builder = _PlanBuilder(generator.choice([1, 4, 16]), is_retained=bool(shared_sources))
    is_shape_drawn = shape is None
    is_damaged = is_shape_drawn and generator.random() < 0.3
    shape = shape or generator.choice(SHAPES)
    readers = [SnapshotTask, ScanInput, *[FetchInput] * 4 * (shape in ("late_materialization", "divisible_join"))]
    if shared_sources:  # No task scans a file that another job has retained.
        readers.remove(ScanInput)
    damaged_paths = [path for path in sources[0] if is_damaged and generator.random() < 0.3][: len(sources[0]) - 1]
    damaged_files = {path: generator.choice(readers) for path in damaged_paths}
    pages, blocklist = (
        [row for path, groups in data.items() if path not in damaged_files for group in groups for row in group]
        for data in sources
    )
    expected_rows = deduplicate_rows({"rows": pages, "blocklist": blocklist})
    scan_pages, scan_blocklist = ScanInput("rows", 0, ("key",)), ScanInput("rows", 1, ("key",))

    if shape == "union":
        exchange = builder.add_stage([scan_pages], copy_rows, route_by_key)
        builder.add_stage([ExchangeInput("rows", exchange)], deduplicate_rows)
        builder.add_stage([ExchangeInput("rows", exchange, is_divisible=True)], copy_rows)
        builder.add_stage([scan_blocklist], copy_rows)
        expected_rows = deduplicate_rows({"rows": pages}) + pages + blocklist
    elif shape == "cached":
        rows = ExchangeInput("rows", builder.add_stage([scan_pages], copy_rows, route_by_key), is_divisible=True)
        cached = ExchangeInput("blocklist", builder.add_stage([], lambda _: [], route_by_key))
        builder.stages[-1] = replace(builder.stages[-1], result_cache=ResultCache(CACHE_PREFIX, "load"))
        misses = ExchangeInput("rows", builder.add_stage([rows, cached], remove_blocked_rows, route_by_key))
        results = ExchangeInput("results", builder.add_stage([misses], compute_results, route_by_key))
        builder.stages[-1] = replace(builder.stages[-1], result_cache=ResultCache(CACHE_PREFIX, "store"))
        builder.add_stage([rows, cached, results], select_rows_with_results)
        expected_rows = pages
    elif shape == "limit":
        row_limit = generator.choice([1, 5, 20])
        blocked = ExchangeInput("blocklist", builder.add_stage([scan_blocklist], copy_rows, route_by_key), True)
        inputs = [scan_pages, blocked]
        exchange = builder.add_stage(inputs, partial(take_leading_rows, row_limit), route_by_key, row_limit)
        builder.add_stage([ExchangeInput("rows", exchange, True), blocked], partial(take_leading_rows, row_limit))
        expected_rows = take_leading_rows(row_limit, {"rows": pages, "blocklist": blocklist})
    elif shape == "recursion":
        expected_rows = _add_recursion(builder, pages, blocklist, is_distinct=generator.random() < 0.5)
    elif shape == "random_routing":
        exchange = builder.add_stage([scan_pages], copy_rows, route_randomly)
        exchange = builder.add_stage([ExchangeInput("rows", exchange, is_divisible=True)], copy_rows, route_randomly)
        builder.add_stage([ExchangeInput("rows", exchange, is_divisible=True)], copy_rows)
        expected_rows = pages
    else:
        is_divisible = shape == "divisible_join"
        inputs = [
            ExchangeInput("rows", builder.add_stage([scan_pages], copy_rows, route_by_key), is_divisible=is_divisible),
            ExchangeInput(
                "blocklist", builder.add_stage([scan_blocklist], copy_rows, route_by_key), shape == "broadcast"
            ),
        ]
        if is_divisible:
            inputs = [ExchangeInput("rows", builder.add_stage(inputs, remove_blocked_rows, route_by_key))]
        if shape in ("payload", "broadcast"):
            builder.add_stage(inputs, deduplicate_rows)
        else:
            positions = builder.add_stage(inputs, deduplicate_rows, route_by_position)
            builder.add_stage([FetchInput("rows", 0, ("key",), positions)], copy_rows)

    plan = Plan(
        (),
        tuple(map(_describe_source, sources)),
        tuple(builder.exchanges),
        tuple(builder.stages),
        DirectorySink(output_path, (Column("key", "BIGINT"),), ParquetOptions()),
        "simulated",
        state_policy="reuse" if shared_sources else "off",
    )
    planned_job = PlannedJob(plan, tuple(tuple(map(InputFile, data)) for data in sources))
    workload = Workload(
        shape,
        planned_job,
        sources,
        builder.stage_functions,
        builder.routing_functions,
        sorted(expected_rows),
        has_stable_row_order=generator.random() < 0.5,
        damaged_files=damaged_files,
    )
    has_fallback = shape in ("payload", "broadcast") and len(pages) % 2
    return _add_fallback(workload, len(pages), bool(shared_sources)) if has_fallback and is_shape_drawn else workload


def add_functions(workload: Workload) -> Workload:
    """Makes every other stage call a function that needs one unit of the resource gpu."""
    plan = workload.planned_job.plan
    function = PythonFunction("score", "scalar", (), "BIGINT", b"", PYTHON_VERSION, resources=(("gpu", 1),))
    stages = tuple(replace(stage, function_names=("score",) * (1 - i % 2)) for i, stage in enumerate(plan.stages))
    plan = replace(plan, stages=stages, functions=(function,))
    return dataclasses.replace(workload, planned_job=replace(workload.planned_job, plan=plan))


def _add_recursion(builder: "_PlanBuilder", pages: list[Row], blocklist: list[Row], is_distinct: bool) -> list[Row]:
    """Return the expected rows. With is_distinct, each iteration has a second stage, which reads all earlier ones."""
    blocked, rows = (builder.add_stage([ScanInput("rows", i, ("key",))], copy_rows, route_by_key) for i in (1, 0))
    builder.exchanges[rows] = replace(builder.exchanges[rows], recursion_name="walk", anchor_stage_count=1)
    inputs: list[StageInput] = [ExchangeInput("rows", rows, iterations="previous"), ExchangeInput("blocklist", blocked)]
    if is_distinct:
        shrunk = builder.add_stage(inputs, shrink_keys, route_by_key)
        inputs = [ExchangeInput("rows", shrunk), ExchangeInput("known", rows, iterations="all")]
    builder.add_stage(inputs, remove_known_rows if is_distinct else shrink_keys)
    builder.stages[-1] = replace(builder.stages[-1], output=ExchangeOutput(rows))
    builder.add_stage([ExchangeInput("rows", rows, is_divisible=True)], copy_rows)
    all_rows, new_rows = [], pages
    while new_rows:
        all_rows += new_rows
        new_rows = shrink_keys({"rows": new_rows, "blocklist": blocklist})
        new_rows = remove_known_rows({"rows": new_rows, "known": all_rows}) if is_distinct else new_rows
    return all_rows


def _add_fallback(workload: Workload, page_count: int, is_retained: bool) -> Workload:
    """Once half of the pages are exchanged, the job switches to late materialization, with other stage indexes."""
    builder = _PlanBuilder(4, is_retained)
    blocked, pages = (builder.add_stage([ScanInput("rows", i, ("key",))], copy_rows, route_by_key) for i in (1, 0))
    inputs = [ExchangeInput("rows", pages), ExchangeInput("blocklist", blocked)]
    positions = builder.add_stage(inputs, deduplicate_rows, route_by_position)
    builder.add_stage([FetchInput("rows", 0, ("key",), positions)], copy_rows)
    fallback = Fallback(tuple(builder.exchanges), tuple(builder.stages), {0: page_count // 2 * ROW_BYTES}, 0)
    job = replace(workload.planned_job, plan=replace(workload.planned_job.plan, fallback=fallback))
    other = dataclasses.replace(
        workload,
        planned_job=replace(job, plan=job.plan.apply_fallback()),
        stage_functions=builder.stage_functions,
        routing_functions=builder.routing_functions,
    )
    return dataclasses.replace(workload, planned_job=job, fallback=other)


class _PlanBuilder:
    def __init__(self, bucket_count: int, is_retained: bool = False) -> None:
        self._is_retained = is_retained
        self.stages: list[Stage] = []
        self.exchanges: list[Exchange] = []
        self.stage_functions: list[Callable[[Relations], list[Row]]] = []
        self.routing_functions: list[Callable[[Row, random.Random], int]] = []
        self._bucket_count = bucket_count

    def add_stage(
        self,
        inputs: list[StageInput],
        function: Callable[[Relations], list[Row]],
        route: Callable[[Row, random.Random], int] | None = None,
        row_limit: int | None = None,
    ) -> int:
        """Without route the stage writes the sink. Return the index of the last exchange."""
        if route is not None:
            kind = "position" if route is route_by_position else "hash"
            self.exchanges.append(
                Exchange(kind, (Column("key", "BIGINT"),), route.__name__, self._bucket_count, 1 << 20)
            )
            self.routing_functions.append(route)
        exchange_index = len(self.exchanges) - 1
        self.stages.append(
            Stage(
                "simulated",
                tuple(inputs),
                "",
                ExchangeOutput(exchange_index) if route else SinkOutput(),
                function is copy_rows,
                PlainSql() if row_limit is None else LimitedScan(row_limit),
            )
        )
        if self._is_retained and route is route_by_key and function is copy_rows and isinstance(inputs[0], ScanInput):
            self.stages[-1] = replace(self.stages[-1], retention=Retention("0", position_column_index=1))
        self.stage_functions.append(function)
        return exchange_index


def generate_source(
    generator: random.Random, name: str, file_count: int, key_count: int, hot_share: float
) -> SourceData:
    files: SourceData = {}
    group_index = 0
    for file_index in range(file_count):
        groups = files[f"/input/{name}/{file_index}"] = []
        for _ in range(generator.choice([0, 1, 1, 2])):
            row_count = generator.randint(1, 8)
            keys = [0 if generator.random() < hot_share else generator.randrange(key_count) for _ in range(row_count)]
            groups.append([(key, group_index * ROWS_PER_GROUP + index) for index, key in enumerate(keys)])
            group_index += 1
    return files


def _describe_source(data: SourceData) -> Source:
    return Source("parquet", next(iter(data)), {}, (Column("key", "BIGINT"),), len(data), 0, 0, {"key": ROW_BYTES})
