"""A first line of words may be a row, so the submission states that it is read as the header."""

import pytest

from tests.support.command import run_command

WARNING = "warning: line 1 ('spam,en') of '{path}' is read as the header. Pass header = false if it is a row"


@pytest.mark.parametrize(
    ("script", "has_warning"),
    [
        ("FROM {reader})", True),
        ("SELECT count(*) FROM {reader})", True),
        ("SET VARIABLE total = (SELECT count(*) FROM {reader})); SELECT getvariable('total')", True),
        ("FROM {reader}, header = true)", False),
        ("SELECT spam FROM {reader})", False),
    ],
)
def test_submission_quotes_an_unproven_header(tmp_path, script, has_warning):
    (path := tmp_path / "words.csv").write_text("spam,en\nscam,de\n")
    result = run_command("sql", script.format(reader=f"read_csv('{path}'"), "--slots=1", cwd=tmp_path)
    assert result.stderr.count(WARNING.format(path=path)) == result.stderr.count("warning") == has_warning
