"""A job of an earlier release means after its migration what it meant at its submission, or fails."""

import os
import shutil
import signal
import sys
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake
from msgspec.structs import replace

from partita.duckdb_adapter.script import parse_script
from partita.model.errors import MigrationError, PlanningError
from partita.model.settings import JobSettings
from partita.planner.migration import migrate_job
from partita.planner.planner import plan_job
from partita.storage.job_store import JobStore
from partita.storage.records import encode_record
from partita.storage.submission import build_job_spec, submit_job
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    with Cluster(tmp_path) as cluster:
        yield cluster


def write_file(path, query):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    duckdb.execute(f"COPY ({query}) TO '{path}'")


def submit_earlier_job(cluster, query, setup="", overwrite=False, **settings):
    text = f"{setup} COPY ({query}) TO '{cluster.directory}/output' (FORMAT parquet)"
    job = plan_job(parse_script(text), JobSettings(**settings))
    spec = build_job_spec("night", text, JobSettings(**settings), job, partita_version="0.5.0", overwrite=overwrite)
    submit_job(cluster.storage, replace(spec, result_version=1), job)
    return JobStore(cluster.storage, "night")


def run_job_command(cluster, command, exit_code=0):
    return run_command(command, "night", "--storage", cluster.storage.directory, exit_code=exit_code)


def finish_job(cluster):
    cluster.start_driver()
    cluster.start_worker()
    run_job_command(cluster, "wait")
    return sorted(duckdb.read_parquet(f"{cluster.directory}/output/*.parquet").fetchall())


def test_plan_of_the_last_release_does_not_run(cluster):
    with pytest.raises(MigrationError):
        submit_earlier_job(cluster, "FROM range(3)").read_plan()


@pytest.mark.parametrize(
    ("query", "files"),
    [
        ("FROM 'in/*.csv'", {"b.csv": "SELECT '01/02/2024' AS day", "a.csv": "SELECT '01/22/2024' AS day"}),
        ("FROM 'in/*.json'", {"a.json": "SELECT 10 AS score", "b.json": "SELECT 'n/a' AS score"}),
        ("FROM 'in/*/*.parquet'", {"batch=9/a.parquet": "SELECT 1 AS id", "batch=x/a.parquet": "SELECT 1 AS id"}),
        (
            "FROM read_parquet('in/*.parquet', union_by_name = true)",
            {"a.parquet": "SELECT 1 AS id", "b.parquet": "SELECT 1 AS id, 'en' AS language"},
        ),
    ],
)
def test_later_file_does_not_change_the_schema(cluster, query, files):
    (name, rows), (later_name, later_rows) = files.items()
    write_file(f"in/{name}", rows)
    store = submit_earlier_job(cluster, query)
    write_file(f"in/{later_name}", later_rows)
    with pytest.raises(PlanningError, match="schema or dialect"):
        migrate_job(store)


def test_first_in_place_update_fails_because_it_has_no_precondition(cluster):
    write_file("other/a.parquet", "SELECT 1 AS id")
    store = submit_earlier_job(cluster, "FROM 'o*/*.parquet'", overwrite=True)
    with pytest.raises(PlanningError, match="could replace rows of another job"):
        migrate_job(store)


def test_update_through_file_links_fails_because_it_has_no_precondition(cluster):
    write_file("output/a.parquet", "SELECT 1 AS id")
    os.symlink("output/a.parquet", "link-0.parquet")
    store = submit_earlier_job(cluster, "FROM 'link-*.parquet'", overwrite=True)
    with pytest.raises(PlanningError, match="could replace rows of another job"):
        migrate_job(store)


def test_overwrite_with_links_to_other_files_is_migrated(cluster):
    write_file("output-old/a.parquet", "SELECT 1 AS id")
    os.symlink("output-old/a.parquet", "link-0.parquet")
    submit_earlier_job(cluster, "FROM 'link-*.parquet'", overwrite=True)
    assert finish_job(cluster) == [(1,)]


def test_overwrite_that_cannot_match_its_output_is_migrated(cluster):
    write_file("other/a.parquet", "SELECT 1 AS id")
    submit_earlier_job(cluster, "FROM 'other/*.parquet'", overwrite=True)
    assert finish_job(cluster) == [(1,)]


def submit_sampled_job(cluster):
    for index in range(4):
        write_file(f"in/{index}.parquet", f"SELECT {index} AS id")
    return submit_earlier_job(cluster, "FROM 'in/*.parquet'", sampled_file_share=0.5)


