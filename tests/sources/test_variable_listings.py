"""A glob of SET VARIABLE has DuckDB's result, and its files are checked like the input of a query."""

import errno
import os
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from partita.binding import source_tables
from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError, PlanningError, StorageUnavailableError
from partita.model.settings import JobSettings
from partita.sources.resolved_inputs import ResolvedInputs
from tests.support.in_process_cluster import InProcessCluster
from tests.support.text_input import run_query


@pytest.fixture(autouse=True)
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index, name in enumerate(["a", "it's \U0001f600[1]"]):
        Path(f"in/day={index}").mkdir(parents=True)
        write_ids(f"in/day={index}/{name}.parquet", index, 10 + index)
        Path(f"in/day={index}/{name}.json").write_text(f'{{"id": {index}}}')
        Path(f"in/day={index}/.hidden").write_text("text")
    return InProcessCluster(tmp_path / "storage")


def write_ids(path, *ids):
    pq.write_table(pa.table({"id": ids}), path)


def evaluate_variable(query):
    return run_query("SELECT getvariable('v') AS v", f"SET VARIABLE v = ({query});")[0][0]


def inject_listing_error(monkeypatch, directory, code):
    def open_directory(path, open_real_directory=os.scandir):
        if directory in str(path):
            raise OSError(code, os.strerror(code), path)
        return open_real_directory(path)

    monkeypatch.setattr(os, "scandir", open_directory)


def submit_query(cluster, value, query, job_id=None):
    script = f"SET VARIABLE v = ({value}); COPY ({query}) TO '{os.path.abspath('clean')}' (FORMAT parquet)"
    return cluster.submit_request(JobRequest(script, JobSettings(), job_id=job_id, overwrite=True))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT list(file) FROM glob('in/**')",
        "SELECT list(\"glob\".file) FROM glob(['in/day=1/*.parquet', 'absent/*', 'in/' || 'day=0/*'])",
        "SELECT list(g.path) FROM glob('./in/*/*.parquet') g(path)",
        "SELECT list(file || ordinality) FROM glob('in/*/*') WITH ORDINALITY",
        "SELECT count(*) FROM glob('absent/*.parquet')",
        "SELECT count(*) FROM glob('in')",
        "SELECT list(file) FROM glob('in/*/')",
        "SELECT list(file) FROM glob('in/**/')",
        "SELECT count(*) FROM glob([])",
        "SELECT count(*) FROM glob(['', 'absent/../in', 'in/day=0/a.json/x'])",
        "SELECT count(*) FROM read_text([]::VARCHAR[])",
        "SELECT max(id) FROM query('FROM ''in/*/*.parquet'';')",
        "SELECT max(t.id) FROM query_table(['in/day=0/*.parquet', 'in/day=1/*.parquet'], true) t",
        "WITH t AS (SELECT 1) FROM query_table('t')",
        "WITH t AS (SELECT 1) FROM query_table(t)",
        "SELECT count(*) FROM glob('in/day=0/a.parquet')",
        "SELECT count(*) FROM read_text('absent.txt')",
        "SELECT list_sort(list(filename || content || size || last_modified)) FROM read_text('in/*/*.json')",
        "SELECT sum(read_blob.size)::INT FROM read_blob('in/*/*')",
        "SELECT list_sort(list(json || filename || day)) FROM read_json_objects('in/*/*.json', filename = true)",
        "SELECT list_sort(list(file_name || stats_max)) FROM parquet_metadata('in/*/*.parquet')",
        "SELECT list_sort(list(file_name)) FROM parquet_file_metadata('in')",
        "SELECT list_sort(list(file_name)) FROM parquet_file_metadata(['./in/', 'in/day=0/a.parquet'])",
        "SELECT list(filename || day) FROM read_json_objects('in/day=1/*.json')",
        "SELECT count(*) FROM read_json_objects('absent/*.json', allow_empty = true)",
        'SELECT list(file) FROM glob(["in/day=0/a.json", "in/" || \'day=1/*.json\'])',
        "SELECT list(file) FROM glob(['absent', 'in/day=0/a.json', 'in/*/'])",
        "SELECT list_sort(list(name)) FROM parquet_schema('in/*/*.parquet')",
        "SELECT count(*) FROM parquet_kv_metadata('in/*/*.parquet')",
        "SELECT count(*) FROM parquet_full_metadata('in/*/*.parquet')",
        "SELECT count(*) FROM parquet_page_index('in/*/*.parquet')",
        "SELECT list_sort(list(t::TEXT)) FROM parquet_bloom_probe('in/*/*.parquet', 'id', 5 + 5) t",
        "SELECT sum(day::INT)::INT FROM read_json_objects('in/*/*.json', hive_partitioning := true, format = auto)",
        "SELECT Delimiter FROM sniff_csv('in/day=0/.hid*', header = false)",
        "SELECT count(*) FROM glob('in/*')",
        "SELECT list(file) FROM glob('i?/day=0')",
        "SELECT count(*) FROM read_text('absent/*')",
        "SELECT list(filename) FROM read_blob('i?/day=0')",
        "SELECT count(*) FROM read_text(['i?/day=0', 'in/*/a.json'])",
        "SELECT COLUMNS(*) + (SELECT count(*) FROM glob('in/*/*.parquet')) FROM (SELECT 5 AS a)",
        "SELECT max(a) FROM (SELECT COLUMNS('a') || (FROM glob('in/*/a*.json')) FROM glob('in/*/*.json') t(a))",
    ],
)
def test_variable_equals_duckdbs(query):
    assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]


