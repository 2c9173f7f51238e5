from pathlib import Path

import duckdb
import pytest

from partita.model.errors import PlanningError
from tests.support.text_input import run_query


def write_partition(value, extension):
    Path(f"key={value}").mkdir()
    duckdb.execute(f"COPY (SELECT 1 AS id) TO 'key={value}/part.{extension}'")


@pytest.mark.parametrize("extension", ["parquet", "csv", "json"])
@pytest.mark.parametrize("value", ["26-01-02", "0x1F", "2026-01-02 03:00:00+05"])
def test_key_that_its_detected_type_would_change_is_refused_if_it_is_used(tmp_path, monkeypatch, value, extension):
    monkeypatch.chdir(tmp_path)
    write_partition(value, extension)
    with pytest.raises(PlanningError, match="Pass hive_types"):
        run_query(f"SELECT id FROM 'key=*/*.{extension}' WHERE key IS NOT NULL")
    options = "hive_types = {key: 'VARCHAR'}"
    query = f"SELECT id, (SELECT key FROM read_{extension}('key=*/*', {options})) FROM 'key=*/*.{extension}'"
    assert run_query(query) == [(1, value)]


@pytest.mark.parametrize("value", ["2026-01-02", "-7", "2026-01-02 03%3A00%3A00", "2026-01-02T03:00:00Z"])
def test_ordinary_key_is_read_as_in_duckdb(tmp_path, monkeypatch, value):
    monkeypatch.chdir(tmp_path)
    write_partition(value, "parquet")
    write_partition("NULL", "parquet")
    query = "SELECT key FROM 'key=*/*.parquet' ORDER BY key"
    assert run_query(query) == duckdb.sql(query).fetchall()


@pytest.mark.parametrize("extension", ["parquet", "csv", "json"])
def test_key_that_hive_types_omits_is_still_checked(tmp_path, monkeypatch, extension):
    monkeypatch.chdir(tmp_path)
    Path("shard=0x1F").mkdir()
    monkeypatch.chdir("shard=0x1F")
    write_partition("26-01-02", extension)
    monkeypatch.chdir(tmp_path)
    reader = f"read_{extension}('*/*/part.*', hive_types = {{shard: INTEGER}})"
    with pytest.raises(PlanningError, match='hive key "key"'):
        run_query(f"SELECT key FROM {reader}")
    assert run_query(f"SELECT shard FROM {reader}") == [(31,)]
