"""`partita sql`, and `--functions`."""

import json

import pytest

from tests.support.cluster import TIMEOUT_SECONDS
from tests.support.command import run_command, start_command

PAGES = "'{data}/pages/*.parquet'"
FUNCTIONS = """
from os.path import join

import partita
import pyarrow.compute as pc
from helpers import get_site

print("loading")
OFFSET = 7


def filter(values):
    return values


def url(value):
    return value


def add_offset(value: int) -> int:
    return filter(value) + OFFSET


def lacks_types(value):
    return value


@partita.declare_function(["VARCHAR"], "BIGINT", kind="arrow", version="1")
def count_bytes(texts):
    return pc.binary_length(texts).cast("int64")
"""


def run_query(workspace, query, *arguments, **options):
    size = () if "--storage" in arguments else ("--slots=1",)
    return run_command("sql", query, "--var", f"data={workspace.directory}", *size, *arguments, **options)


def write_functions(workspace, source=FUNCTIONS, name="functions.py"):
    (workspace.directory / "helpers.py").write_text("def get_site(url: str) -> int:\n    return int(url[4:])\n")
    (path := workspace.directory / name).write_text(source)
    return f"--functions={path}"


def test_table_has_the_first_rows_in_order(workspace):
    text = "'漢' || chr(27) || chr(10) || text AS text"
    query = f"SELECT id, {text}, [id] AS l, nullif(is_new, true) AS b FROM {PAGES} ORDER BY -id; -- comment"
    assert run_query(workspace, query, "--max-rows=3", "--max-width=12").stdout.splitlines() == [
        "id      text          l         b",
        "BIGINT  VARCHAR       BIGINT[]  BOOLEAN",
        "------  ------------  --------  -------",
        r"2999    漢\x1b\nxxx…  [2999]    false",
        r"2998    漢\x1b\nxxx…  [2998]    false",
        r"2997    漢\x1b\nxxx…  [2997]    NULL",
        "(the first 3 of more rows)",
    ]


def test_empty_result_keeps_its_columns(workspace):
    query = f"SELECT id FROM {PAGES} WHERE id < 0"
    assert run_query(workspace, query).stdout == "id\nBIGINT\n------\n(0 rows)\n"
    assert json.loads(run_query(workspace, query, "--json").stdout) == []


def test_json_has_all_rows_and_is_valid(workspace):
    values = r"""2::HUGEINT << 100 AS big, ['nan'::DOUBLE, '-inf'] AS l, 'NaN "é😀\' || chr(127) || chr(133) AS s"""
    query = f"CREATE TABLE t AS FROM {PAGES}; SELECT id, {values} FROM t ORDER BY id"
    stdout = run_query(workspace, query, "--json").stdout
    expected = {"big": 2**101, "l": ["NaN", "-Infinity"], "s": 'NaN "é😀\\\x7f\x85'}
    assert stdout.isascii() and json.loads(stdout) == [{"id": index} | expected for index in range(3000)]


@pytest.mark.parametrize(
    ("query", "exit_code", "message"),
    [
        ("", 2, "must end with a SELECT"),
        ("COPY (SELECT 1) TO 'x'; SELECT 1", 2, "partita run"),
        ("SELECT 1) TO 'x' (FORMAT csv", 3, "syntax error"),
        ("SET VARIABLE x = 1", 3, "SET as the last statement"),
        (f"SELECT absent FROM {PAGES}", 3, "absent"),
        (f"SELECT url::INTEGER FROM {PAGES}", 1, "site"),
    ],
)
def test_errors_have_the_exit_codes_of_run(workspace, query, exit_code, message):
    temporary_directory = workspace.directory / "tmp"
    temporary_directory.mkdir()
    result = run_query(workspace, query, exit_code=exit_code, environment={"TMPDIR": str(temporary_directory)})
    assert message in result.stderr and not result.stdout
    assert not list(temporary_directory.glob("partita-result-*"))


def test_status_lists_finished_queries_only_with_all(workspace, cluster):
    cluster.start_worker()
    storage = ("--storage", cluster.storage.directory)
    run_command(*workspace.get_arguments(*storage, "--job-id=nightly"))
    assert json.loads(run_query(workspace, f"SELECT count(*) AS n FROM {PAGES}", "--json", *storage).stdout) == [
        {"n": 3000}
    ]

    def list_job_ids(*arguments):
        return [
            job["job_id"] for job in json.loads(run_command("status", "--json", *storage, *arguments).stdout)["jobs"]
        ]

    assert list_job_ids() == ["nightly"]
    assert len(list_job_ids("--all")) == 2


