"""A dangling link fails planning, unless filters on hive keys exclude it from every scan."""

import os
from pathlib import Path

import duckdb
import pytest

from partita.model.errors import PlanningError
from tests.support.text_input import run_query

READER = "'in/*/*/*.parquet'"
FILE_LINK, DIRECTORY_LINK = "in/day=2/lang=en/b.parquet", "in/day=3"


@pytest.fixture(autouse=True)
def create_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for day in (1, 2):
        os.makedirs(f"in/day={day}/lang=en")
        duckdb.execute(f"COPY (SELECT {day * 10} AS id) TO 'in/day={day}/lang=en/a.parquet'")


@pytest.mark.parametrize(
    ("link", "query", "expected"),
    [
        (FILE_LINK, f"SELECT id FROM {READER} WHERE day = 1", [(10,)]),
        (FILE_LINK, "SELECT id FROM read_parquet('in') WHERE day = 1", [(10,)]),
        (FILE_LINK, f"SELECT id FROM {READER} WHERE lang = 'de'", []),
        (DIRECTORY_LINK, f"SELECT id FROM {READER} WHERE day < 3 AND lang = 'en' ORDER BY id", [(10,), (20,)]),
        (
            DIRECTORY_LINK,
            f"SELECT id FROM {READER} WHERE day = 2 EXCEPT SELECT id FROM {READER} WHERE day = 1",
            [(20,)],
        ),
    ],
)
def test_excluded_link_is_ignored(link, query, expected):
    os.symlink("absent", link)
    assert run_query(query) == expected


@pytest.mark.parametrize(
    ("link", "setup", "query"),
    [
        (FILE_LINK, "", f"FROM {READER}"),
        (FILE_LINK, "", f"SELECT count(*) FROM {READER} WHERE day = 2"),
        (FILE_LINK, "", f"FROM {READER} WHERE day = 1 OR id = 5"),
        (FILE_LINK, "", f"FROM {READER} WHERE day = 1 UNION ALL FROM {READER} WHERE day > 1"),
        (FILE_LINK, "", f"FROM {READER} WHERE day = 1 AND id IN (SELECT id FROM {READER})"),
        (FILE_LINK, "", f"FROM read_parquet({READER}, hive_partitioning = false)"),
        (FILE_LINK, f"CREATE TABLE pages AS FROM {READER};", "FROM pages"),
        (FILE_LINK, f"SET VARIABLE total = (SELECT sum(id) FROM {READER});", "SELECT getvariable('total')"),
        (FILE_LINK, f"SET VARIABLE total = (SELECT count(*) FROM parquet_schema({READER}));", "SELECT 1"),
        (
            FILE_LINK,
            "",
            f"WITH RECURSIVE t(n) AS (SELECT 10 UNION SELECT id + 10 FROM t, {READER} WHERE id = n) FROM t",
        ),
        (DIRECTORY_LINK, "", f"FROM {READER} WHERE day = 3"),
        (DIRECTORY_LINK, "", f"FROM {READER} WHERE lang = 'de'"),
        ("in/day=latest", "", f"FROM {READER} WHERE day = 1"),
        ("in/day=1.4", "", f"FROM {READER} WHERE day::DOUBLE BETWEEN 1.2 AND 1.6"),
        ("in/day=03", "", f"FROM {READER} WHERE day::VARCHAR IN ('03', '1')"),
        ("in/other=3", "", f"FROM {READER} WHERE day = 1"),
    ],
)
def test_link_that_may_hide_rows_is_refused(link, setup, query):
    os.symlink("absent", link)
    with pytest.raises(PlanningError, match=f"{link} is a symbolic link to absent"):
        run_query(query, setup)
    assert not Path("output").exists()


@pytest.mark.parametrize("pattern", ["*/*.parquet", "**/*.parquet"])
@pytest.mark.parametrize(("value", "link_value"), [("a.com", "b.com"), ("2024-01-01", "2024-01-01 10%3A00%3A00")])
def test_link_in_place_of_an_included_partition_is_refused(pattern, value, link_value):
    os.makedirs(f"pages/key={value}")
    duckdb.execute(f"COPY (SELECT 1 AS id) TO 'pages/key={value}/a.parquet'")
    os.symlink("absent", f"pages/key={link_value}")
    with pytest.raises(PlanningError, match=f"{link_value} is a symbolic link to absent"):
        run_query(f"SELECT id FROM 'pages/{pattern}' WHERE key > '{value}'")


def test_excluded_link_with_a_dot_in_its_value_is_ignored():
    os.makedirs("pages/host=a.com")
    duckdb.execute("COPY (SELECT 1 AS id) TO 'pages/host=a.com/a.parquet'")
    os.symlink("absent", "pages/host=b.com")
    assert run_query("SELECT id FROM 'pages/*/*.parquet' WHERE host = 'a.com'") == [(1,)]
