"""Quotes and multi-line values that neither of DuckDB's CSV readers handles."""

from contextlib import suppress

import pytest

from partita.model.errors import BadFileError
from tests.support.multiline_csv import run_scan, write_large_file, write_pages
from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quotes of a malformed file may be text")
def test_unclosed_quote_within_the_sample(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", 'id,text\n1,"a\nb,c"\n2,"truncated')
    with suppress(BadFileError):
        assert run_query("FROM '0.csv'")[0] == (1, "a\nb,c")


@pytest.mark.xfail(strict=True, raises=BadFileError, reason="the detected dialect has no quote")
def test_first_quote_follows_the_sample_under_null_padding(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id,text\n" + "1,a\n" * SAMPLED_ROW_COUNT + '2,"a\nb"\n')
    assert run_query("FROM read_csv('0.csv', null_padding = true)")[-1] == (2, "a\nb")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no exact reader is compared with the parallel one")
@pytest.mark.parametrize(("path", "parameter_name"), [("a.csv", "prefix"), ("a.csv.gz", "suffix")])
def test_multiline_values_beside_an_oversized_row_under_ignore_errors(tmp_path, monkeypatch, path, parameter_name):
    monkeypatch.chdir(tmp_path)
    write_pages(path, **{parameter_name: '1,"a,b"\n' * SAMPLED_ROW_COUNT + f"1,{'x' * 2_100_000}\n"})
    reader = f"""read_csv('{path}', ignore_errors = true, all_varchar = true, quote = '"', escape = '"')"""
    with suppress(BadFileError):
        assert run_query(f"FROM {reader} WHERE id LIKE 'some words%'") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the serial reader holds a decompressed file in memory")
def test_large_compressed_file_with_invalid_text_is_skipped(tmp_path):
    (tmp_path / "a.csv").write_text('id,text\n1,"a,b"\n')
    write_large_file(tmp_path / "b.csv.zst", b"1,\xff\n")
    run_scan(tmp_path, "", "--task-memory=600MB", "--max-bad-files=1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quotes in lines 3 and 4 form a valid value")
def test_opening_quote_of_a_later_row_closes_an_unclosed_quote(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", 'id,text\n1,"a,b"\n2,"a\n3,"\nb"\n')
    with suppress(BadFileError):
        assert (3, "\nb") in run_query("FROM read_csv('0.csv', ignore_errors = true)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first and last line each resemble a complete row")
@pytest.mark.parametrize("value", ['say "hi"\n3,a\n4,"bye" x', 'say "hi" x\n3,a\n4,"bye', 'the 5"\n3,a\nend'])
def test_lines_of_a_value_with_unescaped_quotes_resemble_rows(tmp_path, monkeypatch, value):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id,text\n" + '1,"a,b"\n' * SAMPLED_ROW_COUNT + f'2,"{value}"\n')
    with suppress(BadFileError):
        assert run_query("FROM read_csv('0.csv', ignore_errors = true) WHERE id > 2") == []


@pytest.mark.xfail(strict=True, raises=BadFileError, reason="the check uses the file's own dialect, without a quote")
def test_later_small_file_is_truncated_in_a_quoted_value(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    content = "id,text,n\n" + '1,"a,b",2\n' * 500
    write_files("csv", content, content + '9,"truncated')
    assert run_query("FROM read_csv('*.csv', ignore_errors = true)") == [(1, "a,b", 2)] * 1000


@pytest.mark.xfail(strict=True, raises=BadFileError, reason="the quotation may be a multi-line value")
def test_quotation_spans_rows_of_an_unquoted_file_under_null_padding(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id\ta\tb\n" + "1\ta\tb\n" * 40 + '2\t"Hi" there\n3\t"open\n4\tclose"\tb\n')
    actual = run_query("FROM read_csv('0.csv', null_padding = true) WHERE id > 1")
    assert actual == [(2, '"Hi" there', None), (3, '"open', None), (4, 'close"', "b")]
