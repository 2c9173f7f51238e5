"""Rows that DuckDB's CSV readers drop or invent without an error, and valid files that they reject."""

from contextlib import suppress

import pyarrow.parquet as pq
import pytest

from partita.model.errors import BadFileError
from tests.sources.test_multiline_csv import ROW_COUNT, run_scan, write_pages
from tests.support.text_input import SAMPLED_ROW_COUNT, run_query, write_files


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB does not report where its scan ended")
def test_long_last_line_crosses_a_buffer_boundary():
    write_files("csv", "id,text\n" + f"1,{'x' * 877}\n" * SAMPLED_ROW_COUNT + f"2,{'x' * 12_000_000}\n")
    with suppress(BadFileError):
        assert run_query("SELECT count(text) FROM '0.csv'") == [(SAMPLED_ROW_COUNT + 1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no error shows that a row started in a quoted value")
def test_multiline_text_under_ignore_errors():
    write_pages("0.csv")
    assert run_query("SELECT count(text) FROM read_csv('0.csv', ignore_errors = true)") == [(ROW_COUNT,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB's serial reader drops the row")
def test_file_ends_inside_a_quoted_value():
    write_files("csv", "id,text\n" + '1,"a,b"\n' * SAMPLED_ROW_COUNT + '2,"truncated')
    with suppress(BadFileError):
        assert run_query("SELECT count(text) FROM read_csv('0.csv', parallel = false)") == [(SAMPLED_ROW_COUNT + 1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parallel reader starts a row in a quoted value")
@pytest.mark.parametrize(
    ("extension", "reader_options"),
    [
        ("csv", ""),
        ("csv.zst", ""),
        ("csv.gz", ", union_by_name = true"),
        ("csv", ", files_to_sniff = 1"),
        ("csv", ", auto_detect = false, header = true, columns = {id: 'TEXT', text: 'TEXT'}"),
    ],
)
def test_valid_file_is_neither_rejected_nor_skipped(tmp_path, extension, reader_options):
    expected = [digest for name in "ab" for digest in write_pages(tmp_path / f"{name}.{extension}")]
    run_scan(tmp_path, reader_options, "--max-bad-files=1")
    assert sorted(pq.read_table(tmp_path / "output")["digest"].to_pylist()) == sorted(expected)


@pytest.mark.xfail(strict=True, raises=BadFileError, reason="the parallel reader rejects this combination")
def test_union_pads_rows_beside_a_quoted_line_break():
    write_files("csv", 'a,b\n1,"x\ny"\n2\n', "a,c\n3,z\n")
    actual = run_query("FROM read_csv('*.csv', union_by_name = true, null_padding = true)")
    assert sorted(actual) == [(1, "x\ny", None), (2, None, None), (3, None, "z")]
