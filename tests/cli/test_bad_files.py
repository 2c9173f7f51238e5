"""A job skips bad input files as a whole if it may, and otherwise resumes once they are restored."""

import json
import os

import duckdb
import pytest

import partita
from tests.support.command import run_command, write_pages
from tests.support.damage import corrupt_column
from tests.support.delta import assert_table_equals

FILE_COUNT = 24
PLAN_OPTIONS = ("--task-size", "1", "--late-materialization", "on")
SCRIPT = """
COPY (FROM '{data}/pages/*.parquet' QUALIFY row_number() OVER (PARTITION BY url ORDER BY hash(id)) = RANK)
TO '{output}' (FORMAT parquet)
"""


@pytest.fixture
def paths(workspace):
    """Every file has rows that win their key, and rows that would win it without one other file."""
    paths = [workspace.directory / "pages" / f"{index}.parquet" for index in range(FILE_COUNT)]
    for index, path in enumerate(paths):
        write_pages(path, index * 1000)
    workspace.script.write_text(SCRIPT.replace("RANK", "1"))
    return paths


def run_for_report(*arguments, exit_code=0):
    return json.loads(run_command(*arguments, "--json", exit_code=exit_code).stdout)


def assert_output_lacks_files(workspace, bad_paths):
    manifest = json.loads((workspace.output / "_manifest.json").read_text())
    assert set(manifest["skipped_files"]) == set(map(str, bad_paths))
    for path in bad_paths:
        path.unlink(missing_ok=True)
    workspace.assert_output_is_exact()


@pytest.mark.parametrize("rank", ["1", "2"], ids=["rows are added", "rows are replaced"])
def test_output_is_the_result_without_the_bad_files(workspace, paths, rank):
    workspace.script.write_text(SCRIPT.replace("RANK", rank))
    paths[0].write_bytes(b"")
    corrupt_column(paths[5], "url")
    corrupt_column(paths[9], "text")
    result = run_command(*workspace.get_arguments("--slots", 2, "--max-bad-files", 3, "--json", *PLAN_OPTIONS))
    assert f'{paths[9]}: column "text"' in result.stderr
    assert len(json.loads(result.stdout)["skipped_files"]) == 3
    assert_output_lacks_files(workspace, [paths[0], paths[5], paths[9]])


def test_all_bad_footers_are_listed(workspace, paths):
    for path in paths[::5]:
        path.write_bytes(b"<html>")
    message = run_command(*workspace.get_arguments("--slots", 1, "--max-bad-files", 1), exit_code=1).stderr
    assert all(f"{path} is unusable" in message for path in paths[::5]) and "--max-bad-files 5" in message


def test_last_file_of_a_source_is_not_skipped(workspace):
    workspace.script.write_text("COPY (FROM '{data}/pages/0.parquet') TO '{output}' (FORMAT parquet)")
    corrupt_column(workspace.directory / "pages/0.parquet", "url")
    run_command(*workspace.get_arguments("--slots", 1, "--max-bad-files", 1), exit_code=1)


def test_repeated_local_run_accepts_a_higher_limit(workspace, paths):
    corrupt_column(paths[9], "text")
    arguments = workspace.get_arguments("--slots", 2, *PLAN_OPTIONS)
    run_command(*arguments, exit_code=1)
    assert run_for_report(*arguments, "--max-bad-files", 1)["recovered_task_count"] > FILE_COUNT
    assert_output_lacks_files(workspace, [paths[9]])


@pytest.mark.parametrize("repair", ["restore", "replace", "remove", "split"])
def test_resume_after_a_repair(cluster, workspace, paths, repair):
    cluster.start_worker()
    storage_option, content = ("--storage", cluster.storage.directory), paths[9].read_bytes()
    corrupt_column(paths[9], "text")
    arguments = workspace.get_arguments("--job-id", "night", *PLAN_OPTIONS, *storage_option)
    assert str(paths[9]) in run_for_report(*arguments, exit_code=1)["error"]["message"]
    if repair == "restore":
        paths[9].write_bytes(content)
        assert run_for_report("resume", "night", *storage_option)["recomputed_task_count"] == 2  # Snapshot and scan.
    elif repair == "replace":
        write_pages(paths[9], 90_000)
        run_command(*arguments)
    elif repair == "remove":
        paths[9].unlink()
        with partita.connect(cluster.storage.directory) as session:
            job = session.get_job("night")
            job.resume(max_bad_files=1)
            scan = next(stage for stage in job.wait().stages if stage.name == "stage0")
        assert scan.attempt_count < 1.5 * FILE_COUNT
    else:
        write_pages(paths[9], 9000, row_count=500)
        write_pages(paths[9].with_name("9b.parquet"), 9500, row_count=500)
        assert "now matches other files" in run_command("resume", "night", *storage_option, exit_code=3).stderr
        return
    assert_output_lacks_files(workspace, [paths[9]] if repair == "remove" else [])


