"""Reader calls of one input agree on its state, although a writer commits between them."""

import itertools
import os
from contextlib import nullcontext

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from partita.client import planning
from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from partita.sources import resolve, resolved_inputs
from partita.sources.errors import UnstableListingError
from tests.support.in_process_cluster import InProcessCluster


def append_to_table(value):
    write_deltalake("pages", pa.table({"id": [value]}), mode="append")


def add_file(value):
    pq.write_table(pa.table({"id": [value]}), f"pages/{value}.parquet")


@pytest.mark.parametrize(
    ("resolver_name", "add_row", "readers"),
    [
        ("resolve_delta_scan", append_to_table, ["delta_scan('pages')", "delta_scan('./link/')"]),
        ("resolve_schema", add_file, ["'pages/*.parquet'", "read_parquet('pages/*.parquet', filename = true)"]),
    ],
)
def test_two_calls_read_the_same_rows(tmp_path, monkeypatch, resolver_name, add_row, readers):
    def resolve_and_add_row(*arguments):
        result = resolver(*arguments)
        add_row(next(values))
        return result

    monkeypatch.chdir(tmp_path)
    os.mkdir("pages")
    os.symlink("pages", "link")
    resolver, values = getattr(resolve, resolver_name), iter(range(100))
    add_row(next(values))
    monkeypatch.setattr(resolve, resolver_name, resolve_and_add_row)
    query = " UNION ALL ".join(f"SELECT id FROM {reader}" for reader in readers)
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    assert duckdb.sql("FROM 'output/*.parquet'").fetchall() == [(0,), (0,)]


def move_to_directory():
    os.rename("recent/2.parquet", "pages/2.parquet")


def move_to_table():
    append_to_table(2)
    os.unlink("recent/2.parquet")


@pytest.mark.parametrize(
    ("add_row", "move_row", "reader"),
    [(add_file, move_to_directory, "'pages/*.parquet'"), (append_to_table, move_to_table, "delta_scan('pages')")],
)
def test_row_that_moves_to_an_input_that_was_listed_earlier_is_read(tmp_path, monkeypatch, add_row, move_row, reader):
    def move_and_resolve(connection, function_name, paths, *arguments):
        if paths[0].startswith("recent") and os.path.exists("recent/2.parquet"):
            move_row()
        return resolve.resolve_source(connection, function_name, paths, *arguments)

    monkeypatch.chdir(tmp_path)
    for name in ("pages", "recent"):
        os.mkdir(name)
    add_row(0)
    for value in (1, 2):
        pq.write_table(pa.table({"id": [value]}), f"recent/{value}.parquet")
    monkeypatch.setattr(planning, "resolve_source", move_and_resolve)
    script = f"COPY (FROM {reader} UNION ALL FROM 'recent/*.parquet') TO '{tmp_path}/output' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
    assert duckdb.sql("FROM 'output/*.parquet' ORDER BY id").fetchall() == [(0,), (1,), (2,)]


@pytest.mark.parametrize(("deletes_rows", "adds_files"), [(True, True), (True, False), (False, True)])
def test_table_that_keeps_losing_rows_is_refused_beside_a_growing_input(
    tmp_path, monkeypatch, deletes_rows, adds_files
):
    def change_inputs_and_list_versions(*arguments, list_versions=resolved_inputs.list_versions):
        value = next(values)
        if adds_files:
            pq.write_table(pa.table({"id": [value]}), f"{value}.parquet")
        if deletes_rows:
            DeltaTable("pages").delete(f"id = {value}")
        else:
            append_to_table(value)
        return list_versions(*arguments)

    monkeypatch.chdir(tmp_path)
    write_deltalake("pages", pa.table({"id": range(1, 10)}))
    pq.write_table(pa.table({"id": [0]}), "0.parquet")
    values = itertools.count(1)
    monkeypatch.setattr(resolved_inputs, "list_versions", change_inputs_and_list_versions)
    script = f"COPY (FROM '*.parquet' UNION FROM delta_scan('pages')) TO '{tmp_path}/output' (FORMAT parquet)"
    with pytest.raises(UnstableListingError, match="were removed") if deletes_rows and adds_files else nullcontext():
        InProcessCluster(tmp_path / "storage").run_request(JobRequest(script, JobSettings()))
        first_id = 1 + resolved_inputs.MAX_RELISTING_COUNT * deletes_rows
        assert sorted(pq.read_table("output")["id"].to_pylist()) == [0, *range(first_id, 10)]
