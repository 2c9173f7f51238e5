"""Jobs that read s3:// URLs. DuckDB reads a local copy of the same files."""

import json
import re
import subprocess
import sys

import duckdb
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

import partita
from partita.files.parallel import run_parallel
from partita.files.s3 import client
from partita.sources.resolved_inputs import list_input_files
from tests.support.cluster import Cluster, wait_until
from tests.support.command import DEDUPLICATION_SCRIPT, Workspace, finish_command, run_command, start_command
from tests.support.object_store import (
    CLEAN_SCRIPT_PATH,
    CLIENT_ENVIRONMENT,
    STORAGE_OPTIONS,
    assert_no_credentials,
    connect_to_server,
    delete_object,
    generate_crawl,
    get_key,
    put_object,
    upload_directory,
)
from tests.support.oracle import assert_matches_duckdb


@pytest.fixture
def workspace(tmp_path, url):
    (tmp_path / "data").mkdir()
    workspace = Workspace(tmp_path / "data")
    upload_directory(workspace.directory, url)
    return workspace


def get_arguments(workspace, url, *arguments):
    variables = ("--var", f"data={url}", "--var", f"output={workspace.output}")
    return ["run", workspace.script, *variables, "--slots", 2, "--json", *arguments]


def run_job(workspace, url, *arguments):
    status = json.loads(run_command(*get_arguments(workspace, url, *arguments)).stdout)
    workspace.assert_output_is_exact()
    return status


def write_query(workspace, query, setup=""):
    workspace.script.write_text(f"{setup} COPY ({query}) TO '{{output}}' (FORMAT parquet);")


def test_empty_object_with_keys_below_it_is_a_directory(url, monkeypatch):
    """MinIO does not list the keys below an object, as Amazon S3 does, so the marker is only reported."""
    put_object(f"{url}/day/0.json", b'{"id": 1}')
    put_object(f"{url}/empty.json", b"")
    read_info = client.read_info
    monkeypatch.setattr(client, "read_info", lambda path: read_info(re.sub("/day$", "/empty.json", path)))
    paths = list_input_files("json", [f"{url}/day", f"{url}/empty.json"]).expanded_paths
    assert paths == [f"{url}/day/0.json", f"{url}/empty.json"]


def test_every_reader_returns_the_rows_of_duckdb(workspace, url, proxy):
    with duckdb.connect() as connection:
        rows = f"FROM '{workspace.directory}/pages/*.parquet'"
        for name in ("a.csv", "b.csv.gz", "c.jsonl", "d.jsonl.zst"):
            connection.execute(f"COPY ({rows}) TO '{workspace.directory}/{name}'")
        connection.execute(f"COPY ({rows}) TO '{workspace.directory}/hive' (FORMAT parquet, PARTITION_BY is_new)")
    upload_directory(workspace.directory, url)
    readers = [
        "'{data}/pages/1.parquet'",
        "read_parquet('{data}/pages')",
        "read_parquet('{data}/hive/**/*.parquet') WHERE is_new = 'true'",
        f"read_parquet(['{{data}}/p*/[01].parquet', '{workspace.directory}/pages/2.parquet'])",
        "read_csv('{data}/*.csv*')",
        "read_json('{data}/*.jsonl*')",
        "read_parquet(getvariable('paths')) WHERE id < getvariable('row_count')",
    ]
    setup = """
        SET VARIABLE paths = (SELECT list(file) FROM glob('{data}/pages/*'));
        SET VARIABLE row_count = (SELECT count(*) FROM '{data}/pages/0.parquet')
            + (SELECT sum(num_rows) FROM parquet_file_metadata('{data}/pages/1*'))
            + (SELECT size % 100 + length(content) % 100 FROM read_text('{data}/a.csv'));"""
    selects = (f"SELECT {index} AS reader, id, url, text FROM {reader}" for index, reader in enumerate(readers))
    write_query(workspace, " UNION ALL ".join(selects), setup)
    assert run_job(workspace, url)["object_request_count"] > 0
    reads = [item for item in proxy.requests if item.method == "GET" and "?" not in item.path and item.response_bytes]
    assert reads and all("if-match" in item.headers for item in reads if "_manifest" not in item.path)


def test_generator_reads_objects(url):
    def parse_lines(file):
        return ((file.name, line.decode().strip()) for line in file)

    for name in "ab":
        put_object(f"{url}/{name}.lines", b"one\ntwo\n")
    with partita.connect(slots=1) as session:
        rows = session.read_files(f"{url}/*.lines", parse_lines, pa.schema({"url": pa.string(), "line": pa.string()}))
        actual = sorted(tuple(row.values()) for row in rows.to_arrow().to_pylist())
    assert actual == [(f"{url}/{name}.lines", line) for name in "ab" for line in ("one", "two")]


