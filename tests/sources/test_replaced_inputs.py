"""No way to name an input omits an output that is absent between the two renames of its overwrite."""

import os
import random
from pathlib import Path

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.settings import JobSettings
from partita.sources import errors, manifests, output_names
from partita.sources.errors import ReplacedInputError
from partita.sources.listing import match_glob
from partita.storage import layout
from tests.sources.test_omitted_files import cluster, read_rows, write_output

__all__ = ["cluster"]


@pytest.fixture(autouse=True)
def write_lake(cluster, monkeypatch):
    monkeypatch.setattr(errors, "_RETRY_DELAYS_SECONDS", ())
    for name in "ab":
        write_output(cluster, "SELECT range AS id, range % 2 AS k FROM range(4)", f"lake/{name}/flat")
        write_output(
            cluster, "SELECT range AS id, range % 2 AS k FROM range(4)", f"lake/{name}/hive", ", PARTITION_BY k"
        )


def start_replacement(path):
    """Leaves the state after the first rename."""
    path = Path(path)
    marker_name = f"{layout.REPLACEMENT_MARKER_PREFIX}{'0' * 16}{layout.format_marker_suffix(path.name)}"
    (path.parent / marker_name / path.name).mkdir(parents=True)
    path.rename(f"backup-{path.name}")


def read_variable(cluster, value, query="SELECT getvariable('v')"):
    script = f"SET VARIABLE v = ({value}); COPY ({query}) TO '{os.path.abspath('result')}' (FORMAT parquet)"
    cluster.run_request(JobRequest(script, JobSettings()))
    return duckdb.sql("FROM 'result/*.parquet'").fetchall()[0][0]


@pytest.mark.parametrize(
    "table",
    [
        "'lake/*/flat/part-0000[0-3]-*[0-9a-f]_train.parquet'",
        "read_parquet('lake/*/flat/part-00001-*', allow_empty = true)",
        "'lake/*/hive/k=1/*.parquet'",
        "read_json('lake/*/flat/_manifest.json')",
        "read_parquet(['lake/a/flat', 'lake/b/flat'], allow_empty = true)",
        "read_parquet(['lake/a/hive/k=1', 'lake/b/hive/k=1'], allow_empty = true)",
        "'links/*/*.parquet'",
        "glob('lake/*/flat/*.parquet')",
        "glob('lake/*/flat')",
        "glob('lake/*/hive/*/')",
        "glob('links/*/*')",
        "read_text('lake/b/flat/_manifest.json')",
        'read_blob("lake/*/flat/*")',
        "parquet_file_metadata('lake/*/flat/*.parquet')",
    ],
)
def test_replaced_output_is_refused(cluster, table):
    os.mkdir("links")
    for name in "ab":
        os.symlink(f"../lake/{name}/flat", f"links/{name}.v2")
    start_replacement("lake/b/flat")
    start_replacement("lake/b/hive")
    with pytest.raises(ReplacedInputError, match=r"lake/b/(flat|hive) is absent"):
        read_variable(cluster, f"SELECT count(*) FROM {table}")


def test_pattern_that_cannot_match_the_replaced_output_is_read(cluster):
    duckdb.execute("COPY (SELECT 7 AS id) TO 'lake/b/raw.parquet'")
    start_replacement("lake/b/flat")
    assert read_rows(cluster, "FROM 'lake/**/raw*.parquet'") == [(7,)]


@pytest.mark.parametrize(("new_key", "expected_rows"), [(1, [(1,), (3,), (9,)]), (0, [(1,), (3,)])])
def test_overwrite_between_the_listing_and_the_manifest_repeats_the_listing(
    cluster, monkeypatch, new_key, expected_rows
):
    def read_manifest(directory):
        if os.path.exists("new"):
            os.rename("lake/b/hive", "backup")
            os.rename("new", "lake/b/hive")
        return real_read_manifest(directory)

    write_output(cluster, f"SELECT 9 AS id, {new_key} AS k", "new", ", PARTITION_BY k")
    real_read_manifest = manifests._read_manifest
    monkeypatch.setattr(manifests, "_read_manifest", read_manifest)
    monkeypatch.setattr(errors, "_RETRY_DELAYS_SECONDS", (0,))
    assert sorted(read_rows(cluster, "SELECT id FROM 'lake/*/hive/k=1/*.parquet'")) == expected_rows


