"""A row whose index does not fit into its position fails the job. The limits are scaled down here."""

import duckdb
import pytest

from partita.execution import diagnosis
from partita.formats import scan_sql
from partita.formats.file_format import FILE_NUMBER, ROW_NUMBER
from partita.formats.text_format import _number_rows
from partita.model.errors import PermanentTaskError
from tests.support.inline import run_script


def run_job(directory, extension, row_counts):
    for index, row_count in enumerate(row_counts):
        options = "(ROW_GROUP_SIZE 2048)" if extension == "parquet" else ""
        duckdb.execute(f"COPY (FROM range({row_count}) t(x)) TO '{directory}/{index}.{extension}' {options}")
    query = f"SELECT first(x) AS x FROM '{directory}/*.{extension}' WHERE x > 0"
    run_script(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")


@pytest.mark.parametrize("row_counts", [[100], [10, 100, 10]])
@pytest.mark.parametrize("extension", ["csv", "jsonl", "parquet"])
def test_row_index_overflow_names_the_file(tmp_path, monkeypatch, extension, row_counts):
    monkeypatch.setattr(scan_sql, "ROW_INDEX_BITS", 6)
    monkeypatch.setattr(diagnosis, "open_pipeline", lambda *_: pytest.fail("the diagnosis reads the file again"))
    with pytest.raises(PermanentTaskError, match=rf"{tmp_path}/{row_counts.index(100)}\.{extension} has .* more rows"):
        run_job(tmp_path, extension, row_counts)


def test_row_number_overflow_of_a_parquet_file_is_an_error(tmp_path, monkeypatch):
    monkeypatch.setattr(scan_sql, "_ROW_NUMBER_BITS", 12)
    with pytest.raises(PermanentTaskError, match=r"0\.parquet has 4,096 or more rows"):
        run_job(tmp_path, "parquet", [5000])


def test_rows_of_each_text_file_are_numbered_from_zero_across_vectors(tmp_path):
    row_counts = [1, 2047, 0, 2048, 2049, 1, 1, 10_000, 0, 3]
    paths = [f"{tmp_path}/{index}.csv" for index in range(len(row_counts))]
    for path, row_count in zip(paths, row_counts, strict=True):
        duckdb.execute(f"COPY (FROM range({row_count}) t(x)) TO '{path}'")
    reader = f"read_csv({paths}, header = true, columns = {{'x': 'BIGINT'}}, filename = true)"
    rows = _number_rows(f"(SELECT x, list_position({paths}, filename) AS {FILE_NUMBER} FROM {reader})")
    with duckdb.connect(config={"threads": 1}) as connection:
        assert connection.sql(f"SELECT count_if(x = {ROW_NUMBER}) FROM {rows}").fetchall() == [(sum(row_counts),)]
