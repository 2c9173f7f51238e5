"""The sample of a CSV reader must not decide a value that has another reading."""

import pytest

from partita.model.errors import DateFormatError, PlanningError
from tests.support.text_input import run_query, write_files


def test_column_of_only_no_is_refused_under_any_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id,edition\n1,no\n2,no\n")
    with pytest.raises(PlanningError, match="only the value no"):
        run_query("FROM '0.csv'")
    assert run_query("FROM read_csv('0.csv', types = {edition: 'VARCHAR'})") == [(1, "no"), (2, "no")]


def test_later_month_first_file_of_mostly_ambiguous_dates_fails_under_ignore_errors(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    day_first = "day,id\n" + "".join(f"{day}/01/2024,1\n" for day in range(13, 28))
    month_first = "day,id\n" + "01/02/2024,2\n" * 200 + "01/13/2024,2\n"
    write_files("csv", day_first, month_first)
    with pytest.raises(DateFormatError, match="01/13/2024"):
        run_query("FROM read_csv('*.csv', ignore_errors = true, files_to_sniff = 1)")