@pytest.mark.parametrize("function_name", ["glob", "read_blob", "parquet_file_metadata"])
def test_dangling_link_is_refused(function_name):
    os.symlink("unmounted", "in/day=2")
    with pytest.raises(PlanningError, match="in/day=2 is a symbolic link"):
        evaluate_variable(f"SELECT count(*) FROM {function_name}('in/*/*.parquet')")


@pytest.mark.parametrize("function_name", ["glob", "read_blob"])
@pytest.mark.parametrize("entry", ["lost+found", "work file", "Delta table"])
def test_matches_that_the_script_may_filter_are_accepted(monkeypatch, function_name, entry):
    if entry == "lost+found":
        os.mkdir("in/lost+found")
        inject_listing_error(monkeypatch, "in/lost+found", errno.EACCES)
    elif entry == "work file":
        os.mkdir("in/_temporary")
        write_ids("in/_temporary/a.parquet", 2)
    else:
        write_deltalake("in/table", pa.table({"id": [2]}))
        write_deltalake("in/table", pa.table({"id": [3]}), mode="overwrite")
    query = f"SELECT count(*) FROM {function_name}('in/*/*.parquet')"
    assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]


@pytest.mark.parametrize("view_name", ["limits", "json"])
def test_query_table_accepts_a_qualified_view_name(view_name):
    setup = f"CREATE VIEW {view_name} AS SELECT 7; SET VARIABLE v = (FROM query_table('main.{view_name}'));"
    assert run_query("SELECT getvariable('v') AS v", setup) == [(7,)]


@pytest.mark.parametrize(("code", "error_type"), [(errno.EIO, StorageUnavailableError), (errno.EACCES, PlanningError)])
@pytest.mark.parametrize("function_name", ["glob", "read_blob", "parquet_metadata"])
def test_directory_that_cannot_be_listed_is_not_skipped(monkeypatch, function_name, code, error_type):
    with monkeypatch.context() as patch, pytest.raises(error_type):
        inject_listing_error(patch, "day=1", code)
        evaluate_variable(f"SELECT count(*) FROM {function_name}('in/*/*.parquet')")


@pytest.mark.parametrize(
    "call",
    ["glob('clean/*')", "parquet_metadata('clean/*.parquet')", "parquet_bloom_probe('clean/*.parquet', 'id', 1)"],
)
def test_variable_from_the_output_does_not_overwrite_a_later_output(cluster, call):
    cluster.run_job(submit_query(cluster, "0", "SELECT 1 AS id"))
    job = submit_query(cluster, f"SELECT count(*) FROM {call}", "SELECT getvariable('v') AS id", "update")
    cluster.run_job(submit_query(cluster, "0", "SELECT 7 AS id"))
    with pytest.raises(PermanentTaskError, match="clean"):
        cluster.run_job(job)
    assert duckdb.sql("FROM 'clean/*.parquet'").fetchall() == [(7,)]