def change_after_submission(path, store):
    submitted_ns = store.read_spec().submitted_at * 1e9
    wait_until(lambda: os.chmod(path, 0o644) or os.stat(path).st_ctime_ns > submitted_ns, "a later change time")


def test_sample_ignores_a_later_file(cluster):
    store = submit_sampled_job(cluster)
    write_file("in/7.parquet", "SELECT 7 AS id")
    change_after_submission("in/7.parquet", store)
    assert finish_job(cluster) == [(1,), (3,)]


def test_sample_is_not_sampled_again(cluster):
    store = submit_sampled_job(cluster)
    for index in (0, 2):
        change_after_submission(f"in/{index}.parquet", store)
    with pytest.raises(PlanningError, match="its sample would have other files"):
        migrate_job(store)


def test_file_that_the_earlier_listing_omitted_fails_the_job(cluster):
    write_file("in/a.parquet", "SELECT 1 AS id")
    write_file("in/b.parquet", "SELECT 2 AS id")
    store = submit_earlier_job(cluster, "FROM 'in/*.parquet'")
    listings = [[{"path": store.read_submitted_inputs()[0][1][0].path}]]
    Path(cluster.storage.directory, store.record_directory, "listings").write_bytes(encode_record(listings))
    with pytest.raises(PlanningError, match=r"b\.parquet .* was not in the job's listing"):
        migrate_job(store)


def test_older_file_that_replaced_one_of_a_large_listing_fails_the_job(cluster):
    write_file("older.parquet", "SELECT 2 AS id")
    write_file("in/a.parquet", "SELECT 1 AS id")
    store = submit_earlier_job(cluster, "FROM 'in/*.parquet'")
    summary, directory = store.read_plan_summary(), Path(cluster.storage.directory, store.record_directory)
    listed_ns = os.stat("in/a.parquet").st_ctime_ns
    sources = [replace(summary.sources[0], listed_ns=listed_ns)]
    listings = [[{"path": os.path.abspath("in/a.parquet"), "directory_inode": os.stat("in").st_ino}]]
    (directory / "plan").write_bytes(encode_record(replace(summary, sources=sources)))
    (directory / "listings").write_bytes(encode_record(listings))
    os.rename("older.parquet", "in/a.parquet")
    wait_until(lambda: os.chmod("in/a.parquet", 0o644) or os.stat("in/a.parquet").st_ctime_ns > listed_ns, "a tick")
    with pytest.raises(PlanningError, match=r"a\.parquet has changed"):
        migrate_job(store)


def test_variable_is_computed_under_the_settings_before_it(cluster):
    setup = "SET VARIABLE half = 7 / 2; SET integer_division = true;"
    submit_earlier_job(cluster, "SELECT getvariable('half') AS half, range / 2 AS other FROM range(7, 8)", setup)
    assert finish_job(cluster) == [(3.5, 3)]


def test_variable_under_an_unknown_time_zone_fails_the_job(cluster):
    setup = "SET VARIABLE cutoff = TIMESTAMPTZ '2024-01-05'; SET TimeZone = 'Asia/Tokyo';"
    with pytest.raises(PlanningError, match="submitter's TimeZone"):
        migrate_job(submit_earlier_job(cluster, "SELECT getvariable('cutoff') AS cutoff", setup))


def test_query_that_may_confuse_equal_datasets_fails_the_job(cluster):
    name = "dataset_0123456789abcdef"
    query = f"FROM {name} WHERE NOT EXISTS (FROM {name} WHERE {name}.id > {name}.id)"
    with pytest.raises(PlanningError, match="equal datasets"):
        migrate_job(submit_earlier_job(cluster, query, f"CREATE VIEW {name} AS SELECT range AS id FROM range(3);"))


def test_home_directory_is_the_submitters(cluster, monkeypatch):
    write_file("pages.parquet", "SELECT 1 AS id")
    submit_earlier_job(cluster, "FROM '~/pages.parquet'")
    monkeypatch.setenv("HOME", str(cluster.directory / "driver"))
    assert finish_job(cluster) == [(1,)]


def test_table_below_a_directory_of_its_name(cluster, monkeypatch):
    os.makedirs("crawl/2027")
    monkeypatch.chdir("crawl/2027")
    Path("job.sql").write_text("COPY (SELECT 1 AS id) TO 'crawl' (FORMAT parquet)")
    run_command("run", "job.sql", "--output-format", "delta")
    submit_earlier_job(cluster, "FROM delta_scan('crawl')")
    assert finish_job(cluster) == [(1,)]


