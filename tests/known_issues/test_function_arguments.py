"""Values that reach a Python function changed, and a fault that looks like an error of each row."""

import pickle
import sqlite3
import subprocess

import pytest

import partita
from tests.api.test_local_modules import store_function
from tests.api.test_shared_variables import call_twice


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check needs a temporal type and runs only in tasks")
@pytest.mark.parametrize(
    ("data_type", "expression"), [("VARIANT", "format_value({})"), ("DATE", "getvariable('text')")]
)
def test_infinite_date_is_not_taken_for_a_finite_one(data_type, expression):
    value = f"DATE 'infinity'::{data_type}"
    with partita.connect(slots=1) as session:
        session.create_function("format_value", lambda value: str(value), [data_type], "VARCHAR")
        session.execute(f"SET VARIABLE text = format_value({value})")
        assert session.sql(f"SELECT {expression.format(value)}").to_arrow()[0].to_pylist() != ["9999-12-31"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an import in the body loads the worker's copy")
def test_import_in_a_function_sees_a_container_that_the_program_changed(tmp_path, monkeypatch):
    definitions = "import changed_limits\nchanged_limits.LIMITS['size'] = 5\n"
    definitions += "def call(): from changed_limits import LIMITS; return LIMITS['size']"
    code = store_function(tmp_path, {"changed_limits.py": "LIMITS = {'size': 0}"}, definitions, "call")
    monkeypatch.syspath_prepend(tmp_path)
    assert pickle.loads(code)() == 5


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the error cannot be told from one of the row")
def test_model_that_is_missing_after_the_use_of_an_argument_fails_the_job(tmp_path):
    def find_label(key):
        parameters = [key]
        return sqlite3.connect(tmp_path / "absent" / "model.db").execute("SELECT ?", parameters)

    with partita.connect(slots=1) as session:
        session.create_function("find_label", find_label, ["BIGINT"], "BIGINT", on_error="null")
        with pytest.raises(partita.JobFailedError):
            session.sql("SELECT find_label(range) FROM range(2)").to_arrow()


@pytest.mark.xfail(strict=True, raises=TypeError, reason="globals() is a mapping that reports unstored variables")
def test_globals_is_passed_to_another_module_that_calls_eval(tmp_path):
    modules = {"rules.py": "def evaluate(text, variables): return eval(text, variables)"}
    code = store_function(tmp_path, modules, "import rules", "lambda: rules.evaluate('2 + 3', globals())")
    assert pickle.loads(code)() == 5


@pytest.mark.xfail(strict=True, raises=(subprocess.CalledProcessError, AttributeError), reason="it cannot be pickled")
@pytest.mark.parametrize(
    "statement",
    [
        "call.lock = threading.RLock()",
        "call.namespace, LOCK = globals(), threading.RLock()",
        "Wrapper.__reduce__ = lambda _: (pkgutil.resolve_name, ('__main__:call',))",
    ],
    ids=["like_ttl_cache", "like_validate_call", "like_curry"],
)
def test_object_of_a_decorator_is_stored(tmp_path, statement):
    definitions = "import pkgutil, threading\nclass Wrapper:\n def __call__(self): return 5\ncall = Wrapper()\n"
    assert pickle.loads(store_function(tmp_path, {}, definitions + statement, "lambda: call()"))() == 5


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="the program may have assigned it itself")
def test_program_may_call_a_function_that_assigns_a_variable_of_an_imported_module(tmp_path):
    modules = {"state.py": "MODEL = None", "loader.py": "import state\ndef load(): state.MODEL = state.MODEL or 5"}
    definitions = "def call(): import loader, state; return loader.load() or state.MODEL\ncall()"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[5, 5]"