def split_file():
    write_ids("in/day=0/b.parquet", 10)
    write_ids("in/day=0/a.parquet", 0)


def call_after(monkeypatch, method_name, change_input):
    """Only after the first call of the method."""

    def call_and_change(*arguments):
        method(*arguments)
        monkeypatch.setattr(source_tables.SourceTables, method_name, method)
        change_input()

    method = getattr(source_tables.SourceTables, method_name)
    monkeypatch.setattr(source_tables.SourceTables, method_name, call_and_change)


def test_split_between_glob_and_the_reader_loses_no_rows(cluster, monkeypatch):
    call_after(monkeypatch, "set_variable", split_file)
    value = "SELECT list(file) FROM glob('in/day=0/*.parquet')"
    cluster.run_job(submit_query(cluster, value, "SELECT id FROM read_parquet(getvariable('v'))"))
    assert duckdb.sql("FROM 'clean/*.parquet' ORDER BY id").fetchall() == [(0,), (10,)]


@pytest.mark.parametrize(
    "table", ["'in/*/*.parquet'", "query_table('in/*/*.parquet')", "query($$FROM 'in/*/*.parquet'$$)"]
)
def test_split_between_the_listing_and_the_evaluation_is_refused(monkeypatch, table):
    call_after(monkeypatch, "_check_variable_inputs", split_file)
    with pytest.raises(StorageUnavailableError, match=r"a\.parquet changed"):
        evaluate_variable(f"SELECT list(id) FROM {table}")


def test_file_of_an_excluded_partition_may_change(monkeypatch):
    call_after(monkeypatch, "_check_variable_inputs", split_file)
    assert evaluate_variable("SELECT list(id) FROM 'in/*/*.parquet' WHERE day = 1") == [1, 11]


@pytest.mark.parametrize(
    "call", ["glob({})", "read_blob({})", "parquet_metadata({})", "parquet_bloom_probe({}, 'id', 1)"]
)
def test_variable_matches_only_files_that_the_query_reads(cluster, monkeypatch, call):
    def synchronize_between_writes(inputs):
        monkeypatch.setattr(ResolvedInputs, "synchronize", synchronize)
        write_ids("b.parquet", 2)
        has_changed = synchronize(inputs)
        write_ids("c.parquet", 3)
        return has_changed

    synchronize, pattern = ResolvedInputs.synchronize, "'*.parquet'"
    write_ids("a.parquet", 1)
    monkeypatch.setattr(ResolvedInputs, "synchronize", synchronize_between_writes)
    query = f"SELECT getvariable('v') - count(*) AS unread_count FROM {pattern}"
    cluster.run_job(submit_query(cluster, f"SELECT count(*) FROM {call.format(pattern)}", query))
    assert duckdb.sql("FROM 'clean/*.parquet'").fetchall() == [(0,)]


@pytest.mark.parametrize(
    "value",
    [
        "SELECT count(*) FROM glob('new/*/rows.parquet')",
        "SELECT count(*) FROM glob('new/*/')",
        "SELECT count(*) FROM read_blob('new/*/')",
        "SELECT count(*) FROM glob('new/*/*')",
        "SELECT count(*) FROM parquet_file_metadata('new/*/*')",
        "SELECT count(*) FROM parquet_file_metadata('new')",
        "SELECT count(*) FROM glob(['new/a/rows.parquet', 'new/b/rows.parquet', 'new/c/rows.parquet'])",
        "SELECT a FROM (SELECT COLUMNS(*) + (SELECT count(*) FROM glob('new/*/r*')) FROM (SELECT 0 AS a))",
    ],
)
def test_pattern_of_a_path_function_matches_only_files_that_the_query_reads(cluster, monkeypatch, value):
    def add_file(directory):
        os.makedirs(f"new/{directory}")
        write_ids(f"new/{directory}/rows.parquet", 1)

    def synchronize_between_writes(inputs):
        monkeypatch.setattr(ResolvedInputs, "synchronize", synchronize)
        add_file("b")
        has_changed = synchronize(inputs)
        add_file("c")
        return has_changed

    synchronize = ResolvedInputs.synchronize
    add_file("a")
    monkeypatch.setattr(ResolvedInputs, "synchronize", synchronize_between_writes)
    cluster.run_job(submit_query(cluster, value, "SELECT getvariable('v'), count(*) FROM 'new/*/rows.parquet'"))
    assert duckdb.sql("FROM 'clean/*.parquet'").fetchall() == [(2, 2)]


