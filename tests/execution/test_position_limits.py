"""A row whose index does not fit into its position fails the job. The limits are scaled down here."""

import duckdb
import pytest

from partita.execution import diagnosis
from partita.formats import scan_sql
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
