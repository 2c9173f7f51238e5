"""Valid rows that DuckDB's CSV readers drop as part of an invalid one."""

from contextlib import suppress

import pytest

from partita.model.errors import BadFileError
from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lines may be those of a truncated multi-line value")
@pytest.mark.parametrize("is_parallel", [True, False])
def test_rows_after_an_unclosed_quote_under_ignore_errors(tmp_path, monkeypatch, is_parallel):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id,text\n" + '1,"a,b"\n' * SAMPLED_ROW_COUNT + '2,"a\n' + "3,a\n" * 100)
    query = f"SELECT count(text) FROM read_csv('0.csv', ignore_errors = true, parallel = {is_parallel})"
    with suppress(BadFileError):
        assert run_query(query) == [(SAMPLED_ROW_COUNT + 100,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quotes of a malformed file may be text")
def test_unclosed_quote_within_the_sample(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", 'id,text\n1,"a\nb,c"\n2,"truncated')
    with suppress(BadFileError):
        assert run_query("FROM '0.csv'")[0] == (1, "a\nb,c")
