"""Month-first CSV and JSON dates that a job reads day-first or drops, as DuckDB does."""

from contextlib import suppress
from datetime import date, timedelta

import pytest

from partita.model.errors import BadFileError, PlanningError
from tests.support.text_input import run_query, write_files

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB prefers day-first formats")

LENIENT_CSV = "read_csv('*.csv', ignore_errors = true)"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def check_dates_or_refusal(reader, *files):
    write_files("csv", *("id,day\n" + "".join(f"1,{day:%m-%d-%Y}\n" for day in days) for days in files))
    write_files("json", *("".join(f'{{"day": "{day:%m-%d-%Y}"}}\n' for day in days) for days in files))
    with suppress(BadFileError, PlanningError):
        rows = run_query(f"SELECT day FROM {reader}")
        expected_rows = [(day,) for days in files for day in days]
        assert len(rows) == len(expected_rows)
        for row, expected_row in zip(rows, expected_rows, strict=True):  # A diff of the whole lists is too slow.
            assert row == expected_row


@pytest.mark.parametrize("reader", ["read_csv('*.csv', union_by_name = true)", LENIENT_CSV, "'*.json'"])
def test_later_file_contradicts_the_guessed_format(reader):
    check_dates_or_refusal(reader, [date(2024, 1, 2)], [date(2024, 1, 13)])


@pytest.mark.parametrize("reader", [LENIENT_CSV, "'*.json'"])
def test_sorted_year_contradicts_the_guessed_format(reader):
    check_dates_or_refusal(reader, [date(2024, 1, 1) + timedelta(index // 2000) for index in range(366 * 2000)])
