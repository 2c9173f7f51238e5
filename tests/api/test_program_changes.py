"""Workers create native objects, cached results and packages' settings again. A change is sent or refused."""

import hashlib
import sqlite3
from contextlib import closing

import pytest

from tests.support.stored_functions import (
    ProgramError,
    call_stored_function,
    evaluate_on_worker,
    run_python,
    store_function,
    write_files,
)

NATIVE_MODULE = """
import hashlib
class Scorer:
    def __init__(self): self.model = hashlib.md5()
    def add_salt(self, salt): self.model.update(salt)
    def score(self): return self.model.hexdigest()
MODEL, SCORER, UNUSED = hashlib.md5(), Scorer(), hashlib.md5()
def add_salt(salt): MODEL.update(salt)
def load_model(salt):
    global MODEL
    MODEL = hashlib.md5(salt)
MODELS = {"first": MODEL}
def update_model(salt): return MODEL.update(salt)
def update_default(salt, model=MODEL): return model.update(salt)
def get_model(): return MODEL
def get_size(): return MODEL.digest_size
class Trainer:
    def __init__(self): self.result = MODEL.update(b"a")
def score(): return MODEL.hexdigest(), SCORER.score()
"""


NATIVE_CHANGES = {
    "direct": "native.MODEL.update(b'a')",
    "alias": "from native import MODEL as alias\nfor salt in [b'a']: alias.update(\n salt)",
    "function": "native.add_salt(b'a')",
    "method": "native.SCORER.add_salt(b'a')",
    "nested": "def configure(): native.add_salt(b'a')\nconfigure()",
    "parameter": "def configure(model): model.update(b'a')\nconfigure(native.MODEL)",
    "assigned": "native.MODEL = native.hashlib.md5(b'a')",
    "reloaded": "native.load_model(b'a')",
    "other_module": "import plugin",
    "notebook": "_ih, _oh = ['', 'native.MODEL.update(b\"a\")'], {}",
    "displayed": "_ih, _oh = ['', 'native.MODEL.update(b\"a\")'], {1: 1}",
    "used_result": "result = native.MODEL.update(b'a')",
    "returned": "result = native.update_model(b'a')",
    "comprehension": "results = [native.MODEL.update(salt) for salt in [b'a']]",
    "callback": "results = list(map(native.update_model, [b'a']))",
    "library": "import operator; result = operator.methodcaller('update', b'a')(native.MODEL)",
    "getter": "result = native.get_model().update(b'a')",
    "container": "result = native.MODELS['first'].update(b'a')",
    "default": "result = native.update_default(b'a')",
    "constructor": "trainer = native.Trainer()",
    "reflection": "result = getattr(native, 'MODEL').update(b'a')",
    "computed_import": "result = __import__('native').MODEL.update(b'a')",
    "local_import": "def main():\n from native import MODEL as model\n return model.update(b'a')\nmain()",
    "deleted_alias": "from native import MODEL as model\nresult = model.update(b'a')\ndel model",
    "rebound_alias": "from native import MODEL as model\nresult = model.update(b'a')\nmodel = None",
}


@pytest.mark.parametrize("statements", NATIVE_CHANGES.values(), ids=NATIVE_CHANGES)
@pytest.mark.parametrize("function", ["native.score", "lambda: getattr(native, 'score')()"])
def test_change_of_a_native_object_is_refused(tmp_path, statements, function):
    files = {"native.py": NATIVE_MODULE, "plugin.py": "import native\nnative.MODEL.update(b'a')"}
    with pytest.raises(ProgramError, match="may have changed an object that each worker creates again"):
        store_function(tmp_path, files, f"import native\n{statements}", function)


@pytest.mark.parametrize(
    "statements",
    [
        "native.score(); print(native.score())",
        "print(native.MODEL.hexdigest(), native.SCORER.score())",
        "native.UNUSED.update(b'a')",
        "_ih, _oh = ['', 'native.MODEL.hexdigest()'], {1: b''}",
        "def register(session): session.create_function('size', native.get_size, ['TEXT'])\nprint(native.get_size())",
        "def register(pages): pages.map_batches(lambda batch: native.get_size())",
        "from native import MODEL",
    ],
    ids=["trial", "read", "unused", "displayed", "registered", "registered_lambda", "imported"],
)
@pytest.mark.parametrize("function", ["native.score", "lambda: native.score()"])
def test_use_of_a_native_object_is_accepted(tmp_path, statements, function):
    result = evaluate_on_worker(tmp_path, {"native.py": NATIVE_MODULE}, f"import native\n{statements}", function)
    assert result == repr((hashlib.md5().hexdigest(),) * 2)


