"""Times jobs on uniform data and on data of the same size in which one bucket holds 40 times the mean.

In "large-bucket" that bucket has many keys, and in "hot-key" it has one. The payload is always shuffled.
"""

import argparse
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import duckdb

from benchmarks.measurement import format_seconds, select_cores
from benchmarks.scale_support import format_stages, print_table, run_checked_job
from examples.compare import fingerprint_script
from partita.model.plan import ROUTING_KEY_COUNT
from partita.model.status import JobStatus
from partita.model.units import parse_size
from partita.optimizer.distribution.distribution import format_hash_routing_key

BUCKET_COUNT = 100
SKEW_FACTOR = 40
FILE_COUNT = 32
PAYLOAD_BYTES = 1024
DISTRIBUTIONS = ("uniform", "large-bucket", "hot-key")
PAGES = "read_parquet('{data}/pages/*.parquet') AS pages"
QUERIES = {
    "deduplicate": f"SELECT * FROM {PAGES} QUALIFY row_number() OVER (PARTITION BY key ORDER BY id DESC) = 1",
    "left-join": f"SELECT pages.*, label FROM {PAGES} LEFT JOIN read_parquet('{{data}}/labels.parquet') USING (key)",
    "aggregate": f"SELECT key, count(*) AS row_count, max(payload) AS payload FROM {PAGES} GROUP BY key",
    "number-rows": f"SELECT *, row_number() OVER (PARTITION BY key ORDER BY id) AS row_index FROM {PAGES}",
}
"""The hot key of number-rows can be neither reduced nor divided, so one task sorts it on local disk."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="generated if absent")
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--distributions", nargs="+", choices=DISTRIBUTIONS, default=DISTRIBUTIONS)
    parser.add_argument("--task-memory", default="400MiB", help="the skewed bucket holds four times this size")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def generate_data(directory: Path, distribution: str, row_count: int) -> None:
    """Of each BUCKET_COUNT consecutive rows, SKEW_FACTOR get a key of the skewed bucket. Other keys are distinct."""
    (directory / "pages").mkdir(parents=True)
    in_first_bucket = f"{format_hash_routing_key(['range'])} < {ROUTING_KEY_COUNT // BUCKET_COUNT}"
    skewed_key = {"uniform": "-id - 1", "large-bucket": "candidate", "hot-key": "0"}[distribution]
    with duckdb.connect() as connection:
        connection.execute(f"""
            CREATE TABLE keys AS
            SELECT id, CASE WHEN id % {BUCKET_COUNT} < {SKEW_FACTOR} THEN {skewed_key} ELSE -id - 1 END AS key
            FROM (SELECT range AS id FROM range({row_count})) POSITIONAL JOIN (
              SELECT range AS candidate FROM range({2 * row_count * BUCKET_COUNT})
              WHERE {in_first_bucket} LIMIT {row_count}
            )
        """)
        for index in range(FILE_COUNT):
            pages = connection.sql(f"""
                SELECT id, key, repeat(sha256(id::VARCHAR) || sha256((-id)::VARCHAR), {PAYLOAD_BYTES // 128}) AS payload
                FROM keys WHERE id * {FILE_COUNT} // {row_count} = {index}
            """)
            pages.write_parquet(
                str(directory / "pages" / f"{index:03}.parquet"), compression="zstd", row_group_size=8192
            )
        labels = connection.sql("SELECT DISTINCT key, hash(key) % 1000 AS label FROM keys WHERE id % 3 = 0")
        labels.write_parquet(str(directory / "labels.parquet"))


def describe_skew(report: JobStatus) -> str:
    buckets = max((stage.buckets for stage in report.stages if stage.buckets), key=lambda item: item.max_bytes)
    actions = [f", {action.action} ({action.task_count} tasks)" for action in buckets.skew_actions[:1]]
    return f"{buckets.max_bytes / 10**6:,.0f}{''.join(actions)}"


def main() -> None:
    args = parse_arguments()
    row_count = 4 * parse_size(args.task_memory) * BUCKET_COUNT // SKEW_FACTOR // PAYLOAD_BYTES
    for distribution in args.distributions:
        if not (args.data_directory / distribution).exists():
            generate_data(args.data_directory / distribution, distribution, row_count)
    options = [f"--slots={args.cores}", f"--task-memory={args.task_memory}", f"--buckets={BUCKET_COUNT}"]
    options += ["--late-materialization=off", "--broadcast-limit=0"]
    rows = []
    for query in args.queries:
        script = f"COPY ({QUERIES[query]}) TO '{{output}}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1)"
        expected = {name: fingerprint_script(script, args.data_directory / name) for name in args.distributions}
        runs: dict[str, list[tuple[float, JobStatus]]] = defaultdict(list)
        for name in list(args.distributions) * args.repeats:
            with tempfile.TemporaryDirectory() as directory:
                data_directory, cores = args.data_directory.resolve() / name, select_cores(args.cores)
                runs[name].append(
                    run_checked_job(script, data_directory, Path(directory), options, cores, expected[name])
                )
            print(query, name, format_stages(runs[name][-1][1]), file=sys.stderr, flush=True)
        baseline_seconds = statistics.median(seconds for seconds, _ in runs[args.distributions[0]])
        for name, results in runs.items():
            seconds, reports = zip(*results, strict=True)
            peak_bytes = max(report.peak_task_memory_bytes for report in reports)
            failure_count = sum(report.failed_attempt_count for report in reports)
            ratio = f"{statistics.median(seconds) / baseline_seconds:.2f}"
            rows.append(
                (
                    query,
                    name,
                    format_seconds(seconds),
                    ratio,
                    peak_bytes >> 20,
                    failure_count,
                    describe_skew(reports[0]),
                )
            )
    print_table(
        ["Job", "Data", "Wall seconds", "Median, relative", "Peak task MiB", "Failed attempts", "Largest bucket, MB"],
        rows,
    )


if __name__ == "__main__":
    main()
