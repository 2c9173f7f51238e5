"""Values that reach a Python function changed, and a fault that looks like an error of each row."""

import importlib
import pickle
import shlex
import sqlite3
import subprocess
import sys

import pytest

import partita
from tests.api.test_local_modules import store_function
from tests.api.test_shared_variables import call_in_job, call_twice
from tests.support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an import in the body loads the worker's copy")
def test_import_in_a_function_sees_a_container_that_the_program_changed(tmp_path, monkeypatch):
    definitions = "import changed_limits\nchanged_limits.LIMITS['size'] = 5\n"
    definitions += "def call(): from changed_limits import LIMITS; return LIMITS['size']"
    code = store_function(tmp_path, {"changed_limits.py": "LIMITS = {'size': 0}"}, definitions, "call")
    monkeypatch.syspath_prepend(tmp_path)
    assert pickle.loads(code)() == 5


@pytest.mark.xfail(strict=True, raises=TypeError, reason="globals() is a mapping that reports unstored variables")
def test_globals_is_passed_to_another_module_that_calls_eval(tmp_path):
    modules = {"rules.py": "def evaluate(text, variables): return eval(text, variables)"}
    code = store_function(tmp_path, modules, "import rules", "lambda: rules.evaluate('2 + 3', globals())")
    assert pickle.loads(code)() == 5


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="the program may have assigned it itself")
def test_program_may_call_a_function_that_assigns_a_variable_of_an_imported_module(tmp_path):
    modules = {"state.py": "MODEL = None", "loader.py": "import state\ndef load(): state.MODEL = state.MODEL or 5"}
    definitions = "def call(): import loader, state; return loader.load() or state.MODEL\ncall()"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[5, 5]"


INDIRECT_STATE_MODULE = """
import state_helper
STATE = {{}}
class Loader:
    def fill_state(self): STATE["word"] = "spam"
LOADER = Loader()
def build_reader(): return lambda _: {receiver}.fill_state() or STATE.get("word")
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only calls of the module's functions are traced")
@pytest.mark.parametrize("receiver", ["LOADER", "state_helper", "__import__(__name__).LOADER"])
def test_nested_function_sees_an_indirect_change_of_its_module_variable(tmp_path, monkeypatch, receiver):
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "indirect_state.py").write_text(INDIRECT_STATE_MODULE.format(receiver=receiver))
    (directory / "state_helper.py").write_text("def fill_state(): import indirect_state as m; m.LOADER.fill_state()")
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    module = importlib.import_module("indirect_state")
    module.STATE["limit"] = 5
    try:
        assert call_in_job(module.build_reader()) == ["spam", "spam"]
    finally:
        del sys.modules["indirect_state"], sys.modules["state_helper"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its attributes may be shared with other stored objects")
def test_installed_object_with_another_instance_keeps_its_identity(tmp_path):
    source = "class Option: pass\nUNSET = Option()\nUNSET.parent = Option()\ndef get_default(): return UNSET"
    definitions = "sys.path.append('site-packages')\nfrom options import UNSET, get_default"
    code = store_function(tmp_path, {"site-packages/options.py": source}, definitions, "lambda: get_default() is UNSET")
    assert call_twice(code, tmp_path / "site-packages") == "[True, True]"


@pytest.mark.xfail(strict=True, raises=AttributeError, reason="a stored module is not in sys.modules")
def test_function_loads_a_pickle_that_names_a_stored_class(tmp_path):
    definitions = "import pickle\nclass Model: pass\nDATA = pickle.dumps(Model())"
    assert pickle.loads(store_function(tmp_path, {}, definitions, "lambda: type(pickle.loads(DATA)) is Model"))()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the error cannot be told from one of the row")
def test_model_that_is_missing_after_another_call_with_the_row_fails_the_job(tmp_path):
    def find_label(text):
        words = shlex.split(text)
        return sqlite3.connect(tmp_path / "absent" / "model.db").execute("SELECT ?", words)

    with partita.connect(slots=1) as session:
        session.create_function("find_label", find_label, ["VARCHAR"], "BIGINT", on_error="null")
        with pytest.raises(partita.JobFailedError):
            session.sql("SELECT find_label('spam' || range) FROM range(2)").to_arrow()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client does not know the workers' seed")
def test_constant_call_uses_the_hash_seed_of_the_workers(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker(environment={"PYTHONHASHSEED": "42"})
        cluster.wait_for_workers(1)
        with partita.connect(cluster.storage.directory) as session:
            session.create_function("join_letters", lambda _: "".join(set("abcdefghij")), ["BIGINT"], "VARCHAR")
            session.execute("SET VARIABLE letters = join_letters(0)")
            assert session.sql("FROM range(2) WHERE join_letters(range) = getvariable('letters')").count() == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="type() calls no method of the placeholder")
def test_type_of_an_unpicklable_module_variable_is_kept(tmp_path):
    modules = {"guards.py": "import threading\nLOCKS = [threading.Lock()]"}
    function = "lambda: type(inspect.getattr_static(guards, 'LOCKS')) is list"
    assert pickle.loads(store_function(tmp_path, modules, "import guards, inspect", function))()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored hash cannot be distinguished from an integer")
def test_function_finds_a_hash_that_a_program_without_a_seed_computed(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    code = store_function(tmp_path, {}, "HASHES = {hash('spam')}", "lambda: hash('spam') in HASHES")
    monkeypatch.setenv("PYTHONHASHSEED", "0")  # That of an executor.
    assert call_twice(code, tmp_path) == "[True, True]"


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="the use of a hash is not traced")
def test_result_that_no_seed_changes_is_computed_with_another_seed(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    code = store_function(tmp_path, {}, "", "lambda: len({hash('spam'), hash('spam')})")
    monkeypatch.setenv("PYTHONHASHSEED", "42")
    assert call_twice(code, tmp_path) == "[1, 1]"


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="the argument of vars may be the module")
def test_module_with_an_unused_lock_may_call_vars(tmp_path):
    modules = {"guards.py": "import threading\nLOCK, LIMIT = threading.Lock(), 5\ndef get_fields(row): vars(row)"}
    assert pickle.loads(store_function(tmp_path, modules, "import guards", "lambda: guards.LIMIT"))() == 5
