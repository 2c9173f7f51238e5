"""Only a file that the filter excludes stores a column with the name of the hive key."""

from pathlib import Path

import duckdb

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import check_bad_file


@mark_known_issue("excluded files are opened only if the call's schema has the stored column")
def test_stored_value_in_an_excluded_file_is_compared(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for language, select_list in (("de", "1 AS id"), ("en", "2 AS id, 'de' AS lang")):
        Path(f"lang={language}").mkdir()
        duckdb.execute(f"COPY (SELECT {select_list}) TO 'lang={language}/0.parquet'")
    with expect_known_issue():
        check_bad_file("SELECT id FROM 'lang=*/*.parquet' WHERE lang = 'de'", "column \"lang\" holds 'de'")
