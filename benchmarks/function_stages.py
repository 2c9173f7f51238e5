"""Times a function that only waits, on real workers: python -m benchmarks.function_stages DIRECTORY."""

import argparse
import time
from pathlib import Path

import duckdb
import pyarrow.compute as pc

import partita
from tests.support.cluster import Cluster


def write_pages(path: Path, start: int, end: int, repeat_count: int) -> None:
    path.parent.mkdir(exist_ok=True)
    text = f"repeat(md5(range::VARCHAR), {repeat_count} + range % 3)"
    rows = f"SELECT range AS id, {text} AS text FROM range({start}, {end})"
    duckdb.execute(f"COPY ({rows}) TO '{path}'")


def run_job(cluster: Cluster, name: str, pages: str, row_seconds: float, **options: object) -> None:
    log_path, output_path = str(cluster.directory / "calls"), cluster.directory / "outputs" / name
    Path(log_path).write_text("")

    def score(texts):
        started_at = time.time()
        time.sleep(row_seconds * len(texts))
        with open(log_path, "a") as log_file:
            print(len(texts), time.time() - started_at, file=log_file)
        return pc.utf8_length(texts)

    with partita.connect(cluster.storage.directory) as session:
        session.create_function("score", score, ["VARCHAR"], "BIGINT", kind="arrow", **options)
        status = session.sql(f"SELECT *, score(text) AS score FROM ({pages})").write_parquet(output_path).wait()
    actual, expected = f"FROM '{output_path}/*.parquet'", f"SELECT *, length(text) FROM ({pages})"
    assert not duckdb.sql(f"({actual} EXCEPT ALL {expected}) UNION ALL ({expected} EXCEPT ALL {actual})").fetchall()
    calls = [line.split() for line in Path(log_path).read_text().splitlines()]
    row_count, busy_seconds = sum(int(call[0]) for call in calls), sum(float(call[1]) for call in calls)
    stage = max(
        (stage for stage in status.stages if stage.started_at), key=lambda item: item.finished_at - item.started_at
    )
    seconds = stage.finished_at - stage.started_at
    print(
        f"{name}: job {status.wall_seconds:.1f} s, {row_count:,} rows passed; longest stage {seconds:.1f} s, "
        f"{stage.task_count} tasks, {busy_seconds / seconds:.2f} calls at a time",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--row-seconds", type=float, default=0.001)
    parser.add_argument("--cases", nargs="+", default=["resources", "slow", "cache"])
    arguments = parser.parse_args()
    (directory := arguments.directory.absolute()).mkdir()
    for index in range(10):
        write_pages(directory / f"pages/{index}.parquet", *(arguments.rows * i // 10 for i in (index, index + 1)), 90)
    with Cluster(directory, log_level="info") as cluster:
        cluster.start_driver()
        cluster.start_worker(2)
        cluster.start_worker(4, resources="gpu=4")
        cluster.wait_for_workers(2)
        pages, options = f"FROM '{directory}/pages/*.parquet'", {"resources": {"gpu": 1}, "batch_size": 64}
        if "resources" in arguments.cases:
            run_job(cluster, "resources", pages, arguments.row_seconds, **options)
        if "slow" in arguments.cases:
            for file_count in (8, 1):
                for index in range(file_count):
                    bounds = (16_384 * i // file_count for i in (index, index + 1))
                    write_pages(directory / f"short{file_count}/{index}.parquet", *bounds, 1)
                run_job(cluster, f"slow-in-{file_count}-files", f"FROM '{directory}/short{file_count}/*.parquet'", 0.02)
        if "cache" in arguments.cases:
            options |= {"cache": True, "version": "1"}
            run_job(cluster, "first-night", pages, arguments.row_seconds, **options)
            write_pages(directory / "pages/new.parquet", arguments.rows, arguments.rows * 102 // 100, 90)
            duckdb.execute(f"COPY (SELECT id % 7 AS host, * {pages} ORDER BY hash(id)) TO '{directory}/all.parquet'")
            for name in ("rewritten-with-new-texts", "unchanged"):
                run_job(cluster, name, f"FROM '{directory}/all.parquet'", arguments.row_seconds, **options)


if __name__ == "__main__":
    main()