@pytest.mark.parametrize("name", ["functions.py", "my-functions.py"])
def test_script_calls_the_functions_of_a_file(workspace, name):
    option = write_functions(workspace, name=name)
    query = f"""
        SELECT sum(ADD_OFFSET(id)) FILTER (id < 2) AS a, max(get_site(url)) AS b, max(count_bytes(text)) AS c
        FROM {PAGES} JOIN (SELECT 1) ON true"""
    expected = {"a": 15, "b": 699, "c": 49}
    assert json.loads(run_query(workspace, query, option, "--json").stdout) == [expected]
    workspace.script.write_text(f"COPY ({query}) TO '{{output}}' (FORMAT json)")
    assert "Stage" in run_command("explain", *workspace.get_arguments(option)[1:]).stdout
    run_command(*workspace.get_arguments(option, "--slots=1"))
    (path,) = workspace.output.glob("part-*")
    assert json.loads(path.read_text()) == expected


@pytest.mark.parametrize(
    ("source", "name", "message"),
    [
        (FUNCTIONS, "functions.py", "function lacks_types of"),
        ("import absent_package", "functions.py", "No module named 'absent_package'"),
        ("def f(:", "functions.py", "SyntaxError"),
        ("import partita\npartita.declare_function(verison='1')", "functions.py", "no option verison"),
        ("", "random.py", "rename the file"),
        ("", "functions.txt", "MODULE.py"),
    ],
    ids=["types", "import", "syntax", "option", "name", "extension"],
)
def test_invalid_function_file_is_refused(workspace, source, name, message):
    workspace.script.write_text(f"COPY (SELECT lacks_types(id) FROM {PAGES}) TO '{{output}}'")
    arguments = workspace.get_arguments(write_functions(workspace, source, name))[1:]
    assert message in run_command("explain", *arguments, exit_code=2).stderr


def test_failed_job_with_functions_continues_only_with_resume(workspace):
    marker = workspace.directory / "ready"
    source = f"def read_marker(value: int) -> str:\n    return open({str(marker)!r}).read()\n"
    query = f"SELECT DISTINCT read_marker(count(*)) AS text FROM {PAGES} GROUP BY url"
    workspace.script.write_text(f"COPY ({query}) TO '{{output}}'")
    arguments = workspace.get_arguments(write_functions(workspace, source), "--job-id=night", "--buckets=2")
    with start_command(*arguments) as process:  # run_command rejects the function's traceback.
        assert "with --resume" in process.communicate(timeout=TIMEOUT_SECONDS)[1] and process.returncode == 1
    marker.write_text("yes")
    assert "--resume" in run_command(*arguments, exit_code=2).stderr
    assert "resumed" in run_command(*arguments, "--resume").stderr
    assert [path.read_text() for path in workspace.output.glob("part-*")] == ["text\nyes\n"]


def test_table_shows_nested_values_exactly(workspace):
    query = """SELECT [123456789012345678.25] AS l, 0.25 AS d, '{"a":1,"a":2}'::JSON AS j, '"},' AS "s:\\" """
    cells = run_query(workspace, query).stdout.splitlines()[3].split()
    assert cells == ["[123456789012345678.25]", "0.25", '{"a":1,"a":2}', '"},']


@pytest.mark.parametrize("target", ["t", "SELECT * FROM t"])
def test_describe_prints_the_names_and_types_of_the_columns(target):
    text = f"CREATE TABLE t AS SELECT 1::HUGEINT AS id, ['a'] AS \"the words\"; DESCRIBE {target}"
    assert json.loads(run_command("sql", text, "--json").stdout) == [
        {"column_name": "id", "column_type": "HUGEINT"},
        {"column_name": "the words", "column_type": "VARCHAR[]"},
    ]


def test_non_finite_numbers_in_json_values_may_have_any_spelling(workspace):
    query = """SELECT '[nan, -NAN, inf, -INF, infinity, ",nan"]'::JSON AS numbers, 'nan'::JSON AS number"""
    expected = {"numbers": ["NaN", "NaN", "Infinity", "-Infinity", "Infinity", ",nan"], "number": "NaN"}
    assert json.loads(run_query(workspace, query, "--json").stdout) == [expected]
    cells = run_query(workspace, query).stdout.splitlines()[3].split()
    assert cells == ['[NaN,NaN,Infinity,-Infinity,Infinity,",nan"]', "NaN"]


def test_summarize_prints_a_row_for_each_column(workspace):
    rows = json.loads(run_query(workspace, f"SUMMARIZE SELECT id, -id AS negated FROM {PAGES}", "--json").stdout)
    assert [(row["column_name"], row["min"], row["count"]) for row in rows] == [
        ("id", "0", 3000),
        ("negated", "-2999", 3000),
    ]
