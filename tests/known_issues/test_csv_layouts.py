"""Titles, footers and comments under which a job misreads a CSV table, as DuckDB does."""

from contextlib import suppress

import pytest

from partita.model.errors import BadFileError
from tests.support.text_input import run_query, write_files

ROWS = "a,1\n" * 40


def check_table_or_refusal(content, options, expected_row):
    write_files("csv", content)
    with suppress(BadFileError):
        assert run_query(f"FROM read_csv('0.csv', {options})") == [expected_row] * 40


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the values of one column may contain delimiters")
@pytest.mark.parametrize(
    ("content", "options"),
    [(f"Report\nw,n\n{ROWS}Total\n", "header = true"), (f"{ROWS} \n", "header = false")],
    ids=["title_and_footer", "line_of_spaces"],
)
def test_irregular_line_in_a_table_that_starts_with_no_header(content, options):
    check_table_or_refusal(content, options, ("a", 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header may name only its first column")
@pytest.mark.parametrize(
    ("content", "expected_row"),
    [(f"Report,\nw,n\n{ROWS}", ("a", 1)), ("Report,\n,\nw,kind\n" + "a,b\n" * 40, ("a", "b"))],
    ids=["no_empty_row", "only_text"],
)
def test_padded_title(content, expected_row):
    check_table_or_refusal(content, "header = true", expected_row)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of only text may have several header lines")
def test_stated_skip_counts_stated_comments_above_text():
    check_table_or_refusal("# a\n# b\nw,kind\n" + "a,b\n" * 40, "comment = '#', skip = 2", ("a", "b"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the script may intend to skip lines that resemble rows")
@pytest.mark.parametrize(("preamble", "skip_count"), [("# a\n", 1), ("# a\n# b\nw,n\n", 3)])
def test_stated_skip_counts_stated_comments_without_header(preamble, skip_count):
    check_table_or_refusal(preamble + ROWS, f"comment = '#', skip = {skip_count}, header = false", ("a", 1))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="under null_padding a header may be shorter than its rows"
)
def test_title_above_only_text_under_null_padding():
    check_table_or_refusal("Report\nw,kind\n" + "a,b\n" * 40, "null_padding = true", ("a", "b"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a line without the stated names may be a row")
@pytest.mark.parametrize(("preamble", "options"), [("# a\n", ""), ("# a\n\n", "comment = '#', ")])
def test_leading_comment_above_renamed_columns(preamble, options):
    options += "auto_detect = false, header = true, columns = {w: 'TEXT', n: 'TEXT'}"
    check_table_or_refusal(f"{preamble}word,count\n{ROWS}", options, ("a", "1"))
