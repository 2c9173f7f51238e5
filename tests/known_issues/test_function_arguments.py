"""Values that reach a Python function changed."""

import pickle

import pytest

import partita
from tests.api.test_local_modules import store_function


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="DuckDB changes the value before Partita's code receives it"
)
@pytest.mark.parametrize(
    ("kind", "data_type", "first", "second"),
    [
        ("scalar", "TIMESTAMP_NS", "2026-01-02 00:00:00.000000001", "2026-01-02 00:00:00"),
        ("scalar", "DATE", "infinity", "9999-12-31"),
        ("scalar", "INTERVAL", "1 month", "30 days"),
        ("arrow", "INTERVAL", f"{2**61} microseconds", "0 microseconds"),
    ],
)
def test_different_arguments_stay_different(kind, data_type, first, second):
    def format_values(array):
        return list(map(repr, array.to_pylist()))

    with partita.connect(slots=1) as session:
        function = format_values if kind == "arrow" else lambda value: repr(value)
        session.create_function("format_value", function, [data_type], "VARCHAR", kind=kind)
        rows = session.sql(f"SELECT format_value(text::{data_type}) FROM (VALUES ('{first}'), ('{second}')) t(text)")
        assert len(set(rows.to_arrow()[0].to_pylist())) == 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a nested function of an installed module gets a copy of a changed container",
)
def test_nested_function_of_an_installed_module_shares_a_changed_container(tmp_path, monkeypatch):
    text = (
        "STATE = {}\ndef load_words(): STATE['words'] = ['spam']\n"
        "def build_function(): return lambda: load_words() or STATE.get('words')"
    )
    definitions = "sys.path.append('site-packages')\nimport installed_state\ninstalled_state.STATE['limit'] = 5"
    modules = {"site-packages/installed_state.py": text}
    code = store_function(tmp_path, modules, definitions, "installed_state.build_function()")
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    assert pickle.loads(code)() == ["spam"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an import in the body loads the worker's copy")
def test_import_in_a_function_sees_the_assignment_of_the_program(tmp_path, monkeypatch):
    definitions = "import assigned_limits\nassigned_limits.LIMIT = 5\n"
    definitions += "def call(): from assigned_limits import LIMIT; return LIMIT"
    code = store_function(tmp_path, {"assigned_limits.py": "LIMIT = 0"}, definitions, "call")
    monkeypatch.syspath_prepend(tmp_path)
    assert pickle.loads(code)() == 5


@pytest.mark.xfail(strict=True, raises=TypeError, reason="globals() is a mapping that reports unstored variables")
def test_globals_is_passed_to_another_function_that_calls_eval(tmp_path):
    definitions = "def evaluate(text, variables): return eval(text, variables)"
    assert pickle.loads(store_function(tmp_path, {}, definitions, "lambda: evaluate('2 + 3', globals())"))() == 5
