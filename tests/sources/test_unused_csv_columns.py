"""A guessed dialect makes a CSV file bad only if it changes the row count or a column that the query uses."""

import pytest

from tests.support.text_input import SAMPLED_ROW_COUNT, check_bad_file, run_query, write_files


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture(params=["later_file", "after_sample"])
def write_late_field(request):
    """The returned function writes SAMPLED_ROW_COUNT rows without quotes, and then one with the field."""

    def write_field(field):
        header, rows, late_row = "n,text\n", "1,word\n" * SAMPLED_ROW_COUNT, f"1,{field}\n"
        contents = [header + rows, header + late_row] if request.param == "later_file" else [header + rows + late_row]
        write_files("csv", *contents)

    return write_field


@pytest.mark.parametrize("field", ['"5"" disk"', '""'])
@pytest.mark.parametrize("aggregate", ["sum(n)", "count(*)"])
def test_quotes_in_an_unused_column_are_accepted(write_late_field, field, aggregate):
    write_late_field(field)
    assert run_query(f"SELECT {aggregate} FROM '*.csv'") == [(SAMPLED_ROW_COUNT + 1,)]


@pytest.mark.parametrize("item", ["*", "max(TEXT)"])
def test_quotes_in_a_used_column_make_the_file_bad(write_late_field, item):
    write_late_field('"5"" disk"')
    check_bad_file(f"SELECT {item} FROM '*.csv'", "Pass quote")


def test_quoted_line_break_in_an_unused_column_makes_the_file_bad(write_late_field):
    write_late_field('"first\n2,second"')
    check_bad_file("SELECT sum(n) FROM '*.csv'", "Pass quote")
