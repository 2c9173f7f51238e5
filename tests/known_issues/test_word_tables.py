"""A first row of several words has the same shape as a header, and a script that names no column gives no evidence."""

from contextlib import suppress

from partita.model.errors import PlanningError
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import run_query, write_files


@mark_known_issue("the first row becomes the column names, as name,city must")
def test_first_row_of_words_is_kept_or_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "spam,en\nscam,de\n")
    with suppress(PlanningError), expect_known_issue():
        assert run_query("FROM '0.csv'") == [("spam", "en"), ("scam", "de")]