def test_directory_with_glob_characters_is_not_expanded(cluster):
    for directory in ("b[1]", "b1"):
        os.mkdir(directory)
        write_ids(f"{directory}/rows.parquet", 1)
    with pytest.raises(PlanningError, match="no files match"):
        submit_query(cluster, "SELECT list(file_name) FROM parquet_file_metadata('b[1]')", "SELECT getvariable('v')")


def test_change_of_a_sniffed_file_is_refused(monkeypatch):
    Path("a.csv").write_text("a,b\n1,2\n")
    call_after(monkeypatch, "_check_variable_inputs", lambda: Path("a.csv").write_text("a;b\n10;20\n"))
    with pytest.raises(StorageUnavailableError, match=r"a\.csv changed"):
        evaluate_variable("SELECT Delimiter FROM sniff_csv('a.csv')")


@pytest.mark.parametrize("arguments", ['"in/day=0/a.parquet"', "['t', 'in/day=0/a.parquet'], true"])
@pytest.mark.parametrize("is_split", [False, True])
def test_query_table_checks_a_file_in_an_identifier_or_beside_a_table(monkeypatch, arguments, is_split):
    query = f"WITH t AS (SELECT 5 AS id) SELECT list(id ORDER BY id) FROM query_table({arguments})"
    if is_split:
        call_after(monkeypatch, "_check_variable_inputs", split_file)
        with pytest.raises(StorageUnavailableError, match=r"a\.parquet changed"):
            evaluate_variable(query)
    else:
        assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]


@pytest.mark.parametrize("pattern", ["clean/*/", "clean/**/", "clea[n]/*/"])
def test_glob_of_directories_misses_no_file_of_an_output(cluster, pattern):
    cluster.run_job(submit_query(cluster, "0", "SELECT 1 AS id"))
    query = f"SELECT count(*) FROM glob('{pattern}')"
    assert evaluate_variable(query) == duckdb.sql(query).fetchall()[0][0]


def read_beside_work_file(cluster, table):
    write_ids("in/_ids.parquet", 5)
    script = f"""
        SET VARIABLE directory = 'in'; SET VARIABLE matches = (SELECT list(file) FROM glob('in/*.parquet'));
        SET VARIABLE first = getvariable('matches')[1]; CREATE MACRO get_first() AS getvariable('first');
        COPY (SELECT id, len(getvariable('matches')) FROM {table}) TO '{os.path.abspath("out")}' (FORMAT parquet)"""
    cluster.run_request(JobRequest(script, JobSettings()))
    return duckdb.sql("FROM 'out/*.parquet'").fetchall()


@pytest.mark.parametrize(
    "table",
    [
        "'in/_ids.parquet'",
        "read_parquet(['in/_ids.parquet'])",
        "read_parquet(getvariable('directory') || '/_ids.parquet')",
        "query_table('in/_ids.parquet')",
    ],
)
def test_explicit_path_is_read_although_a_glob_matches_it(cluster, table):
    assert read_beside_work_file(cluster, table) == [(5, 1)]


@pytest.mark.parametrize(
    "table",
    [
        "read_parquet(getvariable('matches'))",
        "read_parquet(get_first())",
        "read_parquet(getvariable('fir' || 'st'))",
        "query_table(getvariable('first'))",
        "query('FROM read_parquet(''' || get_first() || ''')')",
    ],
)
def test_work_file_that_comes_from_a_glob_is_refused(cluster, table):
    with pytest.raises(PlanningError, match="marks unfinished"):
        read_beside_work_file(cluster, table)
