"""Stored code and the modules that a worker imports agree on their global variables, or the function is refused."""

import importlib
import pickle
import random
import subprocess
import sys

import numpy as np
import pytest

import partita
from tests.api.test_local_modules import LAZY_WORDS, store_function

INSTALLED_MODULE = """
LIMIT, CACHE, MISSING = 1, {{}}, object()
def set_limit():
    global LIMIT
    LIMIT = 5
class State:
    words = None
STATE = State()
def fill_cache():
    STATE.words = ["attribute"]
    CACHE.setdefault("words", ["cached"])
def build_function():
    def call(default=MISSING):
        {body}
    return call
"""
WORKER = "import pickle, sys; code = sys.stdin.buffer.read(); print([pickle.loads(code)() for _ in range(2)])"


def store_installed_function(directory, body):
    modules = {"site-packages/words.py": LAZY_WORDS + INSTALLED_MODULE.format(body=body)}
    definitions = "sys.path.append('site-packages')\nimport words\nwords.set_limit()"
    return store_function(directory, modules, definitions, "words.build_function()")


def call_twice(code, directory):
    return subprocess.check_output([sys.executable, "-c", WORKER], input=code, cwd=directory).decode().strip()


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("return load_words() or WORDS", ["spam"]),
        ("return Loader().load_words() or WORDS", ["method"]),
        ("return fill_cache() or CACHE.get('words')", ["cached"]),
        ("CACHE['words'] = ['nested']; return fill_cache() or sys.modules['words'].CACHE", {"words": ["nested"]}),
        ("return fill_cache() or STATE.words", ["attribute"]),
        ("return load_words() or [LIMIT, WORDS]", [5, ["spam"]]),
        ("return load_words() or default is MISSING", True),
        ("global WORDS; WORDS = WORDS or ['nested']; return fill_cache() or WORDS", ["nested"]),
    ],
)
def test_nested_function_of_an_installed_module_sees_its_variables(tmp_path, body, expected):
    code = store_installed_function(tmp_path, f"import sys; {body}")
    assert call_twice(code, tmp_path / "site-packages") == str([expected] * 2)


def test_nested_function_needs_no_module_if_it_calls_none_of_its_functions(tmp_path):
    assert call_twice(store_installed_function(tmp_path, "return LIMIT, CACHE"), tmp_path) == str([(5, {})] * 2)


def test_nested_function_cannot_assign_a_variable_for_installed_code(tmp_path, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        store_installed_function(tmp_path, "global WORDS; WORDS = ['nested']; return get_words()")
    assert "module words assigns the global variable WORDS" in capfd.readouterr().err


@pytest.mark.parametrize(
    "body",
    [
        "load_words(); from rules.words import WORDS; return WORDS",
        "from . import words; return load_words() or words.get_words()",
        "import rules.words; return rules.words.load_words() or get_words()",
        "import rules.words; rules.words.WORDS = ['spam']; return get_words()",
        "from . import words as alias; alias.WORDS = ['spam']; return get_words()",
    ],
)
def test_module_cannot_be_stored_and_imported_if_the_copies_would_differ(tmp_path, capfd, body):
    modules = {
        "rules/__init__.py": f"from .words import get_words, load_words\ndef call(): {body}",
        "rules/words.py": LAZY_WORDS,
    }
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, modules, "from rules import call", "call")
    assert "would not share the global variable WORDS" in capfd.readouterr().err


def test_module_may_be_stored_and_imported_if_each_copy_loads_its_variables(tmp_path):
    definitions = (
        "from words import load_words, get_words\n"
        "def call(): import words; return [load_words() or get_words(), words.load_words() or words.WORDS]"
    )
    code = store_function(tmp_path, {"words.py": LAZY_WORDS}, definitions, "call")
    assert call_twice(code, tmp_path) == str([[["spam"]] * 2] * 2)