@pytest.mark.parametrize(
    ("salt", "statements", "message"),
    [
        ("os.urandom(8)", "", "uses random values at import"),
        ("token_bytes()", "", "uses random values at import"),
        ("create_salt()", "", "uses random values at import"),
        ("os.environ.get('SALT', '').encode()", "os.environ['SALT'] = 'a'", "environment variable SALT"),
        ("os.getenv('SA' + 'lt'.upper(), '').encode()", "os.environ['SALT'] = 'a'", "environment variable SALT"),
        ("open('data/salt', 'rb').read()", "with open('data/salt', 'w') as file: file.write('b')", "salt has changed"),
        ("open('data/salt', 'rb').read()", "os.rename('data', 'old'); os.rename('new', 'data')", "data has changed"),
        ("b'old'", "with open('rules.py', 'a') as file: file.write('MODEL.update(b\"a\")')", "rules.py has changed"),
    ],
)
def test_native_object_that_an_import_creates_differently_is_refused(tmp_path, salt, statements, message):
    source = (
        "import hashlib, os, random\nfrom secrets import token_bytes\ndef create_salt(): return random.randbytes(8)\n"
    )
    files = {"rules.py": f"{source}MODEL = hashlib.md5({salt})\n", "data/salt": "a", "new/salt": "b"}
    with pytest.raises(ProgramError, match=message):
        store_function(tmp_path, files, f"import os, rules\n{statements}", "lambda: rules.MODEL.hexdigest()")


def test_trial_call_that_configures_a_native_object_once_is_refused(tmp_path):
    source = "import hashlib\nMODEL, IS_READY = hashlib.md5(), False\ndef score():\n global IS_READY\n"
    source += " if not IS_READY: MODEL.update(b'a'); IS_READY = True\n return MODEL.hexdigest()"
    result = evaluate_on_worker(tmp_path, {"rules.py": source}, "import rules", "rules.score")
    assert result == repr(hashlib.md5(b"a").hexdigest())
    with pytest.raises(ProgramError, match=r"score uses MODEL\.update"):
        store_function(tmp_path, {"rules.py": source}, "import rules; rules.score()", "rules.score")


def test_worker_must_have_the_environment_variables_of_a_native_object(tmp_path, monkeypatch):
    monkeypatch.setenv("SALT", "secret")
    source = "import hashlib, os, random\nMODEL = hashlib.md5(os.environ['SALT'].encode())\ndef draw(): random.random()"
    code = store_function(tmp_path, {"rules.py": source}, "import rules", "lambda: rules.MODEL.hexdigest()")
    assert b"secret" not in code
    assert call_stored_function(code, tmp_path) == repr(hashlib.md5(b"secret").hexdigest())
    with pytest.raises(ProgramError, match="environment variable SALT at import, which has another value"):
        call_stored_function(code, tmp_path, SALT="other")


CACHE_MODULE = """
import functools, hashlib, numpy
LIMIT = 1
@functools.cache
def load_words(): return ["a"]
@functools.lru_cache(2)
def load_limit(language, offset=0): return {language: LIMIT + offset}
@functools.lru_cache(1)
def load_model(): return hashlib.md5()
@functools.cache
def load_weights(): return numpy.zeros(1)
@functools.lru_cache(2)
def load_table(keys): return list(keys)
@functools.lru_cache(2)
def count_keys(keys): return len(keys)
def call():
    assert count_keys((1,)) == len(load_table((1,)))
    return load_words(), load_limit("en", offset=1), load_model().digest_size + int(load_weights()[0])
"""


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("list.append(caches.load_words(), 'b')", r"cached result of caches\.load_words differs"),
        ("caches.call(); caches.LIMIT = 5", r"cached result of caches\.load_limit differs"),
        ("caches.load_model().update(b'a')", r"uses caches\.load_model"),
        ("model = caches.load_model(); model.update(b'a')", r"uses (caches\.load_)?model"),
        ("result = caches.load_model().update(b'a')", r"uses caches\.load_model"),
        ("result = caches.load_table((1,)).append(2)", r"uses caches\.load_table"),
        ("weights = caches.load_weights(); weights += 1", r"cached result of caches\.load_weights differs"),
    ],
)
def test_changed_result_of_a_cache_is_refused(tmp_path, statements, message):
    with pytest.raises(ProgramError, match=message):
        store_function(tmp_path, {"caches.py": CACHE_MODULE}, f"import caches\n{statements}", "caches.call")


