"""Times the commit protocol's steps on a private MooseFS and counts their metadata operations at the master.

python -m benchmarks.commit_costs DIRECTORY
"""

import argparse
import gc
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import xxhash

from partita.duckdb_adapter.script import parse_script
from partita.model.job import JobHistory
from partita.model.plan import KeyRange
from partita.model.settings import JobSettings
from partita.model.task import FileSnapshot, OutputFile, RowGroups, SnapshotBlock
from partita.planner.planner import plan_job
from partita.storage.commit_directory import create_staging_directory
from partita.storage.committer import publish_output, stage_output
from partita.storage.input_summary import summarize_inputs
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.staging import PartialOutput, name_output_file
from tests.support.command import write_pages
from tests.support.jobs import build_manifest, create_job
from tools.moosefs import MooseFs

TASK_COUNT = 200
FOOTER = bytes(4096)
FOOTER_HASH = xxhash.xxh3_64_hexdigest(FOOTER)


@contextmanager
def measure_step(service: MooseFs, name: str, item_count: int = 1) -> Iterator[None]:
    operation_count = service.read_operation_counts()["total"]
    started_at = time.perf_counter()
    yield
    seconds = time.perf_counter() - started_at
    operation_count = service.read_operation_counts()["total"] - operation_count
    print(
        f"{name:24} {item_count:7} items {seconds:7.3f} s {seconds / item_count * 1000:7.2f} ms/item "
        f"{operation_count / item_count:6.1f} operations/item",
        flush=True,
    )


def link_files_as_tasks(store: JobStore, file_count: int) -> PartialOutput:
    """Many names share one file, which makes the set-up shorter and the commit no cheaper."""
    staging = create_staging_directory(store, 1, overwrite=False)
    files = [
        OutputFile(f"e1-{i}-0.part", len(FOOTER), FOOTER_HASH, FOOTER_HASH, 1, KeyRange(i, i + 1), "", len(FOOTER))
        for i in range(file_count)
    ]
    with store.storage.open_directory(store.job_directory) as directory:
        for index, file in enumerate(files):
            if index % 1000 == 0:
                directory.write_file(source := file.path, FOOTER)
            directory.link(source, f"{staging.path}/{name_output_file(file, staging.commit_id)}")
    return PartialOutput(staging, files, ())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--output-files", type=int, default=8000)
    parser.add_argument("--input-files", type=int, default=24_000)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    arguments = parser.parse_args()
    row_groups = RowGroups.pack([1], [1])
    snapshots = [
        FileSnapshot(
            f"/shared/crawl/pages/part-{i:07}.parquet",
            1 << 28,
            f"{i}:{time.time_ns()};{time.time_ns()}",
            FOOTER_HASH,
            row_groups,
        )
        for i in range(arguments.input_files)
    ]
    service = MooseFs(arguments.directory, round_trip_ms=arguments.round_trip_ms)
    with ExitStack() as stack:
        stack.callback(service.stop)
        (mount,) = service.start_local()
        storage = initialize_storage(mount / "storage")
        write_pages(mount / "pages.parquet", 0)
        script = parse_script(f"COPY (FROM '{mount}/pages.parquet') TO '{mount}/output' (FORMAT parquet)")
        plan = plan_job(script, JobSettings()).plan
        with measure_step(service, "submit"):
            store = create_job(storage, "job", mount / "output")
        spec = store.read_spec()
        with measure_step(service, "task commit", TASK_COUNT):
            outcomes = [store.commit_task(build_manifest(f"task{i}", "a")) for i in range(TASK_COUNT)]
        assert all(commit.outcome == "won" for commit in outcomes)
        with measure_step(service, "load saved work", TASK_COUNT):
            assert len(store.load_saved_work().task_records) == TASK_COUNT
        output = link_files_as_tasks(store, arguments.output_files)
        inputs = summarize_inputs(plan, [[SnapshotBlock.pack(snapshots)]])
        gc.disable()  # The driver, too, collects rarely.
        with measure_step(service, "complete the output"):
            intent = stage_output(store, 1, spec, plan, output.linked_files, (), inputs, output)
        with measure_step(service, "decide and publish"):
            history = publish_output(store, spec, store.commit_decision(JobHistory(), intent))
        assert history.state == "committed" and len(os.listdir(mount / "output")) == arguments.output_files + 1


if __name__ == "__main__":
    main()
