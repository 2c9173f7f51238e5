"""Times a small job of higher priority on a real cluster whose slots all run tasks of several minutes."""

import argparse
import tempfile
import time
from pathlib import Path

import duckdb

from partita.model.settings import JobSettings
from tests.support.cluster import Cluster, wait_until

_SLOW_QUERY = "SELECT i, levenshtein(repeat(md5(i::VARCHAR), 500), repeat(sha1(i::VARCHAR), 500)) AS distance"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--priority", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        for index in range(arguments.slots):
            duckdb.sql(f"COPY (SELECT range AS i FROM range(1000)) TO '{directory}/{index}.parquet'")
        source = f"FROM '{directory}/*.parquet'"
        cluster.start_driver()
        cluster.start_worker(arguments.slots)
        cluster.wait_for_workers(1)
        script = f"COPY ({_SLOW_QUERY} {source}) TO '{directory}/large' (FORMAT parquet)"
        large_job = cluster.submit_script(script, JobSettings(task_size_bytes=1))
        for index in range(3):
            time.sleep(3)
            wait_until(
                lambda: cluster.get_job_status(large_job).stages[-1].running_task_count == arguments.slots,
                "the large job occupies every slot",
            )
            submitted_at = time.time()
            script = f"COPY (SELECT i % 7, count(*) {source} GROUP BY 1) TO '{directory}/small{index}' (FORMAT parquet)"
            report = cluster.wait_for_report(cluster.submit_script(script, priority=arguments.priority))
            assert (report.state, report.output_row_count) == ("committed", 7)
            start_seconds, end_seconds = report.stages[0].started_at - submitted_at, report.finished_at - submitted_at
            print(f"first task after {start_seconds:.2f} s, committed after {end_seconds:.2f} s")


if __name__ == "__main__":
    main()
