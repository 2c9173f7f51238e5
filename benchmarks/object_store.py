"""Times examples/clean.sql on local files and on MinIO, in a network namespace with only loopback.

python -m benchmarks.object_store DATA_DIRECTORY --job-cores 0-7 --server-cores 8-15
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import duckdb

from tests.support import object_store as s3
from tests.support.command import run_command
from tests.support.oracle import run_in_duckdb

CHECKSUM_SQL = "SELECT count(*), sum(hash(page_id, url_key, text)) FROM {}"


def time_job(data: object, output: object, directory: Path, arguments: argparse.Namespace) -> tuple[float, dict]:
    command = ["run", s3.CLEAN_SCRIPT_PATH, "--var", f"data={data}", "--var", f"output={output}", "--json"]
    command += ["--output-format=delta"] * arguments.table
    started_at = time.monotonic()
    result = run_command(
        *command,
        launcher=["taskset", "-c", arguments.job_cores],
        cwd=directory,
    )
    return time.monotonic() - started_at, json.loads(result.stdout)


def checksum_output(output: str, is_table: bool) -> list:
    if not is_table:
        return duckdb.sql(CHECKSUM_SQL.format(f"'{output}/*.parquet'")).fetchall()
    from deltalake import DeltaTable, QueryBuilder

    table = DeltaTable(output, storage_options=s3.STORAGE_OPTIONS if output.startswith("s3://") else None)
    rows = QueryBuilder().register("t", table).execute("SELECT page_id, url_key, text FROM t")  # noqa: F841
    return duckdb.sql(CHECKSUM_SQL.format("rows")).fetchall()


def describe_requests(requests: list[s3.Request], url: str) -> str:
    prefix = f"/{s3.BUCKET}/{s3.get_key(url)}/"
    sizes = [item.response_bytes for item in requests if item.path.startswith(prefix) and "range" in item.headers]
    counts = Counter("LIST" if "list-type" in item.path else item.method for item in requests)
    return f"{dict(counts)}, input reads: {len(sizes)} of {sum(sizes) / max(len(sizes), 1) / 2**20:.2f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--job-cores", required=True)
    parser.add_argument("--server-cores", required=True, help="a range, for MinIO and the proxy")
    parser.add_argument("--delays-ms", type=float, nargs="+", default=[0, 30], help="added to each request")
    parser.add_argument("--table", action="store_true", help="write a Delta table, on the storage of the input")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if not s3.is_in_namespace():
        command = [sys.executable, "-m", __spec__.name, *sys.argv[1:]]
        sys.exit(s3.get_skip_reason() or s3.run_in_namespace(command, capture_output=False).returncode)
    first_core, _, last_core = arguments.server_cores.partition("-")
    os.sched_setaffinity(0, range(int(first_core), int(last_core or first_core) + 1))
    data, url = arguments.data_directory.resolve(), f"s3://{s3.BUCKET}/data"
    with tempfile.TemporaryDirectory() as name, s3.start_minio(directory := Path(name)), s3.FaultProxy() as proxy:
        s3.upload_directory(data, url)
        (output := directory / "output").mkdir()
        run_in_duckdb(s3.CLEAN_SCRIPT_PATH.read_text().format(data=data, output=output / "expected.parquet"))
        expected = checksum_output(str(output), is_table=False)
        for delay_ms in [None, *arguments.delays_ms] * arguments.repeats:
            shutil.rmtree(output, ignore_errors=True)
            if keys := s3.list_objects(table_url := f"s3://{s3.BUCKET}/table"):
                s3.connect_to_server().delete([f"table/{key}" for key in keys])
            proxy.reset()
            proxy.delay_seconds = (delay_ms or 0) / 1000
            target = table_url if arguments.table and delay_ms is not None else str(output)
            seconds, status = time_job(data if delay_ms is None else url, target, directory, arguments)
            label = "local" if delay_ms is None else f"S3 + {delay_ms:g} ms"
            times = f"{seconds:.2f} s, job {status['wall_seconds']:.2f} s, CPU {status['cpu_seconds']:.1f} s"
            print(f"{label}: {times}; {describe_requests(proxy.requests, url)}", flush=True)
            proxy.reset()
            assert checksum_output(target, arguments.table) == expected


if __name__ == "__main__":
    main()
