"""Contradictory levels in the page of a list make the file bad, although the page has no checksum."""

from contextlib import suppress

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import BadFileError, PartitaError
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_damage_that_pyarrow_rejects_changes_no_value(tmp_path, page_version):
    table = pa.table({"tags": [[index % 4, None, 1] if index % 3 and index <= 40 else None for index in range(64)]})
    path, defects = tmp_path / "input.parquet", []
    pq.write_table(table, path, compression="none", write_statistics=False, data_page_version=page_version)
    content, chunk = path.read_bytes(), pq.read_metadata(path).row_group(0).column(0)
    for offset in range(chunk.data_page_offset, chunk.dictionary_page_offset + chunk.total_compressed_size):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 2]) + content[offset + 1 :])
        with suppress(OSError, pa.ArrowException):
            pq.read_table(path)
            continue
        try:
            run_script(f"COPY (FROM '{path}') TO '{tmp_path}/{offset}' (FORMAT parquet)")
        except (PartitaError, duckdb.Error) as error:
            defects += error.defects.values() if isinstance(error, BadFileError) else ()
        else:
            assert pq.read_table(tmp_path / str(offset)).to_pylist() == table.to_pylist()
    assert 'column "tags": the definition levels of a page contradict its repetition levels' in defects


@pytest.mark.parametrize(
    "value",
    [
        "numbers",
        "if(id % 5 > 0, {'a': numbers}, NULL)",
        "if(id % 5 > 0, [numbers, NULL, numbers], [])",
        "if(id % 5 > 0, array_value(numbers, NULL, numbers), NULL)",
        "if(id % 5 > 0, array_value(range(id % 4), NULL, []), NULL)",
        "if(id % 5 > 0, array_value({'a': range(id % 4), 'b': numbers}, NULL), NULL)",
        "if(id % 5 > 0, MAP {1: numbers, 2: NULL}, MAP {})",
    ],
)
def test_null_arrays_as_duckdb_writes_them_are_accepted(tmp_path, value):
    rows = "SELECT range AS id, if(id % 3 > 0, array_value(id, NULL, 1), NULL) AS numbers FROM range(60)"
    duckdb.execute(f"COPY (SELECT {value} AS value FROM ({rows})) TO '{tmp_path}/input.parquet'")
    query = f"SELECT value::VARCHAR AS text FROM '{tmp_path}/input.parquet'"
    run_script(text := f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert assert_matches_duckdb(text, tmp_path / "output") == 60
