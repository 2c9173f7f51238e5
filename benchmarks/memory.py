"""Runs jobs whose pages, row groups, buckets or keys are far larger than a task's memory limit."""

import argparse
import tempfile
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from benchmarks.measurement import select_cores
from benchmarks.scale_support import print_table, run_checked_job
from examples.compare import fingerprint_script
from partita.model.status import JobStatus
from partita.model.units import format_size, parse_size

_PAGES = "read_parquet('{data}/*.parquet')"
_DEDUPLICATION = f"FROM {_PAGES} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1"
_NUMBERING = f"SELECT *, row_number() OVER (PARTITION BY url ORDER BY id DESC) AS version FROM {_PAGES}"
_PREVIOUS_TEXT = f"SELECT *, lag(text) OVER (PARTITION BY url ORDER BY hash(id)) AS previous_text FROM {_PAGES}"
_SORT_IN_ONE_RANGE = f"FROM {_PAGES} ORDER BY repeat('-', 300) || text"
"""The boundaries of the sort ranges are shorter than the common prefix."""
_PAYLOAD_SHUFFLE = ("--late-materialization=off", "--broadcast-limit=0")
_ONE_BUCKET = (*_PAYLOAD_SHUFFLE, "--buckets=1")


@dataclass(frozen=True)
class Case:
    query: str
    options: tuple[str, ...]
    page_bytes: int = 4096
    url_sql: str = "'url' || id // 2"
    file_count: int = 8
    """Each file is one row group."""


CASES = {
    "megabyte pages": Case(_DEDUPLICATION, _PAYLOAD_SHUFFLE, page_bytes=1 << 20),
    "megabyte pages, late materialization": Case(_DEDUPLICATION, (), page_bytes=1 << 20),
    "megabyte pages, window": Case(_NUMBERING, _PAYLOAD_SHUFFLE, page_bytes=1 << 20),
    "megabyte pages, aggregate": Case(
        f"SELECT url, max(md5(text)) AS digest FROM {_PAGES} WHERE id > 1 GROUP BY url",
        (),
        page_bytes=1 << 20,
        file_count=1,
    ),
    "one row group": Case(_DEDUPLICATION, _PAYLOAD_SHUFFLE, file_count=1),
    "one bucket": Case(_NUMBERING, _ONE_BUCKET),
    "one bucket, join": Case(
        f"SELECT a.*, b.text AS next_text FROM {_PAGES} a JOIN {_PAGES} b ON a.id + 1 = b.id", _ONE_BUCKET
    ),
    "one bucket, narrow rows": Case(_DEDUPLICATION, _ONE_BUCKET, page_bytes=64),
    "one key, deduplication": Case(_DEDUPLICATION, _PAYLOAD_SHUFFLE, url_sql="'hot'"),
    "one key, window": Case(_NUMBERING, _PAYLOAD_SHUFFLE, url_sql="NULL::VARCHAR"),
    "one key, window and join": Case(
        f"FROM ({_NUMBERING}) JOIN (SELECT url, count(*) AS row_count FROM {_PAGES} GROUP BY url) USING (url)",
        _PAYLOAD_SHUFFLE,
        url_sql="''",
    ),
    "one key, lag of the text": Case(_PREVIOUS_TEXT, _PAYLOAD_SHUFFLE, url_sql="''"),
    "one key, lag of megabyte pages": Case(_PREVIOUS_TEXT, _PAYLOAD_SHUFFLE, page_bytes=1 << 20, url_sql="''"),
    "one key, join and window on megabyte pages": Case(
        f"{_NUMBERING} JOIN (SELECT url, count(*) AS row_count FROM {_PAGES} GROUP BY url) USING (url)",
        _PAYLOAD_SHUFFLE,
        page_bytes=1 << 20,
        url_sql="''",
    ),
    "one key, HUGEINT output": Case(
        f"SELECT *, sum(id) OVER (PARTITION BY url ORDER BY id) AS total FROM {_PAGES}", _PAYLOAD_SHUFFLE, url_sql="''"
    ),
    "one sort range": Case(_SORT_IN_ONE_RANGE, _PAYLOAD_SHUFFLE),
    "one sort range, megabyte pages": Case(_SORT_IN_ONE_RANGE, _PAYLOAD_SHUFFLE, page_bytes=1 << 20),
}


def write_pages(case: Case, directory: Path, text_bytes: int) -> None:
    """Every text differs but compresses well, so the files are small and hide their decoded size."""
    directory.mkdir()
    row_count = text_bytes // case.page_bytes // case.file_count
    with duckdb.connect(config={"threads": 1, "arrow_large_buffer_size": True}) as connection:
        for index in range(case.file_count):
            table = connection.sql(
                f"SELECT id, {case.url_sql} AS url, repeat(md5(id::VARCHAR), {case.page_bytes // 32}) AS text "
                f"FROM range({index * row_count}, {(index + 1) * row_count}) AS ids(id)"
            ).to_arrow_table()
            with pq.ParquetWriter(
                directory / f"{index}.parquet",
                table.schema,
                compression="zstd",
                use_dictionary=False,
                write_batch_size=max((1 << 20) // case.page_bytes, 1),
            ) as writer:
                writer.write_table(table, row_count)


def format_script(case: Case) -> str:
    return f"COPY ({case.query}) TO '{{output}}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1)"


def run_case(case: Case, text_bytes: int, task_memory_bytes: int) -> tuple[float, JobStatus]:
    with tempfile.TemporaryDirectory() as directory:
        data_directory, script = Path(directory, "pages"), format_script(case)
        write_pages(case, data_directory, text_bytes)
        # With one slot, the scheduler cannot answer a memory failure by giving the task more memory.
        options = [*case.options, "--slots=1", f"--task-memory={task_memory_bytes}"]
        expected = fingerprint_script(script, data_directory)
        return run_checked_job(script, data_directory, Path(directory), options, select_cores(2), expected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"of: {'; '.join(CASES)}")
    parser.add_argument("--text-size", type=parse_size, default="2500MB")
    parser.add_argument("--task-memory", type=parse_size, default="512MB")
    args = parser.parse_args()
    rows = []
    for name in args.cases:
        seconds, report = run_case(CASES[name], args.text_size, args.task_memory)
        peak = format_size(report.peak_task_memory_bytes)
        rows.append((name, peak, report.task_count, report.attempt_count, f"{seconds:.1f}"))
    print_table(("Case", "Peak task memory", "Tasks", "Attempts", "Seconds"), rows)


if __name__ == "__main__":
    main()
