"""The logs, properties and values of tables that other programs have written."""

import datetime
import json
import os
import time
import uuid

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from partita.model.errors import PartitaError, PlanningError, UsageError
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.delta.verification import verify_table
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, read_with_deltalake

NOON = datetime.datetime(2024, 1, 1, 12, tzinfo=datetime.UTC)
TOKYO = "SET TimeZone = 'Asia/Tokyo';"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "table"


def read_snapshot(path):
    return read_latest_snapshot(PosixStorage(path), str(path))


def edit_first_entry(path, old_text, new_text):
    entry_path = path / f"_delta_log/{0:020}.json"
    entry_path.write_text(entry_path.read_text().replace(old_text, new_text))


def copy_table(path, setup):
    TableJob(f"FROM delta_scan('{path}')", path.with_name("copy"), setup=setup).commit()
    return read_with_deltalake(path.with_name("copy")).to_pylist()


@pytest.mark.parametrize("kind", ["classic", "parts", "sidecar"])
def test_checkpoint_gives_the_same_snapshot_as_the_entries(crawl, path, kind):
    for first_id in (0, 5, 15):
        crawl.run_job(f"{crawl.query} AND id >= {first_id}", options=", PARTITION_BY part")
    expected = read_snapshot(path)
    assert any(file.deletion_vector for file in expected.files) and len(expected.transactions) == 3
    DeltaTable(path).create_checkpoint()
    prefix = f"{path}/_delta_log/{2:020}.checkpoint"
    rows = pq.read_table(f"{prefix}.parquet")
    if kind != "classic":
        os.remove(f"{prefix}.parquet")
    if kind == "parts":
        for index, part in enumerate((rows[:3], rows[3:]), 1):
            pq.write_table(part, f"{prefix}.{index:010}.{2:010}.parquet", row_group_size=2)
        pq.write_table(rows[:1], f"{prefix}.{3:010}.{3:010}.parquet")  # Of an incomplete checkpoint.
    if kind == "sidecar":
        (path / "_delta_log/_sidecars").mkdir()
        pq.write_table(rows.select(["add", "remove"]), path / "_delta_log/_sidecars/files.parquet")
        actions = rows.select(["protocol", "metaData", "txn"]).to_pylist(maps_as_pydicts="strict")
        with open(f"{prefix}.{uuid.UUID(int=1)}.json", "w") as file:
            file.write("\r\n".join(map(json.dumps, [*actions, {"sidecar": {"path": "files.parquet"}}])))
    for version in (0, 1):
        (path / f"_delta_log/{version:020}.json").unlink()
    actual = read_snapshot(path)
    for name in ("files", "transactions", "protocol", "fields"):
        assert getattr(actual, name) == getattr(expected, name)


def test_replay_agrees_with_deltalake(path):
    configuration = {"delta.checkpointInterval": "3", "delta.checkpoint.writeStatsAsStruct": "true"}
    configuration["delta.checkpoint.writeStatsAsJson"] = "false"
    for index in range(5):
        rows = pa.table({"id": range(index * 4, index * 4 + 4), "name": ["a b", None, "%", "a b"]})
        write_deltalake(path, rows, mode="append", partition_by="name", configuration=configuration)
        DeltaTable(path).optimize.compact() if index == 3 else DeltaTable(path).delete(f"id = {index * 3}")
        expected = pa.table(DeltaTable(path).get_add_actions()).sort_by("path").to_pylist()
        actual = [(file.log_path, file.row_count, file.partition_values) for file in read_snapshot(path).files]
        assert actual == [(row["path"], row["num_records"], row["partition"]) for row in expected]


@pytest.mark.parametrize(("content", "message"), [(None, "has no entry 1"), ('{"add":{"pa', "1.json is damaged")])
def test_damaged_log_is_refused(path, content, message):
    for value in range(3):
        write_deltalake(path, pa.table({"id": [value]}), mode="append")
    entry_path = path / f"_delta_log/{1:020}.json"
    entry_path.write_text(content) if content else entry_path.unlink()
    with pytest.raises(PlanningError, match=message):
        read_snapshot(path)


@pytest.mark.parametrize("configuration", [{}, {"delta.enableDeletionVectors": "false"}])
def test_refresh_keeps_the_protocol_and_properties(crawl, path, configuration):
    write_deltalake(path, pa.table({"id": [1]}), configuration=configuration, description="Pages")
    expected = DeltaTable(path).protocol()
    crawl.refresh_with_deletions()
    table = DeltaTable(path)
    assert (table.protocol(), table.metadata().configuration) == (expected, configuration)
    assert (table.metadata().description, sum(file.row_count for file in read_snapshot(path).files)) == ("Pages", 1800)
    with pytest.raises(PlanningError, match="timestampNtz"):
        crawl.plan_job("SELECT [TIMESTAMP '2020-01-01'] AS times")


