"""CSV and JSON dates whose order of day, month and year DuckDB guesses."""

from datetime import date

import pytest

from tests.support.text_input import run_query, write_files

CSV_UNION = "read_csv('*.csv', union_by_name = true)"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_dates(*files):
    write_files("csv", *("id,day\n" + "".join(f"1,{text}\n" for text in texts) for texts in files))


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


@pytest.mark.parametrize(
    ("query", "expected_values"),
    [
        (f"SELECT day FROM {CSV_UNION[:-1]}, filename = true) WHERE filename LIKE '%1.csv'", [date(2024, 1, 13)]),
        (f"SELECT day FROM {CSV_UNION[:-1]}, dateformat = '%m/%d/%Y')", [date(2024, 1, 2), date(2024, 1, 13)]),
        (f"SELECT day::VARCHAR FROM {CSV_UNION}", ["01/02/2024", "01/13/2024"]),
        (f"SELECT id FROM {CSV_UNION} WHERE day IS NOT NULL", [1, 1]),
    ],
)
def test_guess_that_cannot_affect_the_result_is_accepted(query, expected_values):
    write_dates(["01/02/2024"], ["01/13/2024"])
    assert run_query(query) == [(value,) for value in expected_values]
