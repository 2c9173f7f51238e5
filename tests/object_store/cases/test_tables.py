"""Delta tables at s3:// URLs, through the commands and the Python API. deltalake and Polars read them back."""

import json

import duckdb
import pytest
from deltalake import DeltaTable, write_deltalake

import partita
from tests.support.command import run_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.object_store import (
    STORAGE_OPTIONS,
    delete_object,
    list_objects,
    put_object,
    read_object,
    upload_directory,
)

QUERY = """FROM read_parquet('{data}/*.parquet')
QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1 AND length(text) > 3"""


class TableWorkspace:
    def __init__(self, directory, url):
        self.directory, self.data, self.url, self.table = directory, directory / "data", url, f"{url}/table"
        self.add_pages(0, 1000)

    def add_pages(self, first_id, row_count):
        write_pages(self.data / f"{first_id}.parquet", first_id, row_count)
        upload_directory(self.data, f"{self.url}/data")

    def run_job(self, *arguments, query=QUERY, options="", output_format="delta", exit_code=0):
        script = self.directory / "job.sql"
        script.write_text(f"COPY ({query.format(data=f'{self.url}/data')}) TO '{self.table}' (FORMAT parquet{options})")
        arguments = ("run", script, "--slots", 2, "--json", "--output-format", output_format, *arguments)
        result = run_command(*arguments, cwd=self.directory, exit_code=exit_code)
        return result.stderr if exit_code else json.loads(result.stdout)

    def assert_rows(self, query=QUERY, version=None):
        assert assert_table_equals(self.table, query.format(data=self.data), version)

    def list_data_files(self):
        return {name for name in list_objects(self.table) if name.endswith((".data", ".bin"))}


@pytest.fixture
def workspace(tmp_path, url):
    return TableWorkspace(tmp_path, url)


def test_create_refresh_verify_and_vacuum(workspace):
    workspace.run_job()
    workspace.assert_rows()
    workspace.add_pages(1000, 50)
    change = workspace.run_job("--overwrite")["table"]
    assert change["operation"] == "refresh" and change["reused_row_count"] and change["deleted_row_count"]
    assert any(name.endswith(".bin") for name in workspace.list_data_files())
    workspace.assert_rows()
    table, workspace.table = workspace.table, f"{workspace.url}/copy"
    workspace.run_job(query=f"FROM delta_scan('{table}')")
    workspace.assert_rows()
    workspace.table = table
    workspace.add_pages(2000, 50)
    workspace.run_job("--overwrite", "--purge-deleted")
    files = workspace.list_data_files()
    run_command("vacuum", workspace.table)
    workspace.assert_rows(QUERY.replace("*.parquet", "0.parquet"), version=0)
    run_command("vacuum", workspace.table, "--retention", 0)
    assert workspace.list_data_files() < files
    run_command("verify", workspace.table)
    assert workspace.run_job("--overwrite")["table"]["added_row_count"] == 0
    workspace.run_job("--overwrite", "--full-refresh")
    assert DeltaTable(workspace.table, storage_options=STORAGE_OPTIONS).version() == 4
    assert f"_delta_log/{4:020}.checkpoint.parquet" in list_objects(workspace.table)
    workspace.assert_rows()
    run_command("verify", workspace.table)
    assert not list(workspace.directory.glob(".partita-*"))


def test_append_is_applied_once_and_follows_another_writer(workspace):
    query = "FROM '{data}/0.parquet'"
    rows = duckdb.sql(query.format(data=workspace.data)).to_arrow_table()
    write_deltalake(workspace.table, rows, partition_by=["is_new"], storage_options=STORAGE_OPTIONS)
    for _ in range(2):
        workspace.run_job("--append", "--job-id", "day-1", query=query, options=", PARTITION_BY is_new")
    workspace.assert_rows(f"{query} UNION ALL {query}")
    run_command("verify", workspace.table)


