"""A first line of words may be a row, so a script must state or name the header."""

import pytest

from tests.support.command import run_command


def run_query(directory, script, exit_code=0):
    (directory / "words.csv").write_text("spam,en\nscam,de\n")
    return run_command("sql", script, "--slots=1", cwd=directory, exit_code=exit_code)


@pytest.mark.parametrize(
    "script",
    [
        "FROM 'words.csv'",
        "SELECT count(*) FROM 'words.csv'",
        "SET VARIABLE total = (SELECT count(*) FROM 'words.csv'); SELECT getvariable('total')",
    ],
)
def test_unproven_header_is_refused(tmp_path, script):
    message = run_query(tmp_path, script, exit_code=3).stderr
    assert "line 1 ('spam,en') may be a row or a header" in message and "header = false" in message


@pytest.mark.parametrize(
    ("script", "expected_words"),
    [
        ("SELECT list(#1) AS words FROM read_csv('words.csv', header = false)", "[spam, scam]"),
        ("SELECT list(#1) AS words FROM read_csv('words.csv', header = true)", "[scam]"),
        ("SELECT list(spam) AS words FROM 'words.csv'", "[scam]"),
    ],
)
def test_stated_or_named_header_is_read(tmp_path, script, expected_words):
    assert expected_words in run_query(tmp_path, script).stdout.replace('"', "").replace(",s", ", s")