STATE_MODULE = """
STATE, WORDS = {}, None
def load_words():
    global WORDS
    WORDS = WORDS or {"spam", "scam"}
def fill_state(): STATE["words"] = "spam"
def read_state(): return STATE.get("words")
def build_reader(): return lambda _: fill_state() or STATE.get("words")
def build_writer(): return lambda _: STATE.update(words="spam") or read_state()
def build_private_writer(): return lambda _: STATE.setdefault("words", "spam")
def memoize(function): return lambda key: STATE.setdefault(key, function(key))
def build_loader(): return lambda _: load_words() or max(WORDS)
"""


@pytest.fixture
def state_module(tmp_path, monkeypatch):
    """An installed module whose variables the program has changed."""
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "installed_state.py").write_text(STATE_MODULE)
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    module = importlib.import_module("installed_state")
    module.STATE["limit"] = 5
    module.load_words()
    yield module
    del sys.modules["installed_state"]


def call_in_job(function):
    with partita.connect(slots=1) as session:
        session.create_function("get_word", function, ["BIGINT"], "VARCHAR")
        return session.sql("SELECT get_word(range) FROM range(2)").to_arrow()[0].to_pylist()


@pytest.mark.parametrize("builder_name", ["build_reader", "build_writer"])
def test_job_fails_if_it_changes_one_of_two_copies(state_module, builder_name):
    with pytest.raises(partita.JobFailedError, match="variable STATE of the installed module installed_state"):
        call_in_job(getattr(state_module, builder_name)())


def test_program_may_call_a_loader_before_submission(state_module):
    assert call_in_job(state_module.build_loader()) == ["spam", "spam"]


@pytest.mark.parametrize("body", ["from limits import LIMIT; return LIMIT", "import limits; return limits.get_limit()"])
def test_import_in_a_body_cannot_lose_an_assignment_of_the_program(tmp_path, capfd, body):
    modules = {"limits.py": "LIMIT = 0\ndef get_limit(): return LIMIT"}
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, modules, f"import limits\nlimits.LIMIT = 5\ndef call(): {body}", "call")
    assert "the program has assigned to limits.LIMIT" in capfd.readouterr().err


@pytest.mark.parametrize(
    "source",
    [
        "LIMIT = 5",
        "LIMIT = 0\nLIMIT += 5",
        "LIMIT = 5 if __name__ else 0",
        "LIMIT = 0\ndef set_limit():\n global LIMIT; LIMIT = 5\nset_limit()",
        "LIMIT = 0\nglobals().update(LIMIT=5)",
        "LIMIT = 0\nfrom overrides import *",
    ],
)
def test_import_in_a_body_may_repeat_the_assignments_of_the_module(tmp_path, source):
    modules = {"limits.py": f"UNUSED = 0\n{source}", "overrides.py": "LIMIT = 5"}
    definitions = "import limits\nlimits.UNUSED = 1\ndef call(): from limits import LIMIT; return LIMIT"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[5, 5]"


def test_import_in_a_body_may_repeat_the_assignment_of_a_package(tmp_path, capfd):
    modules = {"rules/__init__.py": "from . import limits\nlimits.LIMIT = 5", "rules/limits.py": "LIMIT = 0"}
    definitions = "import rules\ndef call(): from rules import limits; return limits.LIMIT"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[5, 5]"
    with pytest.raises(subprocess.CalledProcessError):
        store_function(tmp_path, modules, f"{definitions}\nrules.limits.LIMIT = 6", "call")
    assert "the program has assigned to rules.limits.LIMIT" in capfd.readouterr().err


def test_globals_is_passed_to_another_function_that_calls_eval(tmp_path):
    definitions = "def evaluate(text, variables): return eval(text, variables)"
    code = store_function(tmp_path, {}, definitions, "lambda: evaluate('2 + 3', globals())")
    assert call_twice(code, tmp_path) == "[5, 5]"


@pytest.mark.parametrize(("module", "name"), [("random", "random"), ("random", "gauss"), ("numpy.random", "rand")])
def test_imported_random_function_uses_the_global_generator(tmp_path, module, name):
    definitions = f"import {module}\nfrom {module} import {name} as draw_value"
    code = store_function(tmp_path, {}, definitions, f"lambda: {module}.seed(1) or draw_value()")
    generator = random.Random(1) if module == "random" else np.random.RandomState(1)
    assert call_twice(code, tmp_path) == str([getattr(generator, name)()] * 2)


