"""Common mistakes give one short message with the cause and the remedy, and leave nothing behind."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import Cluster
from tests.support.command import CommandResult, Workspace, run_command

PAGES = "'{data}/pages/*.parquet'"
MAX_MESSAGE_LENGTH = 500


def format_copy(query: str, options: str = "FORMAT parquet") -> str:
    return f"COPY ({query}) TO '{{output}}' ({options})"


def assert_one_message(result: CommandResult, *expected_parts: str) -> None:
    assert result.stdout == "" and result.stderr.count("error: ") == 1, result
    message = result.stderr[result.stderr.index("error: ") :]
    assert len(message) - sum(len(word) for word in message.split() if "/" in word) < MAX_MESSAGE_LENGTH, message
    assert all(part in message for part in expected_parts) and "__partita" not in message, message


@pytest.mark.parametrize(
    ("script", "exit_code", "cause", "remedy"),
    [
        pytest.param(format_copy(f"SELECT ulr FROM {PAGES}"), 3, '"ulr" not found', '"url"', id="misspelled column"),
        pytest.param(format_copy(f"SELECT lowr(url) FROM {PAGES}"), 3, "lowr", '"lower"', id="misspelled function"),
        pytest.param(format_copy(f"SELECT id,, url FROM {PAGES}"), 3, "syntax error", "^", id="syntax error"),
        pytest.param(format_copy("FROM '{data}/page/*.parquet'"), 3, "page/*.parquet", "heck", id="empty glob"),
        pytest.param(format_copy("FROM '{data}/pages'"), 3, "pages is neither", "/*.parquet", id="directory"),
        pytest.param(format_copy("FROM '{data}/{day}/*.parquet'"), 3, "{day}", "--var day=", id="missing variable"),
        pytest.param(format_copy("FROM 'gs://bucket/*.parquet'"), 3, "gs://", "mount", id="object store"),
        pytest.param(f"SELECT * FROM {PAGES}", 3, "no output", "COPY (SELECT", id="no COPY"),
        pytest.param(format_copy(f"FROM {PAGES}", "FORMAT avro"), 3, "avro", "FORMAT parquet", id="Avro output"),
        pytest.param(
            format_copy(f"FROM {PAGES} AS a POSITIONAL JOIN {PAGES} AS b"),
            3,
            "POSITIONAL JOIN",
            "join on a key",
            id="unsupported query",
        ),
        pytest.param(
            f"CREATE TABLE t AS FROM {PAGES}; DELETE FROM t; {format_copy('FROM t')}",
            3,
            "DELETE",
            "CREATE OR REPLACE",
            id="delete",
        ),
        pytest.param(format_copy(f"SELECT url::INT FROM {PAGES}"), 1, "convert string 'site", "pages/", id="bad cast"),
    ],
)
def test_mistake_in_the_script(workspace: Workspace, script: str, exit_code: int, cause: str, remedy: str) -> None:
    workspace.script.write_text(script)
    assert_one_message(run_command(*workspace.get_arguments("--slots", 1), exit_code=exit_code), cause, remedy)
    assert not workspace.output.exists() and not workspace.list_local_storage()


@pytest.mark.parametrize("file_name", ["0.parquet", "1.parquet"])
def test_truncated_parquet_file(workspace: Workspace, file_name: str) -> None:
    path = workspace.directory / "pages" / file_name
    path.write_bytes(path.read_bytes()[:-100])
    message = run_command(*workspace.get_arguments("--slots", 1), exit_code=1).stderr
    assert str(path) in message and "truncated" in message and "Traceback" not in message
    assert not workspace.output.exists() and not workspace.list_local_storage()


@pytest.mark.parametrize(("arguments", "remedy"), [((), "--overwrite"), (("--overwrite",), "only a Partita output")])
def test_existing_output(workspace: Workspace, arguments: tuple[str, ...], remedy: str) -> None:
    workspace.output.mkdir()
    (workspace.output / "notes.txt").write_text("keep")
    result = run_command(*workspace.get_arguments("--slots", 1, *arguments), exit_code=3)
    assert_one_message(result, "already exists", remedy)
    assert [path.name for path in workspace.output.iterdir()] == ["notes.txt"] and not workspace.list_local_storage()


def test_output_at_the_root_directory(workspace: Workspace) -> None:
    workspace.output.symlink_to("/")
    result = run_command(*workspace.get_arguments("--slots", 1), exit_code=3)
    assert_one_message(result, "contains the storage directory", "another output path")
    assert not workspace.list_local_storage()


@pytest.mark.parametrize(
    ("command_line", "cause", "remedy"),
    [
        ("run missing.sql --slots 1", "missing.sql", "No such file"),
        ("run job.sql --var data", "'data' has no value", "NAME=VALUE"),
        ("run job.sql --slots 1 --var a=1 --var a=2", "two different values", "once"),
        ("run job.sql --task-memory lots", "--task-memory", "2GiB"),
        ("run job.sql --task-memory 4", "0 MB of memory", "Raise --task-memory"),
        ("run job.sql --slots 1 --buckets 100000", "100000", "1 to 65536"),
        ("run job.sql --slots 0", "--slots", "positive integer"),
        ("run job.sql --slots 1 --job-id a/b", "'a/b'", "letters, digits"),
        ("run job.sql --detach", "--detach", "partita cluster start"),
        ("run job.sql --storage . --workers 4", "--workers", "partita worker"),
        ("run job.sql --report missing/report.json", "missing/report.json", "existing, writable directory"),
        ("run job.sql --bukets 3", "--bukets", "--help"),
        ("status", "--storage", "--help"),
        ("status --storage typo", "typo", "partita cluster start"),
        ("status --storage s3://bucket", "s3://bucket", "mounted file system"),
        ("verify .", "not a Partita output", "_manifest.json"),
        ("submit job.sql", "'submit'", "run"),
    ],
)
def test_mistake_in_the_arguments(tmp_path: Path, command_line: str, cause: str, remedy: str) -> None:
    (tmp_path / "job.sql").write_text("COPY (SELECT 1) TO 'output' (FORMAT parquet)")
    assert_one_message(run_command(*command_line.split(), exit_code=2, cwd=tmp_path), cause, remedy)
    assert [path.name for path in tmp_path.iterdir()] == ["job.sql"]


def test_unknown_job_id(cluster: Cluster) -> None:
    for command in ("status", "wait", "cancel", "resume", "logs"):
        result = run_command(command, "nihgt", "--storage", cluster.storage.directory, exit_code=2)
        assert_one_message(result, "nihgt", "partita status")


def test_crash_of_the_command_does_not_exit_like_a_failed_job() -> None:
    program = "from partita.cli import main; main.run_command_line = lambda _: 1 / 0; main.main()"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 70 and "ZeroDivisionError" in result.stderr


FAILING_READ_PROGRAM = """
import errno, sys
from partita.cli import main
from partita.client import planning

def fail_open(event, arguments):
    if event == "open" and str(arguments[0]).endswith("commit-directory") and errors:
        raise errors.pop()

def plan_sources(*arguments, original=planning._plan_sources):
    sys.addaudithook(fail_open)
    return original(*arguments)

errors = [OSError(errno.EIO, "Input/output error")]
planning._plan_sources = plan_sources
main.main()
"""


def test_unreadable_commit_directory_record_is_a_storage_error(tmp_path: Path) -> None:
    arguments = map(str, Workspace(tmp_path).get_arguments("--slots", 1))
    result = subprocess.run([sys.executable, "-c", FAILING_READ_PROGRAM, *arguments], capture_output=True, text=True)
    assert result.returncode == 5 and "storage error: [Errno 5]" in result.stderr, result.stderr