def test_replaced_output_is_not_skipped_as_missing(cluster):
    script = f"COPY (FROM 'lake/b/[fo]*/*.parquet') TO '{os.path.abspath('result')}' (FORMAT parquet)"
    write_output(cluster, "SELECT 9 AS id, 0 AS k", "lake/b/other")
    job = cluster.submit_request(JobRequest(script, JobSettings(), max_bad_files=5))
    start_replacement("lake/b/flat")
    with pytest.raises(PermanentTaskError, match="lake/b/flat"):
        cluster.run_job(job)


@pytest.mark.parametrize("function_name", ["glob", "read_blob", "parquet_file_metadata"])
def test_missing_file_of_an_output_is_refused(cluster, function_name):
    next(Path("lake/b/hive").rglob("*.parquet")).unlink()
    with pytest.raises(PlanningError, match=r"is missing, but lake/b/hive/_manifest\.json lists it"):
        read_variable(cluster, f"SELECT count(*) FROM {function_name}('lake/*/hive/*/*.parquet')")


@pytest.mark.parametrize(
    ("path", "message"),
    [("lake/_temporary/flat/x.parquet", "marks unfinished"), ("lake/a/flat/x.parquet", "does not list it")],
)
def test_reader_checks_the_files_that_it_receives_from_glob(cluster, path, message):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    duckdb.execute(f"COPY (SELECT 9 AS id, 0 AS k) TO '{path}'")
    value = "SELECT list(file) FROM glob('lake/*/flat/*.parquet')"
    query = "SELECT count(*) FROM read_parquet(getvariable('v'))"
    with pytest.raises(PlanningError, match=message):
        read_variable(cluster, value, query=query)
    assert read_variable(cluster, f"{value} WHERE file NOT LIKE '%/x.parquet'", query=query) == 8


def test_reader_checks_the_directories_that_it_receives_from_glob(cluster):
    os.makedirs("lake/_temporary/flat")
    duckdb.execute("COPY (SELECT 9 AS id, 0 AS k) TO 'lake/_temporary/flat/x.parquet'")
    query = "SELECT count(*) FROM read_parquet(getvariable('v'))"
    with pytest.raises(PlanningError, match="marks unfinished"):
        read_variable(cluster, "SELECT list(file) FROM glob('lake/*/flat')", query=query)
    assert read_variable(cluster, "SELECT list(file) FROM glob('lake/[ab]/flat')", query=query) == 8


def test_glob_does_not_omit_an_output_that_is_named_like_a_file(cluster):
    write_output(cluster, "SELECT 5 AS id", "clean/day.parquet")
    with pytest.raises(PlanningError, match="is an output directory"):
        read_variable(cluster, "SELECT list(file) FROM glob('clean/day.parquet')")
    query = "FROM read_parquet(getvariable('v'))"
    assert read_variable(cluster, "SELECT list(file) FROM glob('clean/*.parquet')", query=query) == 5


def test_templates_match_every_glob_of_a_real_file():
    generator = random.Random(0)
    names = [path.name for path in Path("lake").rglob("*.parquet")]
    names.append(f"part-{7:010}-e1a2b3c4d5_12_sub3_{1:06}_{'c' * 16}_train.parquet")
    for name in generator.choices(names, k=300):
        glob = "".join(generator.choices([c, "?", "*", f"[{c}z]", "[!z]"], [9, 1, 1, 1, 1])[0] for c in name)
        assert match_glob(glob, name)
        assert any(output_names.may_match_path([glob], path) for path in output_names.iterate_data_files(".parquet"))
