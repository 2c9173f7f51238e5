"""The stored copy of a program's modules behaves as the modules do."""

import pickle
import subprocess
import sys

import pytest

import partita

PROGRAM = """
import sys
from partita.api.python_functions import build_sql_function
{definitions}
sys.stdout.buffer.write(build_sql_function("f", {function}, "scalar", ["TEXT"], "TEXT", [], {{}}).code)
"""
LAZY_WORDS = """
WORDS = None
def load_words():
    global WORDS
    WORDS = ["spam"]
class Loader:
    def load_words(self):
        global WORDS
        WORDS = ["method"]
def get_words():
    return WORDS
"""


def store_function(directory, modules, definitions, function):
    """Returns the pickle of the expression function, from a program that can import modules."""
    program = PROGRAM.format(definitions=definitions, function=function)
    for name, text in {**modules, "program.py": program}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    return subprocess.check_output([sys.executable, "program.py"], cwd=directory)


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("words.load_words() or words.WORDS", ["spam"]),
        ("load_words() or words.WORDS", ["spam"]),
        ("words.Loader().load_words() or words.WORDS", ["method"]),
        ("setattr(words, 'WORDS', ['assigned']) or words.get_words()", ["assigned"]),
    ],
)
def test_module_and_its_functions_share_their_globals(tmp_path, body, expected):
    definitions = "import words\nfrom words import load_words"
    assert (
        pickle.loads(store_function(tmp_path, {"words.py": LAZY_WORDS}, definitions, f"lambda: {body}"))() == expected
    )


def test_functions_that_share_a_class_each_see_its_globals(tmp_path):
    """Loading one function must not rebind the methods that another one calls."""
    definitions = "from words import Loader, get_words\ndef load(): return Loader().load_words() or get_words()"
    code = store_function(tmp_path, {"words.py": LAZY_WORDS}, definitions, "load")
    assert [function() for function in [pickle.loads(code), pickle.loads(code)]] == [["method"]] * 2


def test_modules_may_import_each_other(tmp_path):
    modules = {"first.py": "import second\nVALUE = 1", "second.py": "import first\ndef get(): return first.VALUE"}
    assert pickle.loads(store_function(tmp_path, modules, "import first", "lambda: first.second.get()"))() == 1


def test_attributes_keep_their_order(tmp_path):
    text = "z = 1\na = 2\ndef get(): return a\nclass Rules:\n z = 1\n a = 2"
    function = "lambda: [[name for name in vars(item) if len(name) == 1] for item in (rules, rules.Rules)]"
    assert pickle.loads(store_function(tmp_path, {"rules.py": text}, "import rules", function))() == [["z", "a"]] * 2


def test_namespace_package_is_stored(tmp_path):
    modules = {"checks/text/quality.py": "WEIGHT = 7"}
    code = store_function(tmp_path, modules, "import checks.text.quality", "lambda: checks.text.quality.WEIGHT")
    assert pickle.loads(code)() == 7


def test_vendored_package_is_stored(tmp_path):
    modules = {
        "vendor/weights.py": "WEIGHT = 7",
        "vendor/weights-1.0.dist-info/METADATA": "Name: weights\nVersion: 1.0\n",
        "vendor/weights-1.0.dist-info/RECORD": "weights.py,,\n",
    }
    code = store_function(tmp_path, modules, "sys.path.append('vendor')\nimport weights", "lambda: weights.WEIGHT")
    assert pickle.loads(code)() == 7


def test_package_in_a_pip_target_directory_is_stored_by_name(tmp_path):
    modules = {
        "target/locked_model/__init__.py": "import threading\nLOCK = threading.Lock()\nWEIGHT = 7",
        "target/locked_model-1.0.dist-info/METADATA": "Name: locked_model\nVersion: 1.0\n",
        "target/locked_model-1.0.dist-info/RECORD": "locked_model/__init__.py,,\n",
        "target/local_offset.py": "OFFSET = 1",
    }
    definitions = "sys.path.append(sys.path[0] + '/target')\nimport locked_model, local_offset"
    code = store_function(tmp_path, modules, definitions, "lambda: locked_model.WEIGHT + local_offset.OFFSET")
    (tmp_path / "target/local_offset.py").unlink()
    command = [sys.executable, "-c", "import pickle, sys; print(pickle.load(sys.stdin.buffer)())"]
    assert subprocess.check_output(command, input=code, cwd=tmp_path / "target") == b"8\n"


