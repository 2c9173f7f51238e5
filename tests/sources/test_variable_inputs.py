"""A file that SET VARIABLE reads gets the content checks of any other input."""

import gzip
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zstandard

from partita.client.request import JobRequest
from partita.duckdb_adapter.variable_settings import ignore_float_bounds
from partita.model.errors import PlanningError
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster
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
        ("csv", "a.test\nb.test\n", "row or a header"),
        ("csv", "n\n" + "1\n" * SAMPLED_ROW_COUNT + "0.625\n", "0.625"),
        ("json", f'{{"n": {2**70 + 1}}}', "would be lost"),
    ],
    ids=["zstd", "gzip", "header", "fraction", "integer"],
)
def test_dirty_text_file_is_refused(extension, content, pattern):
    write_files(extension, content)
    with pytest.raises(PlanningError, match=rf"0\.{extension} .*is unusable.*{pattern}"):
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


def test_file_that_arrives_after_the_listing_is_not_read(monkeypatch):
    def add_file(connection):
        """Runs directly before the evaluation of the variable."""
        pq.write_table(pa.table({"id": [2]}), "2.parquet")
        return ignore_float_bounds(connection)

    pq.write_table(pa.table({"id": [1]}), "1.parquet")
    monkeypatch.setattr("partita.binding.source_tables.ignore_float_bounds", add_file)
    query = "SELECT id, getvariable('high') AS high FROM '*.parquet'"
    assert run_query(query, "SET VARIABLE high = (SELECT max(id) FROM '*.parquet');") == [(1, 1)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(filename) FROM read_parquet('*.parquet', filename = true)",
        "SELECT list(t ORDER BY id) FROM '*.csv' t",
        "SELECT list(a.id) FROM 'a.parquet'",
        "SELECT count(*) FROM glob('*.csv')",
        "SELECT sum(num_rows) FROM parquet_file_metadata('*.parquet')",
        "SELECT list(column_name) FROM (DESCRIBE FROM '*.parquet')",
        "SELECT list(max) FROM (SUMMARIZE FROM '*.csv')",
    ],
)
def test_variable_equals_duckdbs(query):
    for name in "ab":
        pq.write_table(pa.table({"id": [1, 2]}), f"{name}.parquet")
    write_files("csv", "id,n\n1,2\n", "id,n\n3,4\n")
    assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]


def write_output(query, path, options=""):
    script = f"COPY ({query}) TO '{Path(path).absolute()}' (FORMAT parquet{options})"
    InProcessCluster(Path(f"storage-{Path(path).stem}").absolute()).run_request(JobRequest(script, JobSettings()))


def test_directory_includes_its_compressed_files():
    Path("lists").mkdir()
    Path("lists/a.csv").write_bytes(b"id\n1\n")
    Path("lists/b.csv.gz").write_bytes(gzip.compress(b"id\n2\n"))
    Path("extra.json").write_text('{"id": 3}')
    rows = "FROM read_csv('lists', filename = true) UNION ALL SELECT id, 'extra' FROM 'extra.json'"
    value = evaluate_variable(f"SELECT list(id || filename ORDER BY id) FROM ({rows})")
    assert value == ["1lists/a.csv", "2lists/b.csv.gz", "3extra"]


def test_error_of_a_variable_over_a_directory_names_its_cause():
    write_files("csv.gz", gzip.compress(b"id\n1\n"))
    with pytest.raises(PlanningError, match=r'column "missing" .*not found'):
        evaluate_variable("SELECT max(missing) FROM read_csv('.')")


def test_empty_first_csv_file_does_not_decide_the_dialect():
    write_files("csv", "", 'id,host\n1,"a.test"\n')
    assert evaluate_variable("SELECT list(host) FROM '*.csv'") == ["a.test"]


def test_glob_includes_an_output_that_is_named_like_a_file():
    write_output("SELECT 1::BIGINT AS id", "a.parquet")
    write_output("SELECT 2::BIGINT AS id", "b.parquet")
    assert evaluate_variable("SELECT list(id ORDER BY id) FROM '*.parquet'") == [1, 2]


def test_empty_partitioned_output_keeps_the_hive_keys_of_the_others():
    Path("nights").mkdir()
    for row_count in (0, 2):
        write_output(
            f"SELECT 1 AS id, range AS part FROM range({row_count})", f"nights/{row_count}", ", PARTITION_BY (part)"
        )
    query = "SELECT list(part ORDER BY part) FROM read_parquet('nights/**/*.parquet', union_by_name = true)"
    assert evaluate_variable(query) == [0, 1]


@pytest.fixture(params=["other_type", "incomplete", "csv"])
def partition_glob(request):
    """The only file of day=3 is bad."""
    extension = "csv" if request.param == "csv" else "parquet"
    for day, value in enumerate([1, 2, 0.625], start=1):
        path = Path(f"pages/day={day}/0.{extension}")
        path.parent.mkdir(parents=True)
        if extension == "csv":
            path.write_text("n\n" + "1\n" * SAMPLED_ROW_COUNT + f"{value}\n")
        else:
            pq.write_table(pa.table({"n": [value]}), path)
    if request.param == "incomplete":
        path.write_bytes(path.read_bytes()[:100])
    return f"'pages/*/*.{extension}'"


@pytest.mark.parametrize(("condition", "expected"), [("day = 1", 1), ("day < 3", 2), ("day = 4", None)])
def test_bad_file_of_an_excluded_partition_is_accepted(partition_glob, condition, expected):
    assert evaluate_variable(f"SELECT max(n) FROM {partition_glob} WHERE {condition}") == expected


def test_bad_file_of_an_excluded_partition_is_accepted_below_a_limit(partition_glob):
    query = f"SELECT [n, day] FROM {partition_glob} WHERE day {{}} ORDER BY n, day LIMIT 1"
    assert evaluate_variable(query.format("< 3")) == [1, 1]
    with pytest.raises(PlanningError, match=r"day=3/0\.\w+ of SET VARIABLE"):
        evaluate_variable(query.format("> 1"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(n) FROM {0}",
        "SELECT max(n) FROM {0} WHERE day > 1",
        "SELECT max(n) FROM {0} WHERE day = 1 OR n > 0",
        "SELECT n FROM {0} WHERE day = 1 EXCEPT SELECT n FROM {0} WHERE day = 3",
        "SELECT max(a.n) FROM {0} a, {0} b WHERE a.day = 1 AND a.n = b.n",
        "SELECT max(n) FROM {0} JOIN 'keys.json' USING (n) WHERE day = 3",
    ],
)
def test_bad_file_of_a_selected_partition_is_refused(partition_glob, query):
    Path("keys.json").write_text('{"n": 1}')
    with pytest.raises(PlanningError, match=r"day=3/0\.\w+ of SET VARIABLE"):
        evaluate_variable(query.format(partition_glob))


@pytest.mark.parametrize(("by_name", "expected"), [("'false'", 301), ("false", 301), ("'true'", 4001), ("true", 4001)])
def test_query_table_casts_its_flag_to_boolean(by_name, expected):
    write_files("csv", "a,b\n1,20\n", "b,a\n300,4000\n")
    setup = f"SET VARIABLE total = (SELECT sum(a) FROM query_table(['0.csv', '1.csv'], {by_name}));"
    assert run_query("SELECT getvariable('total')::INTEGER", setup) == [(expected,)]