def test_overwrite_keeps_comments(path):
    nested = pa.field("host", pa.string(), metadata={"comment": "Lower case"})
    schema = pa.schema(
        [pa.field("id", pa.int64(), metadata={"comment": "Key"}), ("links", pa.list_(pa.struct([nested])))]
    )
    write_deltalake(path, pa.table({"id": [1], "links": [[{"host": "a"}]]}, schema))
    TableJob("SELECT 1 AS new, [{'host': 'b'}] AS links, 'x' AS ID", path).commit()
    new, links, key = json.loads(DeltaTable(path).schema().to_json())["fields"]
    comments = [field["metadata"].get("comment") for field in (new, *links["type"]["elementType"]["fields"], key)]
    assert comments == [None, "Lower case", "Key"]


@pytest.mark.parametrize(("name", "old", "new"), [("minWriterVersion", 2, 8), ("minReaderVersion", 1, 4)])
def test_unknown_protocol_version_is_refused(path, name, old, new):
    write_deltalake(path, pa.table({"id": [1]}))
    edit_first_entry(path, f'"{name}":{old}', f'"{name}":{new}')
    with pytest.raises(PlanningError, match=f"{name} {new}"):
        TableJob("SELECT 1 AS id", path)


def test_statistics_beside_a_deletion_vector_are_not_tight(crawl, path):
    crawl.refresh_with_deletions()
    actions = [json.loads(line).get("add", {}) for line in (path / f"_delta_log/{1:020}.json").read_text().splitlines()]
    assert {json.loads(action["stats"])["tightBounds"] for action in actions if "deletionVector" in action} == {False}


def test_vacuum_respects_the_retention_property(path):
    configuration = {"delta.deletedFileRetentionDuration": "interval 2 weeks"}
    for value in (1, 2):
        write_deltalake(path, pa.table({"id": [value]}), mode="overwrite", configuration=configuration)
    for entry_path in path.glob("_delta_log/*"):
        os.utime(entry_path, (0, time.time() - 10 * 86400))
    assert vacuum_table(path).removed_file_count == 0
    with pytest.raises(UsageError, match="deletedFileRetentionDuration"):
        vacuum_table(path, 7 * 86400)
    assert vacuum_table(path, 7 * 86400, force=True).removed_file_count == 1


def test_binary_partition_column_is_refused(path):
    write_deltalake(path, pa.table({"id": [1], "shard": [b"key"]}), partition_by="shard")
    with pytest.raises(PlanningError, match="binary partition column shard"):
        copy_table(path, "")


def test_partition_values_do_not_depend_on_the_time_zone(path):
    row = {"instant": NOON, "local": NOON.replace(tzinfo=None), "day": NOON.date(), "flag": True, "ratio": 1e-9}
    write_deltalake(path, pa.Table.from_pylist([row | {"id": 1}]), partition_by=list(row))
    assert copy_table(path, TOKYO) == [row | {"id": 1}]


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(("table_zone", "file_zone"), [("UTC", None), (None, "UTC")])
def test_timestamp_with_another_utc_flag_is_not_shifted(path, table_zone, file_zone, is_nested):
    def build_rows(zone):
        values = pa.array([NOON]).cast(pa.timestamp("us", zone))
        return pa.table({"at": pc.make_struct(values, field_names=["start"]) if is_nested else values})

    write_deltalake(path, build_rows(table_zone))
    (data_path,) = path.glob("*.parquet")
    old_size = data_path.stat().st_size
    pq.write_table(build_rows(file_zone), data_path)
    edit_first_entry(path, f'"size":{old_size}', f'"size":{data_path.stat().st_size}')
    assert copy_table(path, "SET TimeZone = 'UTC';") == build_rows(table_zone).to_pylist()
    with pytest.raises(PartitaError, match="SET TimeZone = 'UTC'"):
        copy_table(path, TOKYO)


def test_max_deleted_rows_counts_files_without_statistics(path):
    write_deltalake(path, pa.table({"id": range(10)}))
    edit_first_entry(path, '"stats":', '"unused":')
    with pytest.raises(PlanningError, match="delete 9 of the 10 rows"):
        TableJob("SELECT 1 AS id", path, max_deleted_percent=50).commit()


def test_empty_checkpoint_is_ignored(path):
    write_deltalake(path, pa.table({"id": [1]}))
    (path / f"_delta_log/{0:020}.checkpoint.parquet").touch()
    assert copy_table(path, "") == [{"id": 1}]


def test_invalid_statistics_are_ignored(path):
    write_deltalake(path, pa.table({"score": [0.625]}))
    edit_first_entry(path, "0.625", "NaN")
    assert copy_table(path, "") == [{"score": 0.625}]


@pytest.mark.parametrize(("version_count", "kept_entry_count"), [(1, 0), (3, 0), (3, 1)])
def test_latest_version_may_have_only_a_checkpoint(path, version_count, kept_entry_count):
    for value in range(version_count):
        TableJob(f"SELECT {value} AS id", path, append=True).commit()
    DeltaTable(path).create_checkpoint()
    for version in range(kept_entry_count, version_count):
        (path / f"_delta_log/{version:020}.json").unlink()
    assert vacuum_table(path, 0).latest_version == version_count - 1
    assert not verify_table(read_snapshot(path)).problems
    assert sorted(row["id"] for row in copy_table(path, "")) == list(range(version_count))
    TableJob(f"SELECT {version_count} AS id", path, append=True).commit()
    assert sorted(read_with_deltalake(path)["id"].to_pylist()) == list(range(version_count + 1))
