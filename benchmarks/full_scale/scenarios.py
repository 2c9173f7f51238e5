"""The sizes and settings to measure, and the real planner's plan for each."""

import subprocess
import sys
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal

import msgspec

from partita import __version__
from partita.duckdb_adapter.script import parse_script
from partita.model.job import JobSpec
from partita.model.ledger import Step
from partita.model.object_version import ObjectVersion
from partita.model.plan import PlannedJob
from partita.model.settings import JobSettings
from partita.model.table import COMPARISON_STEP_NAME, TableOptions
from partita.planner.planner import plan_job
from partita.sources.resolve import resolve_source
from partita.storage.submission import build_job_spec

_STEPS = (Step("selected rows", (), (0,)), Step(COMPARISON_STEP_NAME, (0,), (0,)))
"""Invented rows have no fingerprints, so the ledger keeps only the count that the commit of a refresh checks."""
_EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@dataclass(frozen=True)
class Scenario:
    settings: JobSettings = field(default_factory=JobSettings)
    max_open_count: int | None = None
    file_count: int = 600_000
    file_bytes: int = 333_333_333
    row_groups_per_file: int = 17
    page_files_per_blocklist_file: int = 100
    blocklist_file_bytes: int | None = None
    """None is file_bytes."""
    job_count: int = 1
    has_common_input: bool = True
    """All jobs read the same files, and so share their reads."""
    first_job_priority: int = 0
    """If set, the other jobs' task rate is measured while that job commits and cleans up."""
    driver_fault: Literal["kill", "pause"] | None = None
    fault_progress: float = 0.5
    """The share of the last stage that is committed at the fault."""
    hourly_loss_share: float = 0.0
    """Of the workers. None is replaced."""
    sudden_loss_share: float = 0.0
    """Of the workers, in the middle of the last stage."""
    min_busy_share: float = 0.0
    worker_count: int = 400
    slot_count: int = 32
    task_memory_bytes: int = 3276 << 20
    task_seconds: float | None = None
    """The mean duration of every task. By default each lasts as long as benchmarks.full_scale.roofline models."""
    output_task_seconds: float | None = None
    """Replaces task_seconds in the last stage."""
    fetch_stage_seconds: float | None = None
    """If set, a fetch task lasts in proportion to its row groups, so that the stage takes this long in real time."""
    time_scale: float = 1.0
    """Divides fetch_stage_seconds, and the durations from which the scheduler splits tasks."""
    opens_per_second: float | None = None
    """If set, attempts wait for a metadata server of this rate, and for the next two latencies."""
    changes_per_second: float | None = None
    """If set, that server also syncs each change, and the first open of a file on a worker is one."""
    lookup_seconds: float = 0.0
    fsync_seconds: float = 0.0
    job_timeout_seconds: float = 900.0
    nights: tuple[int, ...] = (1,)
    """Each has a job with the same output path and retained state. It applies the changes of omitted nights too."""
    new_file_count: int = 12_000
    """Each night adds this many files, and drops as many of the oldest."""

    def count_elapsed_nights(self, night: int) -> int:
        return night - (0, *self.nights)[self.nights.index(night)]


