"""Inputs that planning cannot use give a refusal or a storage error, and never partial rows."""

import errno
import os
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.client.request import JobRequest
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.settings import JobSettings
from partita.sources import delta_scan
from partita.sources.resolved_inputs import ResolvedInputs, list_input_files
from partita.storage.delta import log
from tests.support.in_process_cluster import InProcessCluster


@pytest.fixture(autouse=True)
def write_table(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_deltalake("lake/table", pa.table({"id": [1], "lang": ["en"]}), partition_by=["lang"])


@pytest.mark.parametrize("own_name", [log.GUARD_NAME, log.DATA_DIRECTORY])
@pytest.mark.parametrize("pattern", ["lake", "lake/table/*/*.parquet", "lake/*/lang=en/*.parquet"])
def test_files_of_a_table_with_a_version_of_partita_are_refused(pattern, own_name):
    assert len(list_input_files("parquet", [pattern]).files) == 1
    Path("lake/table", own_name).touch()
    with pytest.raises(PlanningError, match="matches files of the Delta table lake/table: read it with delta_scan"):
        list_input_files("parquet", [pattern])


def test_glob_may_pass_a_table_without_matching_its_files():
    Path("lake/table", log.GUARD_NAME).touch()
    Path("lake/pages.csv").touch()
    assert list_input_files("csv", ["lake/**/*.csv"]).expanded_paths == ["lake/pages.csv"]


def test_corrupt_manifest_refuses_the_job(tmp_path):
    script = f"COPY (SELECT 1 AS id) TO '{tmp_path}/output' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    path = Path("output/_manifest.json")
    path.write_text(path.read_text().replace('"row_count"', '"row_cound"'))
    with pytest.raises(PlanningError, match=r"_manifest\.json is corrupt"):
        list_input_files("parquet", ["output"])


def test_read_error_of_a_table_file_is_a_storage_fault(monkeypatch):
    def fail_to_read(*arguments, **_options):
        raise duckdb.IOException(f'IO Error: Could not read from file "a.parquet": {os.strerror(errno.EIO)}')

    monkeypatch.setattr(delta_scan, "estimate_source", fail_to_read)
    with pytest.raises(StorageUnavailableError, match="cannot read lake/table"):
        delta_scan.resolve_delta_scan(duckdb.connect(), ["lake/table"], {}, ResolvedInputs())
