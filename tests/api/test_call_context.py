"""A call has the program's working directory and arguments, whichever process runs it."""

import shutil
from pathlib import Path

import duckdb
import pytest

from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.stored_functions import evaluate_on_worker, run_python, write_files

SCRIPT = "COPY (SELECT range AS id FROM range(10) WHERE is_allowed(range)) TO '{output}' (FORMAT parquet)"
MODULE = """
import ast, configparser, functools, contextlib, glob, os, pathlib, sys, tempfile
HERE, LISTS = pathlib.Path(__file__).parent, pathlib.Path.cwd() / "lists"
sys.path += [".", str(HERE)]
LIMIT = int((HERE / "limit.txt").read_text())
def _read_options():
    (parser := configparser.ConfigParser()).read("lists/options.ini")
    return parser
def _read_or_default():
    try: return int(open("lists/a.txt").read())
    except Exception: return -1
def _read_own_file():
    pathlib.Path("own.txt").write_text("1")
    value = int(open("own.txt").read())
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        pathlib.Path("other.txt").write_text("2")
        return value + sum(int(open(path).read()) for path in glob.glob("*.txt"))
def _probe_optional_files():
    with contextlib.suppress(SyntaxError): ast.parse("1 +")
    with contextlib.suppress(ImportError): import absent_package
    with contextlib.suppress(FileNotFoundError): open(".env")
    return 3
@functools.cache
def _load_ids(directory=HERE / "lists", root=HERE):
    return {%s}
def is_allowed(value: int) -> bool:
    return value < LIMIT and value not in _load_ids()
"""
RELATIVE_READS = {
    "glob": "int(open(path).read()) for path in glob.glob('lists/*.txt')",
    "pathlib": "int(path.read_text()) for path in pathlib.Path().glob('lists/*.txt')",
    "configparser": "_read_options().getint('blocked', 'id', fallback=-1)",
    "handler": "_read_or_default()",
    "absolute": "int(path.read_text()) for path in pathlib.Path.cwd().glob('lists/*.txt')",
    "parent": "int(open(path).read()) for path in glob.glob(os.path.abspath('../project/lists/*.txt'))",
    "variable": "int(path.read_text()) for path in LISTS.glob('*.txt')",
    "default_argument": "int(path.read_text()) for path in directory.glob('*.txt')",
}
EXPECTED_IDS = [0, 1, 2, 4, 5, 6, 7]
PROGRAM = """
import sys, partita
from partita.udf.capture import capture_code
def is_allowed(value: int) -> bool:
    return str(value) not in sys.argv[1:]
with partita.connect(slots=1) as session:
    session.create_function("is_allowed", is_allowed)
    print(session.sql("FROM range(5) WHERE is_allowed(range)").count(), capture_code(is_allowed).digest)
"""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        yield cluster


def run_queued_job(cluster, expression, change_project):
    """The worker starts in another directory, after change_project. Returns the ids, or the error."""
    project, output = cluster.directory / "project", cluster.directory / "output"
    (project / "lists").mkdir(parents=True)
    files = {"lists/a.txt": "3", "lists/options.ini": "[blocked]\nid = 3", "limit.txt": "8", "job.sql": SCRIPT}
    write_files(project, files | {"functions.py": MODULE % expression})
    storage = f"--storage={cluster.storage.directory}"
    options = "--functions=functions.py", f"--var=output={output}", "--job-id=job", "--detach", storage
    run_command("run", "job.sql", *options, cwd=project)
    change_project(project)
    cluster.start_worker()
    status = cluster.wait_for_report(JobStore(cluster.storage, "job"))
    if status.error:
        return status.error.message
    return [row[0] for row in duckdb.sql(f"FROM '{output}/*.parquet' ORDER BY id").fetchall()]


@pytest.mark.parametrize("name", RELATIVE_READS)
def test_relative_path_starts_at_the_programs_directory(cluster, name):
    assert run_queued_job(cluster, RELATIVE_READS[name], Path.exists) == EXPECTED_IDS


@pytest.mark.parametrize("name", RELATIVE_READS)
def test_relative_read_fails_if_the_worker_lacks_that_directory(cluster, name):
    assert "but a worker cannot" in run_queued_job(cluster, RELATIVE_READS[name], shutil.rmtree)


@pytest.mark.parametrize("expression", ["3", "_read_own_file()", "_probe_optional_files()"])
def test_function_without_relative_inputs_does_not_need_that_directory(cluster, expression):
    assert run_queued_job(cluster, expression, shutil.rmtree) == EXPECTED_IDS


@pytest.mark.parametrize(
    "expression",
    [
        RELATIVE_READS["default_argument"],
        "int(path.read_text()) for path in root.rglob('a.txt')",
        "int(path.read_text()) for path in root.glob('**/a.txt')",
        "int(open(f'{parent}/a.txt').read()) for parent, _, names in os.walk(root) if 'a.txt' in names",
    ],
    ids=["glob", "rglob", "recursive_pattern", "walk"],
)
def test_default_argument_reaches_other_files_after_an_edit_of_a_sent_one(cluster, expression):
    assert run_queued_job(cluster, expression, lambda project: (project / "limit.txt").write_text("9")) == EXPECTED_IDS
    cluster.close()
    assert (cluster.directory / "project/lists/a.txt").exists()


def test_call_reads_the_programs_arguments_and_they_join_its_identity(tmp_path):
    write_files(tmp_path, {"program.py": PROGRAM})
    first, second, repeated = (run_python("program.py", *items, cwd=tmp_path).split() for items in ("1", "12", "1"))
    assert (first[0], second[0]) == ("4", "3")
    assert first[1] == repeated[1] != second[1]


def test_call_parses_the_programs_intermixed_arguments(tmp_path):
    expression = "argparse.ArgumentParser().parse_known_intermixed_args()[1]"
    assert evaluate_on_worker(tmp_path, {}, "import argparse\nsys.argv.append('a')", f"lambda: {expression}") == "['a']"
