"""A file that SET VARIABLE reads gets the content checks of any other input."""

import gzip
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zstandard

from partita.model.errors import PlanningError
from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files

HOSTS = b"host\n" + b"".join(b"h%d.test\n" % (index * 7919) for index in range(100_000))


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def evaluate_variable(query):
    return run_query("SELECT getvariable('v') AS v", f"SET VARIABLE v = ({query});")[0][0]


@pytest.mark.parametrize(
    ("extension", "content", "pattern"),
    [
        ("csv.zst", zstandard.compress(HOSTS)[:-20_000], "zstd stream is damaged"),
        ("csv.gz", gzip.compress(HOSTS, mtime=0)[:-8] + bytes(8), "gzip stream is damaged"),
        ("csv", "a.test\nb.test\n", "is a header"),
        ("csv", "n\n" + "1\n" * SAMPLED_ROW_COUNT + "0.625\n", "0.625"),
        ("json", f'{{"n": {2**70 + 1}}}', "would be lost"),
    ],
    ids=["zstd", "gzip", "header", "fraction", "integer"],
)
def test_dirty_text_file_is_refused(extension, content, pattern):
    write_files(extension, content)
    with pytest.raises(PlanningError, match=rf"0\.{extension} of SET VARIABLE.*{pattern}"):
        evaluate_variable(f"SELECT list(#1) FROM '0.{extension}'")


def test_unused_column_and_empty_file_are_accepted():
    write_files("csv.gz", gzip.compress(b"id,n\n" + b"1,1\n" * SAMPLED_ROW_COUNT + b"2,0.625\n"), gzip.compress(b""))
    assert evaluate_variable("SELECT max(id) FROM read_csv('*.gz', header = true, union_by_name = true)") == 2


def test_parquet_schema_drift_is_refused():
    for index, value in enumerate([1, 0.625]):
        pq.write_table(pa.table({"id": [index], "n": [value]}), f"{index}.parquet")
    with pytest.raises(PlanningError, match=r"1\.parquet of SET VARIABLE.*0\.625"):
        evaluate_variable("SELECT list(n) FROM '*.parquet'")
    assert evaluate_variable("SELECT max(id) FROM '*.parquet'") == 1


def test_parquet_page_checksum_is_verified():
    path = Path("0.parquet")
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    pq.write_table(pa.table({"host": ["spam.test"]}), path, **options)
    path.write_bytes(path.read_bytes().replace(b"spam", b"span"))
    with pytest.raises(PlanningError, match=r"0\.parquet of SET VARIABLE.*checksum"):
        evaluate_variable("SELECT list(host) FROM '0.parquet'")


def test_filter_finds_nan_that_statistics_omit():
    pq.write_table(pa.table({"score": [0.5, float("nan")]}), "0.parquet")
    assert evaluate_variable("SELECT count(*) FROM '0.parquet' WHERE score > 1") == 1


def test_extreme_of_float_column_without_nan():
    pq.write_table(pa.table({"score": [0.5, 0.25]}), "0.parquet")
    assert evaluate_variable("SELECT max(score) FROM '0.parquet'") == 0.5