def test_resume_does_not_combine_a_replaced_file_with_the_earlier_value_of_a_variable(cluster, tmp_path):
    cluster.start_worker()
    path = tmp_path / "weights.parquet"
    duckdb.execute(f"COPY (SELECT 1 AS weight, 'invalid' AS id) TO '{path}'")
    with partita.connect(cluster.storage.directory) as session:
        job = session.submit(
            f"SET VARIABLE total = (SELECT sum(weight) FROM '{path}');"
            f"COPY (SELECT id::INT, weight / getvariable('total') FROM '{path}') TO '{path}-shares' (FORMAT parquet)"
        )
        with pytest.raises(partita.JobFailedError):
            job.wait()
        duckdb.execute(f"COPY (SELECT 2 AS weight, '7' AS id) TO '{path}'")
        with pytest.raises(partita.PlanningError, match="SET VARIABLE may have read"):
            job.resume()


@pytest.mark.parametrize("damage", ["missing", "footer", "page"])
def test_resume_reads_a_file_that_was_restored_with_its_modification_time(cluster, workspace, paths, damage):
    storage_option, content = ("--storage", cluster.storage.directory), paths[5].read_bytes()
    corrupt_column(paths[9], "text")  # The last stage finds this file, after the other has been skipped.
    if damage == "page":
        corrupt_column(paths[5], "url")
    elif damage == "footer":
        paths[5].write_bytes(content[:-4] + bytes(4))
    os.utime(paths[5], (0, 0))
    options = ("--job-id", "night", "--max-bad-files", 1, "--detach", *PLAN_OPTIONS, *storage_option)
    run_command(*workspace.get_arguments(*options))
    if damage == "missing":
        paths[5].unlink()
    cluster.start_worker()
    assert "--max-bad-files 2" in run_command("wait", "night", *storage_option, exit_code=1).stderr
    paths[5].write_bytes(content)
    os.utime(paths[5], (0, 0))
    run_command("resume", "night", *storage_option)
    assert_output_lacks_files(workspace, [paths[9]])


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_files_below_an_empty_mount_point_are_not_skipped(cluster, workspace, paths, has_snapshot):
    storage_option, mount_point = ("--storage", cluster.storage.directory), workspace.directory / "pages/archive"
    write_pages(mount_point / "0.parquet", 90_000)
    workspace.script.write_text(SCRIPT.replace("RANK", "1").replace("*", "**/*"))
    corrupt_column(paths[9], "url")
    options = ("--job-id", "night", "--max-bad-files", 0 if has_snapshot else 5, "--detach", *storage_option)
    run_command(*workspace.get_arguments(*options, *PLAN_OPTIONS))
    if has_snapshot:
        cluster.start_worker()
        run_command("wait", "night", *storage_option, exit_code=1)
    file_system = mount_point.rename(workspace.directory / "unmounted")
    mount_point.mkdir()
    cluster.start_worker()
    result = run_command("resume", "night", "--max-bad-files", 5, *storage_option, exit_code=1)
    assert "file system is mounted" in result.stderr
    file_system.rename(mount_point)
    run_command("resume", "night", *storage_option)
    assert_output_lacks_files(workspace, [paths[9]])


def test_refresh_resumes_after_a_file_is_restored(cluster, workspace, paths):
    cluster.start_worker()
    storage_option = ("--storage", cluster.storage.directory)
    arguments = workspace.get_arguments("--output-format", "delta", "--overwrite", *PLAN_OPTIONS[2:], *storage_option)
    run_command(*arguments)
    write_pages(paths[9], 90_000)
    corrupt_column(paths[9], "text")
    run_command(*arguments, "--job-id", "night", exit_code=1)
    write_pages(paths[9], 90_000)
    write_pages(paths[3], 80_000)  # The failed run would have reused the rows of this file.
    assert run_for_report("resume", "night", *storage_option)["table"]["reused_row_count"] > 0
    query = SCRIPT[SCRIPT.index("(") + 1 : SCRIPT.index(")\nTO")].replace("RANK", "1")
    assert_table_equals(workspace.output, query.format(data=workspace.directory))
