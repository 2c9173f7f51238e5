"""Small plans for scheduler tests. The scheduler never reads a stage's SQL."""

from partita.model.plan import (
    Column,
    DirectorySink,
    Exchange,
    ExchangeInput,
    ExchangeOutput,
    FetchInput,
    ParquetOptions,
    Plan,
    ScanInput,
    SinkOutput,
    Source,
    Stage,
    StageInput,
)

ROW_BYTES = 1000
COLUMNS = (Column("id", "BIGINT"),)
SCAN = ScanInput("rows", 0, ("id",))


def build_stage(*inputs: StageInput, output: int | None = None) -> Stage:
    """In FakeCluster, a stage returns the rows of its first input."""
    return Stage("test stage", inputs, "SELECT 1", SinkOutput() if output is None else ExchangeOutput(output))


def build_plan(
    stages: list[Stage], exchange_kinds: list[str], bucket_count: int = 64, is_ordered: bool = False
) -> Plan:
    source = Source("parquet", "input", {}, COLUMNS, 0, 0, 0, {"id": float(ROW_BYTES)})
    exchanges = tuple(Exchange(kind, COLUMNS, "0", bucket_count, 0) for kind in exchange_kinds)
    sink = DirectorySink("", COLUMNS, ParquetOptions(), is_ordered=is_ordered)
    return Plan((), (source,), exchanges, tuple(stages), sink, "test")


def build_scan_plan() -> Plan:
    return build_plan([build_stage(SCAN)], [])


def build_shuffle_plan(exchange_count: int = 1, kind: str = "hash", bucket_count: int = 64) -> Plan:
    inputs = [SCAN, *(ExchangeInput("rows", index) for index in range(exchange_count))]
    outputs = [*range(exchange_count), None]
    stages = [build_stage(item, output=output) for item, output in zip(inputs, outputs, strict=True)]
    return build_plan(stages, [kind] * exchange_count, bucket_count)


def build_join_plan(is_broadcast: bool = False, is_ordered: bool = False) -> Plan:
    join = build_stage(ExchangeInput("probe", 0, is_divisible=True), ExchangeInput("build", 1, is_broadcast))
    stages = [build_stage(SCAN, output=0), build_stage(SCAN, output=1), join]
    return build_plan(stages, ["hash", "hash"], is_ordered=is_ordered)


def build_fetch_plan() -> Plan:
    return build_plan([build_stage(SCAN, output=0), build_stage(FetchInput("rows", 0, ("id",), 0))], ["position"])