@pytest.mark.parametrize(
    "statements",
    [
        "caches.call(); caches.load_model()",
        "print(caches.load_weights(), caches.count_keys((1, 2)))",
        "caches.load_words().append('b'); caches.load_words.cache_clear()",
    ],
)
def test_cache_without_a_changed_result_is_accepted(tmp_path, statements):
    result = evaluate_on_worker(tmp_path, {"caches.py": CACHE_MODULE}, f"import caches\n{statements}", "caches.call")
    assert result == repr((["a"], {"en": 2}, 16))


def test_cache_that_changes_after_a_submission_is_refused(tmp_path):
    statements = "import caches\ncaches.call()\nfrom partita.udf.capture import capture_code\n"
    statements += "capture_code(caches.call)\nlist.append(caches.load_words(), 'b')"
    with pytest.raises(ProgramError, match="cached result"):
        store_function(tmp_path, {"caches.py": CACHE_MODULE}, statements, "caches.call")


PACKAGE = """
import threading
LIMIT, PATHS, _languages, _directory = 1, [], None, None
class Factory: seed = None
class Tokenizer:
    def __init__(self): self.lock, self.words = threading.RLock(), []
    def add_word(self, word): self.words.append(word)
    def list_words(self): return self.words
TOKENIZER = Tokenizer()
add_word, list_words = TOKENIZER.add_word, TOKENIZER.list_words
def set_languages(languages):
    global _languages
    _languages = languages
def add_path(path): return PATHS.append(path) or len(PATHS)
def find_directory():
    global _directory
    _directory = _directory or "found"
    return _directory
def print_report(title): print(title, find_directory())
class Options(dict): pass
OPTIONS = Options()
def set_option(limit): OPTIONS["limit"] = limit
def get_settings(): return OPTIONS.get("limit", LIMIT), PATHS, Factory.seed, _languages
"""


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("package.LIMIT = 5", (5, [], None, None, [])),
        ("package.PATHS.append('a')", (1, ["a"], None, None, [])),
        ("from package import Factory; Factory.seed = 0", (1, [], 0, None, [])),
        ("package.add_word('a')", (1, [], None, None, ["a"])),
        ("import configuration", (7, [], None, None, [])),
        ("results = list(map(package.add_word, ['a']))", (1, [], None, None, ["a"])),
        ("package.set_option(3)", (3, [], None, None, [])),
        ("count = package.add_path('a')", (1, ["a"], None, None, [])),
        ("package.print_report('a')", (1, [], None, None, [])),
    ],
)
def test_setting_that_only_its_package_reads_is_sent(tmp_path, statement, expected):
    files = {"site-packages/package.py": PACKAGE, "configuration.py": "import package\npackage.LIMIT = 7"}
    function = "lambda: (*package.get_settings(), package.list_words())"
    assert evaluate_on_worker(tmp_path, files, f"import package\n{statement}", function) == repr(expected)


@pytest.mark.parametrize("function", ["lambda: package.get_settings()", "package.get_settings", "call"])
@pytest.mark.parametrize("target", ["", "result = "])
def test_variable_that_a_function_of_a_package_has_assigned_is_sent(tmp_path, function, target):
    definitions = f"import package\n{target}package.set_languages(['en'])\n"
    definitions += "def call(): import package; return package.get_settings()"
    result = evaluate_on_worker(tmp_path, {"site-packages/package.py": PACKAGE}, definitions, function)
    assert result == repr((1, [], None, ["en"]))