def test_environment_is_not_stored(tmp_path, monkeypatch):
    monkeypatch.setenv("ACCESS_TOKEN", "submitter-token")
    modules = {"settings.py": "from os import environ, environb\nget_variable = environ.get"}
    code = store_function(tmp_path, modules, "import settings", "lambda: settings.get_variable('ACCESS_TOKEN')")
    is_token_stored = b"submitter-token" in code  # A failed assertion must not print the environment.
    assert not is_token_stored
    monkeypatch.setenv("ACCESS_TOKEN", "worker-token")
    assert pickle.loads(code)() == "worker-token"


OPTIONS_MODULE = """
class Option:
    def __init__(self, name): self.name, self.rules = name, {"words": []}
UNSET, DEFAULT, PLAIN = object(), Option("default"), Option("plain")
del PLAIN.rules
def list_options(): return [UNSET, DEFAULT, PLAIN]
"""


@pytest.mark.parametrize(
    ("statement", "expression", "expected"),
    [
        ("", "[list_options()[0] is UNSET, list_options()[1] is DEFAULT]", [True, True]),
        ("", "list_options()[2] is PLAIN", True),
        ("DEFAULT.name = 'changed'", "DEFAULT.name", "changed"),
        ("DEFAULT.rules['words'].append('spam')", "DEFAULT.rules['words']", ["spam"]),
        ("WORDS = DEFAULT.rules['words']", "DEFAULT.rules['words'] is WORDS and list_options()[0] is UNSET", True),
        ("ADDED = options.ADDED = Option(''); ADDED.rules = DEFAULT.rules", "ADDED.rules is DEFAULT.rules", True),
        ("DEFAULT.rules['cycle'] = DEFAULT.rules", "DEFAULT.rules['cycle'] is DEFAULT.rules", True),
        ("ADDED = options.ADDED = Option('added')", "ADDED.name", "added"),
    ],
)
def test_object_of_an_installed_module_keeps_its_identity_unless_changed(tmp_path, statement, expression, expected):
    definitions = f"sys.path.append('site-packages')\nimport options\nfrom options import *\n{statement}"
    code = store_function(tmp_path, {"site-packages/options.py": OPTIONS_MODULE}, definitions, f"lambda: {expression}")
    assert call_twice(code, tmp_path / "site-packages") == str([expected] * 2)


def test_function_may_import_a_plugin_that_the_program_has_imported(tmp_path):
    modules = {"rules.py": "WEIGHTS = {'en': 1}", "plugin.py": "import rules\nrules.WEIGHTS['de'] = 2"}
    definitions = "def call(): import plugin, rules; return rules.WEIGHTS['de']\ncall()"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[2, 2]"


def test_program_may_fill_the_cache_of_an_installed_decorator(state_module):
    state_module.STATE["test"] = "cached"
    assert call_in_job(state_module.memoize(lambda _: state_module.fill_state() or "spam")) == ["spam", "spam"]


def test_nested_function_may_change_a_copy_that_no_other_code_uses(state_module):
    assert call_in_job(state_module.build_private_writer()) == ["spam", "spam"]


@pytest.mark.parametrize(
    ("package_source", "module_source", "statement"),
    [
        ("", "LIMITS['size'] = 5", "pass"),
        ("", "def load_limits(): LIMITS.update(size=5)", "limits.load_limits()"),
        ("", "def fill(target): target['size'] = 5\ndef load_limits(): fill(LIMITS)", "limits.load_limits()"),
        ("", "", "limits.LIMITS['size'] = 5"),
        ("from . import limits\nlimits.LIMITS['size'] = 5", "", "pass"),
    ],
)
def test_job_may_repeat_a_change_to_a_container(tmp_path, package_source, module_source, statement):
    source = f"LIMITS = {{'size': 0, 'names': {set('abcdefgh')}}}\n{module_source}"
    modules = {"rules/__init__.py": package_source, "rules/limits.py": source}
    definitions = f"def call(): from rules import limits; {statement}; return limits.LIMITS['size']\ncall()"
    assert call_twice(store_function(tmp_path, modules, definitions, "call"), tmp_path) == "[5, 5]"
