"""A path reads all files and outputs that it stands for, with their partition columns."""

import errno
import gzip
import os
import shutil
import threading
import time
from pathlib import Path

import duckdb
import pytest
import zstandard

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.sources import links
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


def link_and_rewrite_input(directory, alias):
    os.symlink(directory, alias)
    duckdb.execute(f"COPY (SELECT range::INT AS night FROM range(99)) TO '{directory}/night-1.parquet'")


@pytest.mark.parametrize("input_name", ["night-1", "night-2"])
@pytest.mark.parametrize("create_alias", [link_and_rewrite_input, os.rename, shutil.copytree])
def test_output_of_other_matches_is_refused_under_another_path(cluster, input_name, create_alias):
    write_files_and_output(cluster)
    write_output(cluster, f"FROM 'clean/{input_name}.parquet'", "clean/other.parquet")
    create_alias("clean", "current")
    with pytest.raises(PlanningError, match=r"current/other\.parquet, which was computed from other matches"):
        read_rows(cluster, "FROM 'current/*.parquet'")


def test_output_of_another_file_with_the_name_of_a_match_is_read(cluster):
    write_files_and_output(cluster)
    duckdb.execute("COPY (SELECT 4 AS night, 'text' AS text) TO 'night-1.parquet'")
    write_output(cluster, "SELECT night FROM 'night-1.parquet'", "clean/other.parquet")
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,), (3,), (4,)]


def write_output_of_upstream_file(cluster, name):
    write_files_and_output(cluster)
    os.mkdir("upstream")
    duckdb.execute(f"COPY (SELECT 4 AS night) TO 'upstream/{name}.parquet'")
    write_output(cluster, "FROM 'upstream/*.parquet'", "clean/other.parquet")


def test_output_of_another_file_with_the_name_and_size_of_a_match_is_read(cluster):
    write_output_of_upstream_file(cluster, "night-1")
    assert os.path.getsize("upstream/night-1.parquet") == os.path.getsize("clean/night-1.parquet")
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,), (3,), (4,)]


@pytest.mark.parametrize("name", ["night-1", "raw"])
@pytest.mark.parametrize("is_hung", [False, True])
def test_matched_output_is_read_while_the_mount_of_its_inputs_is_unavailable(cluster, monkeypatch, name, is_hung):
    def read_link_status(path, read_real_status=os.lstat, **options):
        if os.path.basename(path) == "upstream":
            if is_hung and not is_released.wait(60):
                is_released.set()
            raise OSError(errno.ENOTCONN, "outage")
        return read_real_status(path, **options)

    is_released = threading.Event()
    write_output_of_upstream_file(cluster, name)
    monkeypatch.setattr(os, "lstat", read_link_status)
    monkeypatch.setattr(links, "_STALL_TIMEOUT_SECONDS", 0.1)
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,), (3,), (4,)]
    assert not is_released.is_set()
    is_released.set()


@pytest.mark.parametrize("name", ["empty", "raw"])
def test_output_of_an_empty_file_that_equals_a_match_is_read(cluster, name):
    write_files_and_output(cluster)
    for path in ("clean/empty.parquet", f"{name}.parquet"):
        duckdb.execute(f"COPY (SELECT 0 AS night WHERE false) TO '{path}'")
        os.utime(path, ns=(1, 1))
    write_output(cluster, f"FROM '{name}.parquet' UNION ALL SELECT 4", "clean/other.parquet")
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,), (3,), (4,)]


@pytest.mark.parametrize(("group_count", "expected_listing_count"), [(3, 0), (100, 1)])
def test_inputs_of_several_outputs_share_a_listing(tmp_path, monkeypatch, group_count, expected_listing_count):
    def scan_directory(path, scan_real_directory=os.scandir):
        listed_directories.append(path)
        time.sleep(0.05)
        return scan_real_directory(path)

    listed_directories = []
    expected = {f"{tmp_path}/link-{index}": f"{tmp_path}/target-{index}" for index in range(group_count)}
    for path, target_path in expected.items():
        os.symlink(target_path, path)
    monkeypatch.setattr(os, "scandir", scan_directory)
    assert links.resolve_reachable_paths([[path] for path in expected]) == expected
    assert listed_directories.count(str(tmp_path)) == expected_listing_count


def test_output_derived_from_a_rewritten_output_through_a_link_is_refused(cluster):
    write_output(cluster, "SELECT 1 AS id", "clean/source.parquet")
    os.symlink("clean/source.parquet", "latest")
    write_output(cluster, "FROM 'latest/*.parquet'", "clean/derived.parquet")
    shutil.rmtree("clean/source.parquet")
    write_output(cluster, "SELECT 1 AS id", "clean/source.parquet")
    with pytest.raises(PlanningError, match=r"derived\.parquet, which was computed from other matches"):
        read_rows(cluster, "FROM 'clean/*.parquet'")


@pytest.mark.parametrize("change", ["none", "rewrite", "unlink"])
def test_output_derived_from_a_file_through_a_link_is_refused(cluster, change):
    duckdb.execute("COPY (SELECT 1 AS id) TO 'clean/raw.parquet'")
    os.symlink("clean/raw.parquet", "latest.parquet")
    write_output(cluster, "FROM 'latest.parquet'", "clean/derived.parquet")
    if change == "rewrite":
        duckdb.execute("COPY (SELECT unnest([1, 2]) AS id) TO 'clean/raw.parquet'")
    elif change == "unlink":
        os.unlink("latest.parquet")
    with pytest.raises(PlanningError, match=r"derived\.parquet, which was computed from other matches"):
        read_rows(cluster, "FROM 'clean/*.parquet'")


