"""CSV and JSON dates whose order of day, month and year DuckDB guesses."""

from datetime import date

import pytest

from partita.model.errors import PlanningError
from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files

CSV_UNION = "read_csv('*.csv', union_by_name = true)"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_dates(*files):
    write_files("csv", *("id,day\n" + "".join(f"1,{text}\n" for text in texts) for texts in files))
    write_files("json", *("".join(f'{{"id": 1, "day": "{text}"}}\n' for text in texts) for texts in files))


@pytest.mark.parametrize(("year", "date_format"), [("2024", "%m-%d-%Y"), ("24", "%m-%d-%y")])
@pytest.mark.parametrize(
    "reader",
    [
        CSV_UNION,
        "read_csv('*.csv', union_by_name = true, types = {day: 'DATE'}, filename = true)",
        "read_csv('*.csv', union_by_name = true, names = ['id', 'day'])",
        "read_csv('*.csv', ignore_errors = true)",
        "read_csv('*.csv', ignore_errors = true, header = true, columns = {id: 'INTEGER', day: 'DATE'})",
        "read_json('*.json')",
        "read_json('*.json', union_by_name = true, filename = true)",
    ],
)
def test_later_file_contradicts_the_guessed_format(reader, year, date_format):
    write_dates([f"01-02-{year}"], [f"01-13-{year}"])
    with pytest.raises(PlanningError, match=rf"01-02-{year}.*/0\..*dateformat, such as '{date_format}'"):
        run_query(f"FROM {reader}")
    rows = run_query(f"SELECT day FROM {reader[:-1]}, dateformat = '{date_format}')")
    assert rows == [(date(2024, 1, 2),), (date(2024, 1, 13),)]


@pytest.mark.parametrize(
    ("reader", "files"),
    [
        (CSV_UNION, [["2024-01-01"], ["1/2/2024"], ["1/13/2024"]]),
        (CSV_UNION, [["01/02/24 10:00:00"], ["13/02/99 10:00:00"]]),
        ("'*.json'", [["01-02-24 10:00:00"], ["13-02-99 10:00:00"]]),
        ("'*.json'", [["01-02-2024"] * SAMPLED_ROW_COUNT + ["01-13-2024"]]),
        ("read_json('*.json', maximum_sample_files = 2)", [["01-02-2024"], ["01-03-2024"], ["01-13-2024"]]),
    ],
)
def test_timestamps_and_unsampled_dates(reader, files):
    write_dates(*files)
    with pytest.raises(PlanningError, match="contradict this format"):
        run_query(f"FROM {reader}")


def test_nested_field_is_checked_only_if_used():
    write_files("json", *(f'{{"page": {{"id": 1, "days": ["01-{day}-2024"]}}}}\n' for day in ("02", "13")))
    with pytest.raises(PlanningError, match=r'"page\.days"'):
        run_query("FROM '*.json'")
    assert run_query("SELECT page.id FROM '*.json'") == [(1,), (1,)]


def test_variable_is_checked():
    write_dates(["01/02/2024"], ["01/13/2024"])
    setup = f"SET VARIABLE latest = (SELECT max(day) FROM {CSV_UNION});"
    with pytest.raises(PlanningError, match="contradict this format"):
        run_query(f"SELECT id, getvariable('latest') FROM {CSV_UNION}", setup)


@pytest.mark.parametrize(
    ("files", "expected_days"),
    [
        ([["02/01/2024"], ["13/01/2024"]], [2, 13]),
        ([["01/01/2024"], ["01/13/2024"]], [1, 13]),
        ([["24-01-02"], ["24-01-13"]], [2, 13]),
        ([["2024-01-02"], ["01-13-2024"]], [2, 13]),
        ([["02.01.2024"], ["01/13/2024"]], [2, 13]),
        ([["01/02/2024", "01/14/2024"], ["01/13/2024"]], [2, 14, 13]),
        ([["02/01/2024", "14/01/2024"], ["01/03/2024", "01/13/2024"]], [2, 14, 3, 13]),
    ],
)
def test_correctly_guessed_formats_are_accepted(files, expected_days):
    write_dates(*files)
    assert run_query(f"SELECT day FROM {CSV_UNION}") == [(date(2024, 1, day),) for day in expected_days]