_KEYS = Scenario(max_open_count=15_000_000)
_ROWS = Scenario(JobSettings(late_materialization="off"), 80_000_000)
_BUCKETED = Scenario(JobSettings(bucket_output_by=("url_key",)), 80_000_000)
_TABLE = replace(_KEYS, settings=JobSettings(table=TableOptions()))
_LARGE_CLUSTER = Scenario(worker_count=1000, slot_count=64)
_MEASURED_CLUSTER = replace(
    _TABLE,
    file_count=3200,
    file_bytes=55_000_000,
    row_groups_per_file=3,
    slot_count=4,
    nights=(1, 2),
    new_file_count=64,
)
"""That of journal/time-breakdown.md."""
_PLANS = {"keys": replace(_KEYS, min_busy_share=0.9), "rows": _ROWS, "bucketed": _BUCKETED}
SCENARIOS = {
    **_PLANS,
    **{
        f"{name}-8000": replace(scenario, settings=msgspec.structs.replace(scenario.settings, bucket_count=8000))
        for name, scenario in _PLANS.items()
    },
    "row-groups": replace(_KEYS, row_groups_per_file=167),
    "disk-bound": replace(_KEYS, task_seconds=4, fetch_stage_seconds=11_900, time_scale=15, job_timeout_seconds=3600),
    "killed-driver": replace(_LARGE_CLUSTER, file_count=1_000_000, file_bytes=500_000_000, driver_fault="kill"),
    "lost-workers": replace(_LARGE_CLUSTER, hourly_loss_share=0.1, sudden_loss_share=0.25),
    "paused-driver": replace(_KEYS, driver_fault="pause"),
    "commit-beside": replace(
        _KEYS, job_count=2, has_common_input=False, first_job_priority=2, task_seconds=0.3, output_task_seconds=8
    ),
    "five-jobs": replace(_KEYS, job_count=5),
    "refresh": replace(_TABLE, nights=(1, 2)),
    "night-30": replace(_TABLE, nights=(1, 2, 14, 20, *range(24, 31))),
    "slow-storage": replace(_MEASURED_CLUSTER, opens_per_second=8000, lookup_seconds=0.004, fsync_seconds=0.5),
    "durable-master": replace(
        _MEASURED_CLUSTER,
        page_files_per_blocklist_file=4,
        blocklist_file_bytes=880_000,
        slot_count=2,
        opens_per_second=8000,
        changes_per_second=700,
        lookup_seconds=0.004,
        fsync_seconds=0.2,
    ),
    "500-tb": Scenario(file_count=1_000_000, file_bytes=500_000_000),
    "petabyte": replace(
        _LARGE_CLUSTER,
        file_count=10_000_000,
        file_bytes=100_000_000,
        row_groups_per_file=5,
        min_busy_share=0.8,
        job_timeout_seconds=1800,
    ),
    "hundred-jobs": replace(
        _LARGE_CLUSTER,
        job_count=100,
        file_count=6000,
        has_common_input=False,
        min_busy_share=0.8,
        job_timeout_seconds=9,
    ),
}


def generate_sample(directory: Path) -> None:
    """Writes the small crawl from which the planner takes schemas and column widths."""
    options = ["--files=1", "--rows-per-file=20000", "--processes=1"]
    subprocess.run([sys.executable, _EXAMPLES_DIRECTORY / "generate_crawl.py", directory, *options], check=True)


def plan_scaled_job(
    scenario: Scenario, sample_directory: Path, job_index: int, night: int = 1
) -> tuple[JobSpec, PlannedJob]:
    job_id = f"job{job_index}"
    input_directory = "/shared/crawl/2027-01-08" if scenario.has_common_input else f"/shared/crawl/{job_id}"

    def resolve_scaled_source(*arguments):
        source, (sample_file, *_) = resolve_source(*arguments)
        name = Path(sample_file.path).parent.name
        file_count = scenario.file_count // (1 if name == "pages" else scenario.page_files_per_blocklist_file)
        file_bytes = scenario.file_bytes if name == "pages" else scenario.blocklist_file_bytes or scenario.file_bytes
        size_bytes = file_count * file_bytes
        row_count = source.estimated_row_count * size_bytes // source.estimated_bytes
        source = msgspec.structs.replace(
            source,
            description=f"{input_directory}/{name}/*.parquet",
            file_count=file_count,
            estimated_bytes=size_bytes,
            estimated_row_count=row_count,
            row_groups_per_file=scenario.row_groups_per_file,
        )
        version = ObjectVersion(file_bytes, "")
        first_index = (night - 1) * scenario.new_file_count * file_count // scenario.file_count
        paths = (f"{input_directory}/{name}/part-{first_index + i:07}.parquet" for i in range(file_count))
        return source, tuple(msgspec.structs.replace(sample_file, path=path, planned_version=version) for path in paths)

    script = (_EXAMPLES_DIRECTORY / "clean.sql").read_text().replace("{data}", str(sample_directory))
    script = script.replace("{output}", str(sample_directory.with_name(f"output-{job_id}")))
    settings = msgspec.structs.replace(scenario.settings, shuffle_compression="zstd")
    planned_job = plan_job(
        parse_script(script), settings, resolve_scaled_source, has_state_directory=len(scenario.nights) > 1
    )
    stages = tuple(
        msgspec.structs.replace(stage, steps=() if stage.writes_output else _STEPS) for stage in planned_job.plan.stages
    )
    planned_job = PlannedJob(msgspec.structs.replace(planned_job.plan, stages=stages), planned_job.listings)
    priority = 0 if job_index else scenario.first_job_priority
    spec = build_job_spec(job_id, script, settings, planned_job, partita_version=__version__, priority=priority)
    return spec, planned_job