def test_filename_column_has_the_url(workspace, url):
    write_query(workspace, "SELECT DISTINCT filename FROM read_parquet('{data}/pages/*', filename = true) ORDER BY 1")
    run_command(*get_arguments(workspace, url))
    expected = [(f"{url}/pages/{index}.parquet",) for index in range(3)]
    assert duckdb.sql(f"FROM '{workspace.output}/*.parquet'").fetchall() == expected


def test_uploaded_output_is_checked_against_its_manifest(workspace, url):
    run_job(workspace, url)
    upload_directory(workspace.output, f"{url}/copy")
    workspace.output = workspace.directory / "second"
    write_query(workspace, "FROM '{data}/copy/*.parquet'")
    assert json.loads(run_command(*get_arguments(workspace, url)).stdout)["output_row_count"] == 700
    put_object(f"{url}/copy/other.parquet", (workspace.directory / "pages/0.parquet").read_bytes())
    result = run_command(*get_arguments(workspace, url, "--overwrite"), exit_code=3)
    assert f"{url}/copy/other.parquet is inside a Partita output" in result.stderr


def test_delta_table_of_another_writer(workspace, url):
    rows = duckdb.sql(f"FROM '{workspace.directory}/pages/*.parquet'").to_arrow_table()
    write_deltalake(f"{url}/table", rows, partition_by=["is_new"], storage_options=STORAGE_OPTIONS)
    table = DeltaTable(f"{url}/table", storage_options=STORAGE_OPTIONS)
    table.create_checkpoint()
    table.delete("id % 7 = 0")
    write_query(workspace, "FROM delta_scan('{data}/table') UNION ALL FROM delta_scan('{data}/table/', version = 0)")
    run_command(*get_arguments(workspace, url))
    rows_sql = "FROM '{data}/pages/*.parquet'"
    write_query(workspace, f"{rows_sql} WHERE id % 7 <> 0 UNION ALL {rows_sql}")
    workspace.assert_output_is_exact()


def test_glob_of_more_than_one_page(workspace, url, proxy):
    for index in range(1050):
        (workspace.directory / "pages" / f"{index:04}.jsonl").write_text(f'{{"id": {index}}}\n')
    upload_directory(workspace.directory, url)
    write_query(workspace, "FROM read_json('{data}/pages/*.jsonl')")
    assert run_job(workspace, url)["output_row_count"] == 1050
    assert sum(item.method == "GET" and "?" not in item.path for item in proxy.requests) < 4 * 1050


def test_main_job_survives_faults_and_coalesces_reads(workspace, url, proxy, crawl_script):
    workspace.script.write_text(crawl_script)
    proxy.add_fault("list-type", "truncate", 2)
    for period, action in ((5, 503), (7, "truncate"), (11, "lose_reply")):
        proxy.add_fault("GET|HEAD", action, 1000, period)
    run_job(workspace, url)
    assert all(fault.count < 1000 for fault in proxy.faults)
    reads = (item for item in proxy.requests if "/pages/" in item.path and "range" in item.headers)
    ranges = (item.headers["range"].removeprefix("bytes=").split("-") for item in reads)
    assert sum(int(end) - int(start) < 16 << 10 for start, end in ranges) == 0


@pytest.fixture
def crawl_script(workspace, url):
    for path in (workspace.directory / "pages").iterdir():
        delete_object(f"{url}/pages/{path.name}")
        path.unlink()
    generate_crawl(workspace.directory)
    upload_directory(workspace.directory, url)
    return CLEAN_SCRIPT_PATH.read_text()


@pytest.mark.parametrize(
    ("data", "environment", "expected"),
    [
        ("s3://absent-bucket/data", {}, "s3://absent-bucket/data/pages/: the bucket does not exist"),
        ("{url}", {"AWS_SECRET_ACCESS_KEY": "dummy-wrong-key"}, "{url}/pages/: access is denied"),
        ("{url}/absent", {}, "no files match {url}/absent/pages/*.parquet"),
        ("s3://b*/data", {}, "the name of one bucket"),
    ],
)
def test_bad_location_is_refused_by_name(workspace, url, data, environment, expected):
    result = run_command(*get_arguments(workspace, data.format(url=url)), exit_code=3, environment=environment)
    assert expected.format(url=url) in result.stderr


def test_missing_obstore_is_named(workspace, url, tmp_path):
    (tmp_path / "obstore.py").write_text("raise ImportError")
    result = run_command(*get_arguments(workspace, url), exit_code=3, environment={"PYTHONPATH": str(tmp_path)})
    assert "partita[s3]" in result.stderr
    arguments = get_arguments(workspace, workspace.directory)
    run_command(*arguments, environment={"PYTHONPATH": str(tmp_path)})


def test_outage_during_planning_is_no_bad_file(workspace, url, proxy):
    proxy.add_fault("GET .*/0.parquet", 503, float("inf"))
    result = finish_command(start_command(*get_arguments(workspace, url, "--max-bad-files", 3, "--stall-timeout", 1)))
    assert result.exit_code == 5
    assert f"{url}/pages/0.parquet: Remote I/O error: the object store is unavailable (503" in result.stderr
    assert f") at {CLIENT_ENVIRONMENT['AWS_ENDPOINT_URL']}" in result.stderr