def test_output_beside_a_link_to_its_rewritten_input_is_refused(cluster):
    write_output_of_upstream_file(cluster, "raw")
    duckdb.execute("COPY (SELECT unnest([4, 5]) AS night) TO 'upstream/raw.parquet'")
    os.symlink("../upstream/raw.parquet", "clean/latest.parquet")
    with pytest.raises(PlanningError, match=r"other\.parquet, which was computed from other matches"):
        read_rows(cluster, "FROM 'clean/*.parquet'")


def test_outputs_of_successive_targets_of_one_link_are_read(cluster):
    for night in (1, 2):
        duckdb.execute(f"COPY (SELECT {night} AS night) TO 'raw-{night}.parquet'")
        os.symlink(f"raw-{night}.parquet", "link")
        os.rename("link", "latest.parquet")
        write_output(cluster, "FROM 'latest.parquet'", f"clean/night-{night}.parquet")
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,)]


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


@pytest.mark.parametrize(
    ("file_format", "names"),
    [
        ("csv", ("a.csv", "a.tsv")),
        ("csv", ("a.CSV", "a.csv")),
        ("csv", ("a.1.csv.gz", "a.1.csv.zst")),
        ("json", ("a.json", "a.jsonl.gz")),
    ],
)
def test_directory_with_names_that_differ_only_in_their_extensions_is_refused(cluster, file_format, names):
    for name in names:
        Path("clean", name).touch()
    with pytest.raises(PlanningError, match=f"both clean/{names[0]} and clean/{names[1]},"):
        read_rows(cluster, f"FROM read_{file_format}('clean')")


def test_directory_omits_a_compressed_parquet_file(cluster):
    duckdb.execute("COPY (SELECT 1 AS id) TO 'clean/a.parquet'")
    Path("clean/old.parquet.gz").write_bytes(gzip.compress(Path("clean/a.parquet").read_bytes()))
    assert read_rows(cluster, "FROM read_parquet('clean')") == [(1,)]


def test_glob_that_matches_an_output_and_one_of_its_files_reads_each_row_once(cluster):
    script = f"COPY (FROM range(40)) TO '{os.path.abspath('clean/00001-a.parquet')}'"
    cluster.run_request(JobRequest(script, JobSettings(shard_count=4)))
    assert len(list(Path("clean").glob("*/*00001-*.parquet"))) == 1
    assert read_rows(cluster, "FROM 'clean/**/*00001-*.parquet' ORDER BY ALL") == [(index,) for index in range(40)]


def test_glob_that_matches_a_partitioned_output_and_one_of_its_partitions_is_refused(cluster):
    write_output(cluster, "SELECT 1 AS id, range AS part FROM range(2)", "clean/a.parquet", ", PARTITION_BY (part)")
    with pytest.raises(PlanningError, match="has subdirectories"):
        read_rows(cluster, "FROM read_parquet(['clean/*.parquet', 'clean/*/part=0/*.parquet'])")


def test_glob_that_matches_a_table_by_name_is_refused(cluster):
    duckdb.execute("COPY (SELECT 1 AS id) TO 'clean/a.parquet'")
    script = f"COPY (SELECT 2 AS id) TO '{os.path.abspath('clean/table.parquet')}'"
    cluster.run_request(JobRequest(script, JobSettings(table=TableOptions())))
    with pytest.raises(PlanningError, match=r"the Delta table clean/table\.parquet"):
        read_rows(cluster, "FROM 'clean/*.parquet'")
    assert read_rows(cluster, "FROM 'clean/a*.parquet'") == [(1,)]


def test_glob_reads_an_output_that_was_updated_in_place(cluster):
    write_files_and_output(cluster)
    path = os.path.abspath("clean/night-2.parquet")
    script = f"COPY (SELECT night + 2 AS night FROM '{path}/*.parquet') TO '{path}'"
    cluster.run_request(JobRequest(script, JobSettings(), overwrite=True))
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (4,), (3,)]


@pytest.mark.parametrize("options", ["", ", filename = true", ", hive_types = {part: VARCHAR}"])
def test_union_has_the_columns_and_types_of_an_empty_partitioned_output(cluster, options):
    write_output(cluster, "SELECT 0.5 AS id, 7 AS part, 5 AS score WHERE false", "clean/0", ", PARTITION_BY (part)")
    write_output(cluster, "SELECT 1 AS id, 7 AS part", "clean/1", ", PARTITION_BY (part)")
    reader = f"read_parquet('clean/**/*.parquet', union_by_name = true{options})"
    assert read_rows(cluster, f"SELECT id::VARCHAR, part::VARCHAR, score FROM {reader}") == [("1.0", "7", None)]


@pytest.mark.parametrize("reader_options", ["", ", filename = true", ", file_row_number = true"])
@pytest.mark.parametrize("copy_options", ["", ", WRITE_PARTITION_COLUMNS"])
@pytest.mark.parametrize("empty_name", ["0", "2"])
def test_empty_partitioned_output_keeps_the_column_order_of_a_union(cluster, reader_options, copy_options, empty_name):
    query, options = "SELECT 2026 AS year, 1 AS id, 3 AS month", f", PARTITION_BY (year, month){copy_options}"
    union_query = f"FROM read_parquet('clean/**/*.parquet', union_by_name = true{reader_options})"
    write_output(cluster, query, "clean/1", options)
    expected = duckdb.sql(union_query).fetchall()
    write_output(cluster, f"{query} WHERE false", f"clean/{empty_name}", options)
    assert read_rows(cluster, union_query) == expected