@pytest.mark.parametrize("body", ["globals().get('LIMIT', 0)", "[name for name in globals() if name.isupper()]"])
def test_unstored_variable_is_not_taken_for_undefined(tmp_path, body):
    function = pickle.loads(store_function(tmp_path, {}, "LIMIT = 5", f"lambda: {body}"))
    with pytest.raises(partita.UsageError, match="reads LIMIT through globals"):
        function()


def test_globals_holds_new_variables_and_those_of_a_stored_module(tmp_path):
    modules = {"rules.py": "LIMIT = 5\ndef list_limits(): return [v for k, v in globals().items() if k.isupper()]"}
    function = "lambda: (globals().setdefault('model', 1), 'model' in globals(), rules.list_limits())"
    assert pickle.loads(store_function(tmp_path, modules, "import rules", function))() == (1, True, [5])


@pytest.mark.parametrize("module", ["sys.modules[__name__]", "sys.modules.get(__name__)"])
def test_lookup_of_the_own_module_is_refused(tmp_path, capfd, module):
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, {}, "LIMIT = 5", f"lambda: getattr({module}, 'LIMIT', 0)")
    assert "which on a worker is not its module" in capfd.readouterr().err


def test_cache_wrapper_keeps_its_attributes(tmp_path):
    definitions = "import functools\n@functools.cache\ndef load(): return getattr(load, 'limit', 0)\nload.limit = 5"
    assert pickle.loads(store_function(tmp_path, {}, definitions, "lambda: load()"))() == 5


UNPICKLABLE_VARIABLES = """
import sqlite3, threading, typing
connection = sqlite3.connect(":memory:")
with open(__file__) as file:
    WORDS = ["spam"]
LOCKS = [threading.Lock()]
SHARED_LOCKS = {"all": LOCKS}
P = typing.ParamSpec("P")
def get_words(*arguments: P.args): return WORDS
"""


def test_unused_module_variable_need_not_be_picklable(tmp_path):
    modules = {"rules/__init__.py": "from . import words", "rules/words.py": UNPICKLABLE_VARIABLES}
    assert pickle.loads(store_function(tmp_path, modules, "import rules", "lambda: rules.words.get_words()"))() == [
        "spam"
    ]


def test_unpicklable_module_variable_is_refused_by_name(tmp_path, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, {"words.py": UNPICKLABLE_VARIABLES}, "import words", "lambda: words.LOCKS")
    assert "may read words.LOCKS: cannot pickle" in capfd.readouterr().err


@pytest.mark.parametrize("lookup", ["getattr(words, 'LOCKS', None)", "vars(words)['LOCKS']", "words.__dict__['LOCKS']"])
def test_dynamic_lookup_of_an_unpicklable_module_variable_is_refused(tmp_path, capfd, lookup):
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, {"words.py": UNPICKLABLE_VARIABLES}, "import words", f"lambda: type({lookup}) is list")
    assert "may read words." in capfd.readouterr().err


CAUGHT_ERROR_PROGRAM = """
import inspect, partita, words
def read_variable(_):
    try: return str({})
    except Exception: return "fallback"
with partita.connect(slots=1) as session:
    session.create_function("read_variable", read_variable, ["BIGINT"], "VARCHAR")
    session.sql("SELECT read_variable(range) FROM range(1)").to_arrow()
"""


@pytest.mark.parametrize(
    "expression",
    ["bool({})", "1 in {}", "str({})", "isinstance({}, list)", "{} == []", "{} + []", "[] + {}", "{} > []", "int({})"],
)
def test_caught_use_of_an_unpicklable_module_variable_fails_the_job(tmp_path, expression):
    (tmp_path / "words.py").write_text(UNPICKLABLE_VARIABLES)
    program = CAUGHT_ERROR_PROGRAM.format(expression.format("inspect.getattr_static(words, 'LOCKS')"))
    result = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "JobFailedError" in result.stderr
    assert "reads words.LOCKS" in result.stderr


@pytest.mark.parametrize("expression", ["getattr(row, 'real', None)", "getattr(row, name)"])
def test_module_with_an_unused_lock_may_call_getattr_on_another_object(tmp_path, expression):
    modules = {"fields.py": f"import threading\nLOCK = threading.Lock()\ndef get_field(row, name): return {expression}"}
    assert (
        pickle.loads(store_function(tmp_path, modules, "import fields", "lambda: fields.get_field(5, 'real')"))() == 5
    )