def test_migration_imports_nothing_from_the_working_directory(cluster):
    Path("tokenize.py").write_text(f"open({str(cluster.directory / 'executed')!r}, 'w')")
    cluster.python_command = [sys.executable, "-P"]
    submit_earlier_job(cluster, "FROM range(1)")
    cluster.start_driver()
    wait_until(
        lambda: (
            (status := cluster.get_job_status(JobStore(cluster.storage, "night"))) and (status.stages or status.error)
        ),
        "the load",
    )
    assert not Path("executed").exists()


def test_signal_to_the_migration_does_not_fail_the_job(cluster):
    submit_earlier_job(cluster, "FROM range(1)")
    Path("site").mkdir()
    Path("site/sitecustomize.py").write_text(
        "import os, sys\n"
        "if 'partita.planner.migration' in sys.orig_argv and not os.path.exists('signalled'):\n"
        "    os.mkdir('signalled')\n"
        f"    os.kill(os.getpid(), {int(signal.SIGTERM)})\n"
    )
    cluster.python_command = ["env", f"PYTHONPATH={cluster.directory}/site", sys.executable]
    assert finish_job(cluster) == [(0,)]
    assert Path("signalled").exists()


def test_migrated_job_resumes_with_a_restored_file(cluster):
    write_file("in/a.parquet", "SELECT 1 AS id")
    write_file("in/b.parquet", "SELECT 2 AS id")
    migrate_job(submit_earlier_job(cluster, "FROM 'in/*.parquet'"))
    os.rename("in/b.parquet", "backup")
    cluster.start_driver()
    cluster.start_worker()
    run_job_command(cluster, "wait", exit_code=1)
    shutil.copyfile("backup", "in/b.parquet")
    run_job_command(cluster, "resume")
    assert sorted(duckdb.read_parquet("output/*.parquet").fetchall()) == [(1,), (2,)]


@pytest.mark.parametrize("table_options", ["", ", version = 0"])
def test_resumed_job_with_a_replaced_file_needs_the_latest_table_version(cluster, table_options):
    write_deltalake("archive", pa.table({"id": [1]}))
    write_file("in/a.parquet", "FROM range(2, 4) t(id)")
    submit_earlier_job(cluster, f"FROM delta_scan('archive'{table_options}) UNION ALL FROM 'in/*.parquet'")
    write_deltalake("archive", pa.table({"id": [3]}), mode="append")
    write_file("in/a.parquet", "FROM range(2, 3) t(id)")
    cluster.start_driver()
    run_job_command(cluster, "wait", exit_code=1)
    cluster.start_worker()
    result = run_job_command(cluster, "resume", exit_code=0 if table_options else 1)
    if table_options:
        assert sorted(duckdb.read_parquet("output/*.parquet").fetchall()) == [(1,), (2,)]
    else:
        assert "archive at version 0 has another latest version" in result.stderr


@pytest.mark.parametrize("path", ["../table", "./../table/", "../link", "~/../table", "file://../table"])
def test_table_outside_the_working_directory(cluster, monkeypatch, path):
    write_deltalake("table", pa.table({"id": [1]}))
    os.symlink("table", "link")
    os.mkdir("scripts")
    monkeypatch.chdir("scripts")
    monkeypatch.setenv("HOME", os.getcwd())
    submit_earlier_job(cluster, f"FROM delta_scan('{path}')")
    write_deltalake(cluster.directory / "table", pa.table({"id": [2]}), mode="append")
    assert finish_job(cluster) == [(1,)]


@pytest.mark.parametrize(
    "paths", [["ROOT/1.csv", "1.csv"], ["~/1.csv", "1.csv"], ["ROOT/1.csv", "ROOT/2.csv", "~/3.csv", "./1.csv"]]
)
def test_list_of_absolute_and_relative_paths(cluster, monkeypatch, paths):
    for index in range(1, len(paths)):
        write_file(f"{index}.csv", f"SELECT {index} AS id")
    write_file("scripts/1.csv", "SELECT 0 AS id")
    monkeypatch.chdir("scripts")
    submit_earlier_job(cluster, f"FROM read_csv({paths})".replace("ROOT", str(cluster.directory)))
    assert finish_job(cluster) == [(index,) for index in range(len(paths))]