@pytest.mark.parametrize(
    ("statements", "expression", "expected"),
    [
        ("import numpy; numpy.set_printoptions(precision=2)", "str(numpy.array([1 / 3]))", "[0.33]"),
        ("import numpy; modes = numpy.seterr(divide='raise')", "numpy.geterr()['divide']", "raise"),
        ("import locale; locale.setlocale(locale.LC_ALL, 'C.UTF-8')", "locale.setlocale(locale.LC_TIME)", "C.UTF-8"),
        ("import csv; csv.field_size_limit(5)", "csv.field_size_limit()", 5),
        ("import csv; csv.register_dialect('excel', delimiter=';')", "next(csv.reader(['a;b'], 'excel'))", ["a", "b"]),
        ("sys.set_int_max_str_digits(0)", "len(str(10**5000))", 5001),
        ("import calendar; calendar.setfirstweekday(6)", "calendar.weekheader(2)[:2]", "Su"),
        ("import urllib.parse; urllib.parse.uses_params.append('a')", "urllib.parse.urlparse('a://b/c;d').params", "d"),
        ("import mimetypes; print(mimetypes.guess_extension('a/b'))", "mimetypes.guess_type('a.txt')[0]", "text/plain"),
    ],
)
def test_setting_of_numpy_or_the_standard_library_is_sent(tmp_path, statements, expression, expected):
    assert evaluate_on_worker(tmp_path, {}, statements, f"lambda: {expression}") == repr(expected)


@pytest.mark.parametrize("call", ["mimetypes.add_type('a/b', '.c')", "list(map(mimetypes.add_type, ['a/b'], ['.c']))"])
def test_variable_that_a_standard_function_has_assigned_is_sent(tmp_path, call):
    result = evaluate_on_worker(tmp_path, {}, f"import mimetypes; {call}", "lambda: mimetypes.guess_type('name.c')")
    assert result == repr(("a/b", None))


def test_seeding_the_global_generator_of_a_package_is_not_refused(tmp_path):
    source = "SEED = None\ndef set_seed(seed):\n global SEED\n SEED = seed"
    files = {"site-packages/package/__init__.py": "def get(): return 1", "site-packages/package/random.py": source}
    assert (
        evaluate_on_worker(tmp_path, files, "import package.random; package.random.set_seed(0)", "package.get") == "1"
    )


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("'a'.__hash__()", "calls hash"),
        ("builtins.hash('a')", "calls hash"),
        ("package.get_fingerprint('a')", "calls hash"),
        ("msgspec.defstruct('Page', ['page_id'], bases=(Base,))", "may subclass"),
        ("type(Base)('Page', (Base,), {'__annotations__': {'page_id': int}})", "may subclass"),
    ],
)
def test_indirect_hash_call_or_struct_definition_is_refused(tmp_path, expression, message):
    files = {"site-packages/package.py": "def get_fingerprint(text): return hash(text)"}
    definitions = "import builtins, msgspec, package\nclass Base(msgspec.Struct, rename='camel'): pass"
    with pytest.raises(ProgramError, match=message):
        evaluate_on_worker(tmp_path, files, definitions, f"lambda: {expression}")


def compute_identity(directory, source, function="rules.get", statements="", **environment):
    write_files(directory, {"rules.py": source})
    program = f"import rules\n{statements}\nfrom partita.udf.capture import capture_code\n"
    return run_python("-c", f"{program}print(capture_code({function}).digest)", cwd=directory, env=environment or None)


def write_model(directory, weight):
    with closing(sqlite3.connect(directory / "model.db")) as connection:
        connection.execute(f"PRAGMA user_version = {weight}")


@pytest.mark.parametrize("path", ["'model.db'", "os.path.join(os.path.dirname(__file__), 'model.' + 'db'.lower())"])
def test_file_that_native_code_opens_at_import_must_not_change(tmp_path, path):
    source = f"import os, sqlite3\nCURSOR, INPUT = sqlite3.connect({path}).cursor(), 'input.txt'\n"
    source += "def get(): return CURSOR.execute('PRAGMA user_version').fetchone()[0]"
    write_model(tmp_path, 1)
    write_files(tmp_path, {"input.txt": "old"})
    code, identity = (
        store_function(tmp_path, {"rules.py": source}, "import rules", "rules.get"),
        compute_identity(tmp_path, source),
    )
    write_files(tmp_path, {"input.txt": "new"})
    assert (call_stored_function(code, tmp_path), compute_identity(tmp_path, source)) == ("1", identity)
    write_model(tmp_path, 2)
    assert compute_identity(tmp_path, source) != identity
    with pytest.raises(ProgramError, match=r"model\.db at submission, but another file or content"):
        call_stored_function(code, tmp_path)


