"""What differs between the processes of an unchanged program is no part of a function's identity."""

import pytest

from tests.support.stored_functions import (
    ProgramError,
    call_stored_function,
    evaluate_on_worker,
    run_python,
    store_function,
    write_files,
)

ADDRESS_PACKAGE = """
import os
NAMES = {id(os.getenv): "getenv", id(os.makedirs): "makedirs"}
LABELS, ORDER = [repr(os.getenv)], "ab"
def get(name): return globals()[name]
"""
LOGURU_PACKAGE = """
import os, types
class Core:
    def __init__(self): self.created_at, self.sinks, self.levels = os.urandom(8), [], {}
class Logger:
    def __init__(self, core, extra): self._core, self._extra = core, extra
    def add(self, path): self._core.sinks.append(open(path, "a"))
    def bind(self, **extra): return Logger(self._core, extra)
    def debug(self, text): return text
    def level(self, name, no): self._core.levels[name] = types.SimpleNamespace(no=no)
    def log(self, name): return self._core.levels[name].no
logger = Logger(Core(), {})
"""
AUTOMATON_PACKAGE = """
import os
KEY_STRING = 100
class Automaton:
    def __init__(self, nodes, kind, store, key_type, count, length, values):
        self._words, self._kind = dict(zip(nodes[0][8:].decode().split(), values)), kind
    def keys(self): return self._words.keys()
    def values(self): return self._words.values()
    def __reduce__(self):
        nodes = [os.urandom(8) + " ".join(self._words).encode()]
        return Automaton, (nodes, self._kind, 30, KEY_STRING, len(self._words), 2, list(self.values()))
def build(words, values, kind=2): return Automaton([bytes(8) + words], kind, 30, KEY_STRING, 0, 0, values)
"""
FILES = {
    "site-packages/package.py": ADDRESS_PACKAGE,
    "site-packages/loguru.py": LOGURU_PACKAGE,
    "site-packages/ahocorasick.py": AUTOMATON_PACKAGE,
}


def compute_identity(directory, module, statements="", function="rules.get", **environment):
    write_files(directory, FILES | {"rules.py": module})
    program = f"""
import gc, sys; sys.path.append('site-packages')
from partita.udf.capture import capture_code
gc.freeze()
import rules
{statements}
print(capture_code({function}).digest)
"""
    return run_python("-c", program, cwd=directory, env={"PYTHONHASHSEED": "random"} | environment)


def test_addresses_in_a_package_leave_the_identity_unchanged(tmp_path):
    module = "import package\ndef get(): return package.get"
    identity = compute_identity(tmp_path, module)
    assert compute_identity(tmp_path, module) == identity
    assert compute_identity(tmp_path, module, "rules.package.get('LABELS').append('a')") != identity


def test_reordered_text_is_not_taken_for_an_address(tmp_path):
    module = "import os, package\nvars(package)['ORDER'] = os.environ['ORDER']\ndef get(): return package.get"
    assert compute_identity(tmp_path, module, ORDER="ba") != compute_identity(tmp_path, module, ORDER="ab")


@pytest.mark.parametrize(
    ("module", "statements", "expected"),
    [
        ("", "NAMES.update(dict.fromkeys(NAMES, 'a'))", "['a', 'a']"),
        ("NAMES[0] = 'a'", "", "['getenv', 'makedirs', 'a']"),
        ("NAMES[0] = 'a'", "del NAMES[0]", "['getenv', 'makedirs']"),
    ],
)
def test_change_beside_addresses_reaches_the_worker(tmp_path, module, statements, expected):
    files = FILES | {"rules.py": f"import package\nNAMES = package.NAMES\n{module}\ndel NAMES"}
    definitions = f"import rules\nNAMES = rules.package.get('NAMES')\n{statements}"
    function = "lambda: list(rules.package.get('NAMES').values())"
    assert evaluate_on_worker(tmp_path, files, definitions, function) == expected


def test_each_process_has_its_own_loguru_logger(tmp_path):
    module = f"from loguru import logger\nlogger.add({str(tmp_path / 'job.log')!r})\nbound = logger.bind(step=1)\n"
    module += "def get(): return logger.debug('a') + bound.debug('b')"
    assert compute_identity(tmp_path, module) == compute_identity(tmp_path, module)
    assert evaluate_on_worker(tmp_path, FILES | {"rules.py": module}, "import rules", "rules.get") == "'ab'"


def test_worker_has_the_loguru_levels_of_the_main_program(tmp_path):
    definitions = "from loguru import logger\nlogger.level('ROW', no=15)"
    assert evaluate_on_worker(tmp_path, FILES, definitions, "lambda: logger.log('ROW')") == "15"


def test_automaton_is_identified_by_its_content(tmp_path):
    identities = [
        compute_identity(tmp_path, "import ahocorasick", f"words = rules.ahocorasick.build({items})", "lambda: words")
        for items in ("b'ab', [1]", "b'ab', [1]", "b'ac', [1]", "b'ab', [2]", "b'ab', [1], 1")
    ]
    assert identities[0] == identities[1]
    assert len(set(identities)) == 4


MODEL_HEADERS = {
    "msgspec": "import msgspec\nclass Options(msgspec.Struct):\n    offset: object = {}",
    "pydantic": "import types\nclass Options:\n"
    "    __pydantic_fields__ = dict(offset=types.SimpleNamespace(default={}, alias=None, metadata=[]))",
}


@pytest.mark.parametrize("package", MODEL_HEADERS)
def test_field_default_of_a_modules_model_is_hashed_and_compared(tmp_path, monkeypatch, package):
    module = "import os\n" + MODEL_HEADERS[package].format("os.environ['OFFSET']") + "\ndef get(): return Options()"
    first, repeated, second = (compute_identity(tmp_path, module, OFFSET=offset) for offset in "112")
    assert first == repeated != second
    monkeypatch.setenv("OFFSET", "1")
    code = store_function(tmp_path, {}, "import rules", "rules.get")
    with pytest.raises(ProgramError, match=r"another value of rules\.Options"):
        call_stored_function(code, tmp_path, OFFSET="2")


@pytest.mark.parametrize("package", MODEL_HEADERS)
def test_unused_field_default_may_differ_in_each_import(tmp_path, package):
    module = "import time\n" + MODEL_HEADERS[package].format("time.time()") + "\ndef get(): return Options.__name__"
    assert evaluate_on_worker(tmp_path, {"rules.py": module}, "import rules", "rules.get") == "'Options'"