def test_small_files_are_compacted_and_large_ones_uploaded_in_parts(workspace, proxy):
    for first_id in range(1000, 20_000, 1000):
        workspace.add_pages(first_id, 1000)
    query = "FROM '{data}/*.parquet'"
    workspace.run_job("--append", "--job-id", "a", "--task-size", "1KB", query=query)
    assert len(workspace.list_data_files()) > len(DeltaTable(workspace.table, None, STORAGE_OPTIONS).file_uris())
    large_query = "SELECT id, url, is_new, repeat(md5(id::VARCHAR), 1000) AS text FROM '{data}/0.parquet'"
    proxy.add_fault("PUT .*partNumber", 503, 2)
    proxy.add_fault("POST .*uploadId", "lose_reply")
    workspace.run_job("--append", "--job-id", "b", query=large_query, options=", COMPRESSION uncompressed")
    assert not any(fault.count for fault in proxy.faults)
    run_command("vacuum", workspace.table)
    workspace.assert_rows(f"{query} UNION ALL {large_query}")
    assert len(workspace.list_data_files()) == len(DeltaTable(workspace.table, None, STORAGE_OPTIONS).file_uris())


def test_damaged_and_missing_files_are_named(workspace):
    workspace.run_job()
    (name,) = (name for name in workspace.list_data_files() if "/part-" in name)
    content = read_object(url := f"{workspace.table}/{name}")
    put_object(url, content[:100] + bytes([content[100] ^ 1]) + content[101:])
    assert f"{name}: has checksum" in run_command("verify", workspace.table, exit_code=1).stderr
    delete_object(url)
    assert f"{name}: missing" in run_command("verify", workspace.table, exit_code=1).stderr
    assert name in run_command("vacuum", workspace.table, exit_code=3).stderr
    workspace.run_job("--overwrite")
    workspace.assert_rows()


def test_lost_entry_is_noticed(workspace):
    workspace.run_job()
    workspace.run_job("--append", "--job-id", "a")
    delete_object(f"{workspace.table}/_delta_log/{1:020}.json")
    assert "version 1 was committed" in workspace.run_job("--append", "--job-id", "b", exit_code=3)


def test_python_api_reads_and_writes_tables(workspace, monkeypatch):
    monkeypatch.chdir(workspace.directory)
    with partita.connect(slots=1) as session:
        session.read_parquet(f"{workspace.url}/data/*.parquet").write_delta(workspace.table)
        assert session.sql(f"FROM delta_scan('{workspace.table}')").count() == 1000
        assert session.verify_output(workspace.table).problems == ()
    workspace.assert_rows("FROM '{data}/*.parquet'")


def test_unsafe_outputs_are_refused(workspace, proxy):
    assert "--output-format delta" in workspace.run_job(output_format="parquet", exit_code=3)
    proxy.server_header = "SeaweedFS 4.18"
    assert "SeaweedFS 4.18, is not known to honor conditional writes" in workspace.run_job(exit_code=3)
    proxy.reset()
    proxy.add_fault("POST .*uploadId", "ignore_condition", float("inf"))
    assert "ignores If-None-Match" in workspace.run_job(exit_code=3)
    proxy.reset()
    proxy.add_fault("PUT", 403, float("inf"))
    assert f"cannot create output {workspace.table}: access is denied" in workspace.run_job(exit_code=3)
    proxy.reset()
    proxy.add_fault("DELETE .*uploadId", 403, float("inf"))
    assert f"cannot create output {workspace.table}: access is denied" in workspace.run_job(exit_code=3)
    proxy.reset()
    put_object(workspace.table, b"rows")
    assert "already exists and is not a Delta table" in workspace.run_job("--overwrite", exit_code=3)
    delete_object(workspace.table)
    assert list_objects(workspace.table) == []
    workspace.run_job()
    assert "already exists" in workspace.run_job(exit_code=3)
    workspace.table += "/inner"
    assert "is inside the Delta table" in workspace.run_job(exit_code=3)
    workspace.table = f"{workspace.url}/data"
    assert "is not a Delta table" in workspace.run_job("--overwrite", "--job-id=update", exit_code=3)
    assert "is not a Delta table" in run_command("verify", workspace.table, exit_code=2).stderr
    workspace.table = "s3://absent-bucket/table"
    assert "the bucket does not exist" in workspace.run_job(exit_code=3)
