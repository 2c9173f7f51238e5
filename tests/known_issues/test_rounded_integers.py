"""A query whose output rounds an integer of a text file, as DuckDB does."""

from contextlib import suppress

import pytest

from partita.model.errors import PermanentTaskError
from tests.support.text_input import run_query, write_files


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the FLOAT probe cannot bind a bit operator")
def test_bit_operator_beside_unsigned_and_signed_values(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files("json", f'{{"id": 1, "v": {2**63 + 1}}}\n')
    with suppress(PermanentTaskError):
        assert run_query("SELECT coalesce(v, id::UBIGINT, -1), v >> 60 FROM '0.json'") == [(2**63 + 1, 8)]