def test_worker_must_load_the_same_native_file(tmp_path):
    source = "import os, sqlite3\nCURSOR = sqlite3.connect('new.db' if os.path.exists('new') else 'model.db').cursor()"
    write_model(tmp_path, 1)
    code = store_function(tmp_path, {"rules.py": source}, "import rules", "lambda: bool(rules.CURSOR)")
    assert call_stored_function(code, tmp_path) == "True"
    (tmp_path / "new").touch()
    with pytest.raises(ProgramError, match="another file or content on a worker"):
        call_stored_function(code, tmp_path)


def test_native_file_that_is_replaced_after_the_import_is_refused(tmp_path):
    write_model(tmp_path, 1)
    files = {"rules.py": "import sqlite3\nCURSOR = sqlite3.connect('model.db').cursor()", "new.db": ""}
    with pytest.raises(ProgramError, match=r"model\.db has changed since the program started"):
        store_function(tmp_path, files, "import os, rules; os.replace('new.db', 'model.db')", "lambda: rules.CURSOR")


@pytest.mark.parametrize("statement", ["", "package.options.limit = 5"])
def test_package_may_export_its_settings_from_a_submodule(tmp_path, statement):
    files = {
        "site-packages/package/__init__.py": "from package.config import options",
        "site-packages/package/config.py": "class Options: limit = 1\noptions = Options()",
    }
    result = evaluate_on_worker(tmp_path, files, f"import package\n{statement}", "lambda: package.options.limit")
    assert result == ("5" if statement else "1")


@pytest.mark.parametrize(
    ("body", "function", "is_read"),
    [
        ("return 1", "rules.get", False),
        ("return 1", "lambda: rules.get()", False),
        ("return DAY", "rules.get", True),
        ("return Report().get_day()", "rules.get", True),
        ("return globals()['day'.upper()]", "rules.get", True),
        ("return read_sql('SELECT * FROM DAY')", "rules.get", True),
        ("return 1", "lambda: '{0.%s}'.__mod__('day'.upper()).format(rules)", True),
        ("return 1", "lambda modules=[rules]: read_settings(*modules)", True),
        ("import rules; return read_settings(rules)", "rules.get", True),
    ],
)
def test_identity_covers_the_variables_that_the_function_may_read(tmp_path, body, function, is_read):
    source = f"import os\nDAY = os.environ['DAY']\nclass Report:\n def get_day(self): return DAY\ndef get(): {body}"
    first, second = (compute_identity(tmp_path, source, function, DAY=day) for day in "12")
    assert (first != second) == is_read


def test_code_and_connections_that_the_function_does_not_use_are_not_refused(tmp_path):
    source = "import sqlite3\nDATABASE = None\ndef get(): return 7\ndef find_shard(text): return hash(text) % 2\n"
    source += "def connect():\n global DATABASE\n DATABASE = sqlite3.connect(':memory:')"
    assert evaluate_on_worker(tmp_path, {"rules.py": source}, "import rules\nrules.connect()", "rules.get") == "7"


@pytest.mark.parametrize("expression", ["int(sys.argv[2])", "parser.parse_args().limit"])
def test_module_may_read_the_arguments_of_the_program(tmp_path, expression):
    source = "import argparse, sys\nparser = argparse.ArgumentParser()\n"
    source += f"parser.add_argument('--limit', type=int, required=True)\nLIMIT = {expression}"
    definitions = "sys.argv += ['--limit', '7']\nimport rules"
    assert evaluate_on_worker(tmp_path, {"rules.py": source}, definitions, "lambda: rules.LIMIT") == "7"


def test_unread_arguments_of_the_program_are_not_stored(tmp_path):
    definitions = "sys.argv.append('TOKEN'.lower() * 2)\nimport rules"
    assert b"tokentoken" not in store_function(tmp_path, {"rules.py": "N = 7"}, definitions, "lambda: rules.N")
