"""A query cannot omit the rows that an earlier COPY of its script would have written."""

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.errors import UnsupportedQueryError
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job


@pytest.fixture(autouse=True)
def write_first_night(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for directory in ("kept", "kept/lang=en", "other"):
        (tmp_path / "nights/1" / directory).mkdir(parents=True)
        duckdb.execute(f"COPY (SELECT 1 AS id) TO 'nights/1/{directory}/a.parquet'")


def plan_second_night(pattern, options="", reads_first=False):
    statements = [
        f"COPY (SELECT 2 AS id, 'en' AS lang) TO 'nights/2/kept' (FORMAT parquet{options})",
        f"COPY (SELECT max(id) AS id FROM read_parquet('{pattern}')) TO 'nights/2/total' (FORMAT parquet)",
    ]
    return plan_job(parse_script(";".join(statements[:: -1 if reads_first else 1])), JobSettings())


@pytest.mark.parametrize(
    ("pattern", "options"),
    [
        ("nights/*/kept/*.parquet", ""),
        ("nights", ""),
        ("nights/*/kept/*/*.parquet", ", PARTITION_BY (lang)"),
        ("nights/*/kept/lang=en/*.parquet", ", PARTITION_BY (lang)"),
    ],
)
def test_pattern_that_covers_an_earlier_target_is_refused(pattern, options):
    with pytest.raises(UnsupportedQueryError, match=r"after the COPY to \S+/nights/2/kept"):
        plan_second_night(pattern, options)
    assert plan_second_night(pattern, options, reads_first=True).listings[0]


@pytest.mark.parametrize(
    "pattern", ["nights/[01]/kept/*.parquet", "nights/*/other/*.parquet", "nights/*/kept/*/*.parquet"]
)
def test_pattern_that_covers_no_target_is_accepted(pattern):
    assert len(plan_second_night(pattern).listings[0]) == 1


@pytest.mark.parametrize("function_name", ["glob", "read_parquet"])
def test_variable_that_covers_an_earlier_target_is_refused(function_name):
    variable = f"SET VARIABLE n = (SELECT count(*) FROM {function_name}('nights/*/kept/*.parquet'));"
    first_copy = "COPY (SELECT 2 AS id) TO 'nights/2/kept' (FORMAT parquet);"
    last_copy = "COPY (SELECT getvariable('n') AS n) TO 'nights/2/total' (FORMAT parquet);"
    with pytest.raises(UnsupportedQueryError, match=r"after the COPY to \S+/nights/2/kept"):
        plan_job(parse_script(first_copy + variable + last_copy), JobSettings())
    assert len(plan_job(parse_script(variable + first_copy + last_copy), JobSettings()).variable_files) == 1
