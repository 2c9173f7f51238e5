"""An error in a task that reads many files names the one file and the user's column."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import BadFileError, InputFileError, PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.damage import corrupt_column
from tests.support.inline import run_script

DEDUPLICATED = "(FROM '*.parquet' QUALIFY row_number() OVER (PARTITION BY id) = 1)"


@pytest.fixture(autouse=True)
def write_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(12):
        ids = range(index * 100, index * 100 + 100)
        days = ["never" if id_value == 750 else "2024-01-01" for id_value in ids]
        table = pa.table({"id": ids, "Fetch Day": days, "text": [f"{id_value} " * 50 for id_value in ids]})
        pq.write_table(table, f"{index:02}.parquet", row_group_size=40)


def run_query(query, late_materialization="on"):
    run_script(f"COPY ({query}) TO 'output' (FORMAT parquet)", JobSettings(late_materialization=late_materialization))


@pytest.mark.parametrize("late_materialization", ["on", "off"])
@pytest.mark.parametrize("column_name", ["id", "text"])
def test_corrupt_page(column_name, late_materialization):
    corrupt_column(Path("07.parquet"), column_name)
    with pytest.raises(BadFileError, match=f'07.parquet is unusable: column "{column_name}"'):
        run_query(f"FROM {DEDUPLICATED}", late_materialization)


def test_all_bad_footers_are_reported_at_once():
    for name in ("00.parquet", "05.parquet", "11.parquet"):
        Path(name).write_bytes(Path(name).read_bytes()[:-10])
    with pytest.raises(BadFileError) as raised:
        run_query("FROM '*.parquet'")
    assert [Path(path).name for path in raised.value.defects] == ["00.parquet", "05.parquet", "11.parquet"]


@pytest.mark.parametrize("source", ["'*.parquet'", DEDUPLICATED])
@pytest.mark.parametrize("expression", ['"Fetch Day"::DATE', "strptime(trim(\"Fetch Day\"), '%Y-%m-%d')"])
def test_error_of_an_expression(source, expression):
    with pytest.raises(PermanentTaskError, match=r'while reading \S+07.parquet, column "Fetch Day"$') as raised:
        run_query(f"SELECT {expression}, text FROM {source}")
    assert not isinstance(raised.value, InputFileError) and "fetch_day" not in str(raised.value)


@pytest.mark.parametrize(
    ("reader", "valid_line", "invalid_line"), [("read_csv", "1", "x"), ("read_json", '{"n": 1}', '{"n": ')]
)
def test_invalid_line_of_a_text_file(reader, valid_line, invalid_line):
    for index in range(9):
        Path(f"{index}.txt").write_text(f"{valid_line}\n" * 3 + (invalid_line if index == 5 else ""))
    with pytest.raises(BadFileError, match=r"5\.txt is unusable"):
        run_query(f"FROM {reader}('*.txt', columns = {{n: 'INTEGER'}})")