def test_denied_manifest_is_no_outage(workspace, url, proxy):
    """Without the permission to list, S3 also denies an absent key."""
    proxy.add_fault("GET .*/_manifest.json", 403, float("inf"))
    query = f"SELECT 'present' FROM '{url}/pages/0.parquet' LIMIT 1"
    assert "present" in run_command("sql", query, "--slots=1", cwd=workspace.directory).stdout
    put_object(f"{url}/pages/_manifest.json", b"{}")
    result = run_command(*get_arguments(workspace, url), exit_code=3)
    assert f"cannot read {url}/pages/_manifest.json: access is denied" in result.stderr


def test_listing_ends_although_every_second_page_is_truncated(url, proxy):
    names, server = [f"{index:04}" for index in range(1100)], connect_to_server()
    run_parallel(lambda name: server.put(f"{get_key(url)}/{name}", b"x" * (name != "0007")), names)
    proxy.add_fault("list-type", "truncate", float("inf"), 2)
    objects, directory_names = client.list_children(url)
    assert (list(objects), directory_names) == (names, [])
    put_object(f"{url}/directory/0", b"x")
    with pytest.raises(OSError, match="IncompleteBody"):
        client.list_children(url)


def test_forked_process_is_refused_instead_of_hanging(workspace, url):
    code = f"""
import os
from partita.files.streams import read_size
read_size("{url}/job.sql")
if os.fork():
    os.wait()
else:
    read_size("{url}/job.sql")
"""
    assert "forked after a request" in subprocess.run([sys.executable, "-c", code], capture_output=True).stderr.decode()


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        yield cluster


def submit_job(cluster, workspace, url, **options):
    return cluster.submit_script(DEDUPLICATION_SCRIPT.format(data=url, output=workspace.output), **options)


def test_outage_stalls_the_job(cluster, workspace, url, proxy):
    job = submit_job(cluster, workspace, url, max_bad_files=3)
    fault = proxy.add_fault("", 503, float("inf"))
    cluster.start_worker(2)
    reason = wait_until(lambda: (status := cluster.get_job_status(job)) and status.stall_reason, "the job stalls")
    wait_until(lambda: "503" in str(cluster.get_job_status(job).stall_reason), f"{reason} names the status")
    fault.count = 0
    assert cluster.wait_for_job(job).state == "committed"
    workspace.assert_output_is_exact()
    cluster.wait_for_cleanup(job)
    assert_no_credentials(cluster.directory)


@pytest.mark.parametrize("change", ["replace", "deny", "remove"])
def test_unreadable_object_fails_the_job_by_name(cluster, workspace, url, proxy, change):
    job, path = submit_job(cluster, workspace, url), f"{url}/pages/1.parquet"
    if change == "replace":
        put_object(path, (workspace.directory / "pages/2.parquet").read_bytes())
    elif change == "deny":
        proxy.add_fault("GET .*/1.parquet", 403, float("inf"))
    else:
        delete_object(path)
    cluster.start_worker(2)
    history = cluster.wait_for_job(job)
    assert history.state == "failed"
    assert path in (message := history.decisions[-1].message)
    assert {"replace": "replaced by another object", "deny": "access is denied", "remove": "missing"}[change] in message
    cluster.close()
    assert_no_credentials(cluster.directory)


def test_json_object_that_is_replaced_during_its_scan_is_not_read(cluster, workspace, url, proxy):
    content = b"".join(b'{"id": %d}\n' % index for index in range(100_000, 150_000))
    put_object(f"{url}/a.jsonl", content)
    job = cluster.submit_script(f"COPY (FROM '{url}/a.jsonl') TO '{workspace.output}' (FORMAT parquet)")
    fault = proxy.add_fault("GET .*/a.jsonl", "pause")
    cluster.start_worker()
    wait_until(fault.reached.is_set, "a task reads the object")
    put_object(f"{url}/a.jsonl", content.replace(b": 1", b": 2"))
    fault.released.set()
    assert "a.jsonl changed after the job started" in cluster.wait_for_job(job).decisions[-1].message


def test_damaged_and_removed_objects_are_skipped_on_request(cluster, workspace, url):
    put_object(f"{url}/pages/3.parquet", b"truncated")
    put_object(f"{url}/pages/4.parquet", b"removed")
    job = submit_job(cluster, workspace, url, max_bad_files=2)
    delete_object(f"{url}/pages/4.parquet")
    cluster.start_worker(2)
    assert sorted(cluster.wait_for_report(job).skipped_files) == [f"{url}/pages/{index}.parquet" for index in (3, 4)]
    assert assert_matches_duckdb(DEDUPLICATION_SCRIPT, workspace.output, {"data": str(workspace.directory)})
