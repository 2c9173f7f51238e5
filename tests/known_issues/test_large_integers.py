"""The check for integers that an output would round tests the input's values instead of the output's."""

import pytest

from partita.model.errors import PermanentTaskError
from tests.support.text_input import run_query, write_files


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="a HUGEINT result depends on a large input value")
@pytest.mark.parametrize(
    ("query", "expected"), [("SELECT id % 10 FROM '0.json'", [(5,), (9,)]), ("FROM '0.json' WHERE id < 100", [(5,)])]
)
def test_exact_result_of_a_large_integer_is_written(tmp_path, monkeypatch, query, expected):
    monkeypatch.chdir(tmp_path)
    write_files("json", f'{{"id": 5}}\n{{"id": {2**63 + 1}}}\n')
    assert run_query(query) == expected
