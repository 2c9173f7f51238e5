"""A path reads all files and outputs that it stands for, with their partition columns."""

import gzip
import os
import shutil
from pathlib import Path

import duckdb
import pytest
import zstandard

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.mkdir("clean")
    return InProcessCluster(tmp_path / "storage")


def write_output(cluster, query, path, options=""):
    cluster.run_request(
        JobRequest(f"COPY ({query}) TO '{os.path.abspath(path)}' (FORMAT parquet{options})", JobSettings())
    )


def read_rows(cluster, query):
    write_output(cluster, query, "result")
    return duckdb.sql("FROM 'result/*.parquet'").fetchall()


def write_partitioned_nights(cluster, row_counts):
    for night, row_count in enumerate(row_counts):
        query = f"SELECT {night} AS night, range + 7 AS part FROM range({row_count})"
        write_output(cluster, query, f"clean/{night}", ", PARTITION_BY (part)")


@pytest.mark.parametrize("reader", ["'clean/**/*.parquet'", "read_parquet('clean', union_by_name = true)"])
@pytest.mark.parametrize("row_counts", [(0, 2), (2, 0), (0, 0)])
def test_empty_partitioned_output_keeps_the_hive_keys_of_the_others(cluster, reader, row_counts):
    write_partitioned_nights(cluster, row_counts)
    expected = [(night, 7 + index) for night, count in enumerate(row_counts) for index in range(count)]
    assert read_rows(cluster, f"SELECT night, part FROM {reader} ORDER BY ALL") == expected


def test_replaced_file_of_an_empty_partitioned_output_is_not_omitted(cluster):
    write_partitioned_nights(cluster, (2, 0))
    duckdb.execute(f"COPY (SELECT 1 AS night) TO '{next(Path('clean/1').glob('*.parquet'))}'")
    with pytest.raises(PermanentTaskError, match=r"differs from the file that its _manifest\.json describes"):
        read_rows(cluster, "FROM 'clean/**/*.parquet'")


def write_files_and_output(cluster):
    for night in (1, 3):
        duckdb.execute(f"COPY (SELECT {night} AS night) TO 'clean/night-{night}.parquet'")
    write_output(cluster, "SELECT 2 AS night", "clean/night-2.parquet")


@pytest.mark.parametrize(
    ("paths", "nights"),
    [
        ("'clean/*.parquet'", [1, 2, 3]),
        ("'clean/night-[23]*'", [2, 3]),
        ("'clean/**/night-?.parquet'", [1, 2, 3]),
        ("'clean/**/*.parquet'", [1, 3, 2]),
        ("['clean/*.parquet', 'clean/*.parquet/*.parquet']", [1, 3, 2]),
    ],
)
def test_glob_reads_an_output_that_is_named_like_a_file_once(cluster, paths, nights):
    write_files_and_output(cluster)
    assert read_rows(cluster, f"FROM read_parquet({paths})") == [(night,) for night in nights]


def test_matched_output_is_checked_against_its_manifest(cluster):
    write_files_and_output(cluster)
    next(Path("clean/night-2.parquet").glob("*.parquet")).unlink()
    with pytest.raises(PlanningError, match=r"is missing, but clean/night-2\.parquet/_manifest\.json lists it"):
        read_rows(cluster, "FROM 'clean/*.parquet'")


@pytest.mark.parametrize(
    ("query", "options", "reason"),
    [
        ("SELECT 4 AS night, 1 AS part", ", PARTITION_BY (part)", "has subdirectories"),
        ("FROM 'clean/night-1.parquet'", "", "was computed from other matches"),
        ("FROM 'clean/night-2.parquet'", "", "was computed from other matches"),
    ],
)
def test_ambiguous_match_of_an_output_is_refused(cluster, query, options, reason):
    write_files_and_output(cluster)
    write_output(cluster, query, "clean/other.parquet", options)
    with pytest.raises(PlanningError, match=rf"matches the output clean/other\.parquet, which {reason}"):
        read_rows(cluster, "FROM 'clean/*.parquet'")
    paths = "['clean/*.parquet', 'clean/other.parquet/**/*.parquet']"
    assert read_rows(cluster, f"SELECT count(night) FROM read_parquet({paths})") == [(4,)]


@pytest.mark.parametrize(
    ("file_format", "template", "names"),
    [
        ("json", '{{"id": {}}}\n', ["a.json.gz", "b.jsonl", "c.JSON", "d.json", "e/f.ndjson.zst"]),
        ("csv", "id\n{}\n", ["a.csv.gz", "b.CSV", "c.csv", "d.tsv", "e/f.csv.zst"]),
    ],
)
def test_directory_has_the_files_with_any_extension_of_the_format(cluster, file_format, template, names):
    os.mkdir("clean/e")
    Path("clean/README.md").write_text("no input")
    for index, name in enumerate(names):
        compress = {".gz": gzip.compress, ".zst": zstandard.compress}.get(Path(name).suffix, bytes)
        Path("clean", name).write_bytes(compress(template.format(index).encode()))
    assert read_rows(cluster, f"FROM read_{file_format}('clean')") == [(index,) for index in range(len(names))]


def test_directory_with_a_file_and_its_compressed_copy_is_refused(cluster):
    Path("clean/a.csv").write_bytes(b"id\n1\n")
    Path("clean/a.csv.gz").write_bytes(gzip.compress(b"id\n1\n"))
    with pytest.raises(PlanningError, match=r"both clean/a\.csv and clean/a\.csv\.gz"):
        read_rows(cluster, "FROM read_csv('clean')")


@pytest.mark.parametrize(
    ("damage_file", "pattern"),
    [(Path.unlink, "is missing, but"), (lambda path: shutil.copy(path, path.with_stem("copy")), "does not list it")],
)
def test_glob_over_one_partition_of_several_outputs_checks_their_manifests(cluster, damage_file, pattern):
    write_partitioned_nights(cluster, (2, 2))
    damage_file(next(Path("clean/1/part=7").iterdir()))
    with pytest.raises(PlanningError, match=pattern):
        read_rows(cluster, "FROM 'clean/*/part=7/*.parquet'")
