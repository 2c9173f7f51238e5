"""Times the commit protocol's steps on a private MooseFS and counts their metadata operations at the master.

python -m benchmarks.commit_costs DIRECTORY [--task-count N]
"""

import argparse
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import xxhash

from partita.model.job import JobHistory
from partita.model.plan import ALL_KEYS
from partita.model.task import OutputFile
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import publish_output
from partita.storage.mount import initialize_storage
from tests.support.jobs import build_manifest, create_job, stage_files
from tools.moosefs import MooseFs, run_local_moosefs

SERIAL_COMMIT_COUNT = 200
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--task-count", type=int, default=8000)
    arguments = parser.parse_args()
    with run_local_moosefs(arguments.directory) as (service, (mount,)):
        storage = initialize_storage(mount / "storage")
        with measure_step(service, "submit"):
            store = create_job(storage, "job", mount / "output")
        with measure_step(service, "task commit, serial", SERIAL_COMMIT_COUNT):
            outcomes = [store.commit_task(build_manifest(f"serial{i}", "a")) for i in range(SERIAL_COMMIT_COUNT)]
        files = [
            OutputFile(f"{i}.parquet", len(FOOTER), "", FOOTER_HASH, 1, ALL_KEYS, footer_bytes=len(FOOTER))
            for i in range(arguments.task_count)
        ]
        storage.run_parallel(lambda file: storage.write_file(f"{store.job_directory}/{file.path}", FOOTER), files)
        with measure_step(service, "task commit, parallel", len(files)):
            outcomes += storage.run_parallel(lambda file: store.commit_task(build_manifest(file.path, "a")), files)
        assert all(commit.outcome == "won" for commit in outcomes)
        with measure_step(service, "load saved work", len(outcomes)):
            assert len(store.load_saved_work().task_records) == len(outcomes)
        with measure_step(service, "stage output", len(files)):
            intent = stage_files(store, files)
        spec = store.read_spec()
        with measure_step(service, "decide and publish"):
            history = publish_output(store, spec, store.commit_decision(JobHistory(), intent))
        assert history.state == "committed"
        with measure_step(service, "clean up", len(files) + len(outcomes)):
            clean_up_job(store, history)


if __name__ == "__main__":
    main()
