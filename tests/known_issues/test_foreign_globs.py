"""Globs of other programs that no guard file can stop."""

from contextlib import suppress

import duckdb
import polars

from partita.storage.committer import publish_output
from partita.storage.mount import initialize_storage
from tests.storage.test_replacement_readers import interrupt_overwrite
from tests.support.jobs import commit_intent, commit_job, create_job, stage_files, write_output_file
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.users import OTHER_USER_ID, create_public_directory, requires_root, switch_user


@mark_known_issue("without an atomic exchange the path is absent between two renames, and no sibling matches")
def test_glob_with_the_name_of_an_output_does_not_omit_it_during_an_overwrite(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    for day in (1, 2):
        commit_job(create_job(storage, f"day{day}", tmp_path / f"lake/{day}/clean"), [day])
    interrupt_overwrite(storage, tmp_path / "lake/1/clean", "../")
    with expect_known_issue(), suppress(duckdb.Error):
        assert len(duckdb.sql(f"FROM '{tmp_path}/lake/*/clean/*.parquet'").fetchall()) == 2


@mark_known_issue("staged files have their final names, and no guard has a name that every pattern matches")
def test_recursive_glob_over_the_storage_directory_reads_no_staged_file(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    commit_job(create_job(storage, "old", tmp_path / "old"), [1])
    commit_intent(create_job(storage, "new", tmp_path / "new"), [2])
    with expect_known_issue(), suppress(polars.exceptions.PolarsError):
        assert polars.read_parquet(f"{tmp_path}/**/*_train.parquet").rows() == [(1,)]


@requires_root
@mark_known_issue("DuckDB's glob skips a directory that it cannot list")
def test_glob_does_not_return_part_of_a_partitioned_output():
    with create_public_directory() as directory, duckdb.connect() as connection:
        store = create_job(initialize_storage(directory / "storage"), "job", directory / "output")
        files = [write_output_file(store, f"{key}.part", [key], partition_directory=f"key={key}") for key in (1, 2)]
        history = store.commit_decision(store.read_history(), stage_files(store, files))
        assert publish_output(store, store.read_spec(), history).state == "committed"
        query = f"FROM '{directory}/output/*/*.parquet'"
        assert len(connection.execute(query).fetchall()) == 2
        (directory / "output/key=2").chmod(0)
        with switch_user(OTHER_USER_ID), expect_known_issue(), suppress(duckdb.Error):
            assert len(connection.execute(query).fetchall()) == 2
