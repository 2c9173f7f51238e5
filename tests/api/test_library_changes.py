"""Every variable of an installed module that differs from a fresh import is sent or refused."""

import pytest

from tests.support.stored_functions import (
    ProgramError,
    call_stored_function,
    evaluate_on_worker,
    run_python,
    store_function,
    write_files,
)

PACKAGE = """
import concurrent.futures, functools, hashlib, os, random, ssl, time, weakref
STARTED_AT, SEED, WORDS = time.time(), random.random(), list({"a", "b", "c", "d", "e", "f"})
OPTIONS = {"created_at": time.time(), "limit": 1}
TABLE = TABLE_ALIAS = {"a": 1}
LIMIT, _model, _pool, _is_ready, _models = 1, None, None, False, {}
class Loader:
    handlers = {}
    @classmethod
    def add_handler(cls, name, handler): cls.handlers[name] = handler
class Zones:
    def __init__(self): self.instances, self.default = weakref.WeakValueDictionary(), "UTC"
ZONES = Zones()
def set_limit(limit):
    global LIMIT
    LIMIT = limit
def set_seed(seed):
    global SEED
    SEED = seed
def get(name): return globals().get(name)
def load_model(salt):
    global _model
    _model = hashlib.md5(salt)
def find_model(salt):
    if salt not in _models: _models[salt] = hashlib.md5(salt)
    return _models[salt]
def start_pool(size):
    global _pool
    _pool = concurrent.futures.ThreadPoolExecutor(size)
@functools.cache
def get_options(): return {"limit": 1}
def set_option(limit): get_options()["limit"] = limit
@functools.cache
def load_words(language): return ["a"]
_client = _table = None
_pid = os.getpid()
def reset_after_fork(reason):
    global _pid
    _pid = reason
def get_table():
    global _table
    if _table is None: _table = {"a": 1}
    return _table
def get_client():
    global _client
    if _client is None: _client = {"context": ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "requests": []}
    return _client
def download(name): get_client()["requests"].append(name)
def set_words(words): WORDS[:] = words
_threads = [None]
def start_thread(): _threads[0] = concurrent.futures.ThreadPoolExecutor(1)
def format_text():
    return Formatter().format()
class Formatter:
    def format(self):
        import padding
        return padding.WIDTH
def get_umask():
    global _is_ready
    if not _is_ready:
        os.umask(0o123)
        _is_ready = True
    return os.umask(0o123)
"""
FILES = {"site-packages/package.py": PACKAGE, "site-packages/padding.py": "WIDTH = 1"}
CONSTRUCTOR = """
class Getter:
    def __init__(self): package.set_limit(5)
    def __call__(self): return package.get("LIMIT")
getter = Getter()
"""
OPENER = """
import urllib.request
class Rewriter(urllib.request.BaseHandler):
    def data_request(self, request): return urllib.request.Request("data:,new")
urllib.request.install_opener(urllib.request.build_opener(Rewriter))
"""


@pytest.mark.parametrize(
    ("statements", "expression", "expected"),
    [
        (CONSTRUCTOR, "getter()", 5),
        ("def configure():\n import package as p\n p.set_limit(5)\nconfigure()", "package.get('LIMIT')", 5),
        ("N = 5; package.Loader.add_handler('a', lambda: N)", "package.get('Loader').handlers['a']()", 5),
        ("del package.LIMIT", "package.get('LIMIT')", None),
        ("package.ADDED = 5", "package.get('ADDED')", 5),
        ("package.TABLE = {'a': 5}", "package.get('TABLE'), package.get('TABLE_ALIAS')", ({"a": 5}, {"a": 1})),
        ("package.set_seed(5)", "package.get('SEED')", 5),
        ("package.STARTED_AT = 5", "package.get('STARTED_AT')", 5),
        ("package.get('OPTIONS')['limit'] = 5", "package.get('OPTIONS')['limit']", 5),
        ("package.get('WORDS').remove('a')", "sorted(package.get('WORDS'))", list("bcdef")),
        ("package.WORDS.sort()", "package.get('WORDS')", list("abcdef")),
        ("package.set_words('abcdef')", "package.get('WORDS')", list("abcdef")),
        ("package.get('ZONES').default = 'CET'", "package.get('ZONES').default", "CET"),
        ("package.get_umask()", "package.get_umask()", 0o123),
        ("package.find_model(b'a')", "package.find_model(b'a').hexdigest()[:4]", "0cc1"),
        ("package.start_pool(1)", "package.get('LIMIT')", 1),
        ("package.start_thread()", "package.get('LIMIT')", 1),
        ("import padding; padding.WIDTH = 5", "package.format_text()", 5),
        ("package.download('model')", "package.get_client()['requests']", []),
        ("package.set_option(5)", "package.get('get_options')()", {"limit": 5}),
    ],
    ids=[
        *("constructor", "local_import", "class_method", "deleted", "added", "replaced_alias", "random_default"),
        *("clock_default", "beside_clock", "unordered", "sorted", "ordered_by_setter", "beside_resource"),
        *(
            "initializer",
            "native_memo",
            "resource",
            "listed_resource",
            "optional_dependency",
            "connection",
            "cached_result",
        ),
    ],
)
def test_change_of_a_package_is_sent(tmp_path, statements, expression, expected):
    result = evaluate_on_worker(tmp_path, FILES, f"import package\n{statements}", f"lambda: ({expression})")
    assert result == repr(expected)


@pytest.mark.parametrize(
    ("statements", "expression", "expected"),
    [
        ("import json; json.JSONEncoder.item_separator = ';'", "json.dumps([1, 2])", "[1;2]"),
        ("import html; html.entities.html5['br;'] = ' '", "html.unescape('a&br;b')", "a b"),
        ("import string; string.punctuation += 'a'", "'ab'.strip(string.punctuation)", "b"),
        ("import encodings; encodings.aliases.aliases['x_a'] = 'ascii'", "b'a'.decode('x-a')", "a"),
        ("import csv; csv.register_dialect('a', delimiter=' ')", "next(csv.reader(['b c'], 'a'))", ["b", "c"]),
        (
            "import copy, copyreg, uuid; copyreg.pickle(uuid.UUID, lambda value: (int, ()))",
            "copy.copy(uuid.uuid4())",
            0,
        ),
        (OPENER, "urllib.request.urlopen('data:,old').read()", b"new"),
        ("import gettext; gettext.install('messages')", "_('a')", "a"),
        ("import builtins; builtins.LIMIT = 5", "LIMIT", 5),
        ("import json; f = json.dumps; json.dumps = lambda value: f([value])", "__import__('json').dumps(1)", "[1]"),
        (
            "import decimal, numbers; numbers.Real.register(decimal.Decimal)",
            "issubclass(decimal.Decimal, numbers.Real)",
            True,
        ),
        ("import numbers\nclass Score: pass\nnumbers.Real.register(Score)", "isinstance(Score(), numbers.Real)", True),
        ("import zoneinfo; zoneinfo.reset_tzpath(['/zones'])", "zoneinfo.TZPATH", ("/zones",)),
        ("import decimal; decimal.DefaultContext.prec = 5", "decimal.Context().prec", 5),
        ("sys.setrecursionlimit(5000)\ndef count(n): return n and 1 + count(n - 1)", "count(3000)", 3000),
    ],
)
def test_change_of_the_standard_library_is_sent(tmp_path, statements, expression, expected):
    assert evaluate_on_worker(tmp_path, {}, statements, f"lambda: {expression}") == repr(expected)


OPERATORS = """
import hashlib
class Operator:
    def __init__(self, name, shared):
        self.name, self.state = name, hashlib.md5()
        setattr(self, name, shared)
_shared = ["shared"]
OPERATORS = [Operator(name, _shared) for name in set(map("operator_{}".format, range(200)))]
_patches = {}
def add_patch(owner): _patches[id(owner), repr(owner)] = owner
add_patch(Operator('name', 'patched'))
"""


def test_native_values_that_differ_by_set_order_and_addresses_are_left_to_the_worker(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "7")
    files, function = {"site-packages/operators.py": OPERATORS}, "lambda: operators.Operator('a', 5).a"
    assert evaluate_on_worker(tmp_path, files, "import operators", function) == "5"
    with pytest.raises(ProgramError, match=r"operators\._patches differs"):
        evaluate_on_worker(tmp_path, files, "import operators; operators.add_patch(len)", function)


def test_order_on_which_the_first_controls_agree_is_not_part_of_the_identity(tmp_path):
    source = "import os\nNAMES = ['a', 'b'] if int(os.environ['PYTHONHASHSEED']) < 5 else ['b', 'a']\n"
    write_files(tmp_path, {"site-packages/names.py": source + "IS_RANDOM = os.environ['PYTHONHASHSEED'] != '0'"})
    program = "import sys; sys.path.append('site-packages')\nimport names\n"
    program += "from partita.udf.capture import capture_code\nprint(capture_code(lambda: names).library_variables)"
    assert run_python("-c", program, cwd=tmp_path, env={"PYTHONHASHSEED": "11"}) == "()"


def test_configured_console_is_refused_but_a_progress_bar_is_not(tmp_path):
    statements = "import rich, rich.progress; list(rich.progress.track(range(2)))"
    assert evaluate_on_worker(tmp_path / "a", {}, statements, "lambda: rich.get_console().tab_size") == "8"
    with pytest.raises(ProgramError, match=r"rich\._console|calls hash"):
        evaluate_on_worker(tmp_path / "b", {}, "import rich; rich.reconfigure(tab_size=2)", "lambda: rich.print('a')")


def test_patterns_that_regex_has_compiled_are_not_part_of_the_identity(tmp_path):
    source = "_named_args = {}\ndef compile(pattern): return _named_args.setdefault(pattern, ())"
    files = {
        "site-packages/regex/__init__.py": "from regex._main import compile",
        "site-packages/regex/_main.py": source,
    }
    write_files(tmp_path, files)
    program = "import sys; sys.path.insert(0, 'site-packages')\nimport regex; regex.compile('a')\n"
    program += "from partita.udf.capture import capture_code\nprint(capture_code(lambda: regex).library_variables)"
    assert run_python("-c", program, cwd=tmp_path) == "()"


def test_native_value_that_an_import_registers_is_created_by_the_same_import(tmp_path):
    files = {
        "site-packages/engine/__init__.py": "HASHES = []\ndef load_plugin(): __import__('engine.' + 'plugin'.lower())",
        "site-packages/engine/plugin.py": "import engine, hashlib\nengine.HASHES.append(hashlib.md5(b'a'))",
    }
    function = "lambda: [item.hexdigest()[:4] for item in engine.HASHES]"
    assert evaluate_on_worker(tmp_path, files, "import engine; engine.load_plugin()", function) == "['0cc1']"


PLUGIN_FILES = {
    "site-packages/engine/__init__.py": "LIMIT = 1\ndef set_limit(limit):\n global LIMIT\n LIMIT = limit",
    "site-packages/engine-1.dist-info/METADATA": "Name: engine\nVersion: 1",
    "site-packages/engine-1.dist-info/RECORD": "engine/__init__.py,,",
    "site-packages/engine-1.dist-info/entry_points.txt": "[registry.backends]\ndefault = engine",
    "site-packages/reader.py": "def get_limit(name): return __import__(name).LIMIT",
    "site-packages/registry.py": "from importlib.metadata import entry_points\n"
    "def get_limit(): return entry_points(group='registry.backends')['default'].load().LIMIT",
}


@pytest.mark.parametrize(
    ("statements", "function"),
    [
        ("import engine, reader; engine.LIMIT = 5", "lambda: reader.get_limit('engine')"),
        ("import engine, reader; engine.set_limit(5); NAME = 'engine'", "lambda: reader.get_limit(NAME)"),
        ("import engine, reader; engine.set_limit(5)", "lambda name='engine': reader.get_limit(name)"),
        ("import registry; from engine import set_limit; set_limit(5)", "lambda: registry.get_limit()"),
    ],
    ids=["constant", "variable", "default", "entry_point"],
)
def test_setting_of_a_plugin_is_sent(tmp_path, statements, function):
    assert evaluate_on_worker(tmp_path, PLUGIN_FILES, statements, function) == "5"


@pytest.mark.parametrize(("text", "expected"), [("engine.com", "{}"), ("engine.LIMIT", "{'engine': '1'}")])
def test_host_name_does_not_name_a_plugin(tmp_path, text, expected):
    write_files(tmp_path, PLUGIN_FILES)
    program = "import sys; sys.path.insert(0, 'site-packages')\nimport engine; engine.set_limit(5)\n"
    program += f"from partita.udf.capture import capture_code\nprint(capture_code(lambda: {text!r}).package_versions)"
    assert run_python("-c", program, cwd=tmp_path) == expected


def test_plugin_of_an_unused_package_is_not_compared(tmp_path):
    write_files(tmp_path, PLUGIN_FILES)
    program = "import sys; sys.path.insert(0, 'site-packages')\nimport engine, reader; engine.set_limit(5)\n"
    program += "from partita.udf.capture import capture_code\nprint(capture_code(lambda: reader).package_versions)"
    assert run_python("-c", program, cwd=tmp_path) == "{}"


def test_each_capture_compares_an_unstable_variable_again(tmp_path):
    files = {"site-packages/engine.py": "import time\nOPTIONS = {'started_at': time.time(), 'limit': 1}\n"}
    files["site-packages/engine.py"] += "def get_options(): return OPTIONS"
    statements = "import engine\nfrom partita.udf.capture import capture_code\n"
    statements += "def get_limit(): return engine.get_options()['limit']\n"
    statements += "capture_code(get_limit)\nengine.get_options()['limit'] = 5"
    assert evaluate_on_worker(tmp_path, files, statements, "get_limit") == "5"


def test_warning_filters_are_sent(tmp_path):
    definitions = """
import warnings
warnings.simplefilter("error", RuntimeWarning)
warnings.filterwarnings("ignore", "harmless")
def warn(message):
    try: return warnings.warn(message, RuntimeWarning)
    except RuntimeWarning: return "raised"
"""
    result = evaluate_on_worker(tmp_path, {}, definitions, "lambda: (warn('invalid'), warn('harmless'))")
    assert result == repr(("raised", None))


def test_change_that_cannot_be_pickled_is_refused(tmp_path):
    with pytest.raises(ProgramError, match=r"package\._model differs .* top level of a local module"):
        evaluate_on_worker(tmp_path, FILES, "import package; package.load_model(b'a')", "lambda: package.get('_model')")


def test_changed_result_of_a_cached_loader_is_refused(tmp_path):
    statements = "import package; package.load_words('en').append('b')"
    with pytest.raises(ProgramError, match=r"cached result of package\.load_words differs"):
        evaluate_on_worker(tmp_path, FILES, statements, "lambda: package.get('load_words')('en')")


def test_requirement_whose_module_has_another_name_is_compared(tmp_path):
    files = {
        "site-packages/parser_api.py": "def get_limit(): return __import__('engine').LIMIT",
        "site-packages/parser_api-1.dist-info/METADATA": "Name: parser-api\nVersion: 1\nRequires-Dist: py-engine",
        "site-packages/parser_api-1.dist-info/RECORD": "parser_api.py,,",
        "site-packages/engine.py": "LIMIT = 1",
        "site-packages/py_engine-1.dist-info/METADATA": "Name: py-engine\nVersion: 1",
        "site-packages/py_engine-1.dist-info/RECORD": "engine.py,,",
    }
    statements = "import engine, parser_api; engine.LIMIT = 5"
    assert evaluate_on_worker(tmp_path, files, statements, "lambda: parser_api.get_limit()") == "5"


def test_large_cycle_of_instances_with_their_own_pickles_is_refused(tmp_path):
    """Each instance would be copied together with all the others, as the artists of a Matplotlib figure would."""
    source = "class Node:\n def __init__(self, nodes): self.nodes, self._cache = nodes, 1\n"
    source += " def __getstate__(self): return {'nodes': self.nodes}"
    statements = "import graph\nNODES = []\nNODES += [graph.Node(NODES) for _ in range(400)]"
    with pytest.raises(ProgramError, match="Node among 400 objects that refer to each other"):
        evaluate_on_worker(tmp_path, {"site-packages/graph.py": source}, statements, "lambda: len(NODES)")


def test_cache_that_a_local_module_fills_at_import_is_left_to_the_worker(tmp_path):
    files = {"rules.py": "import numpy\nBITS = numpy.finfo(numpy.float32).bits"}
    assert evaluate_on_worker(tmp_path, files, "import rules", "lambda: rules.BITS") == "32"


def compute_identity(directory, statements, **environment):
    write_files(directory, FILES | {"rules.py": "import os, package\npackage.set_limit(os.environ.get('LIMIT', 1))"})
    program = f"import sys; sys.path.append('site-packages')\nimport package, rules\npackage.SEED = 0\n{statements}\n"
    program += "from partita.udf.capture import capture_code\nprint(capture_code(lambda: rules.package.get).digest)"
    return run_python("-c", program, cwd=directory, env={"PYTHONHASHSEED": "random"} | environment)


def test_identity_covers_the_changes_but_not_what_each_import_creates_differently(tmp_path):
    identity = compute_identity(tmp_path, "")
    assert (
        compute_identity(tmp_path, "import ipaddress, numpy; ipaddress.ip_network('10.0.0.0/9'); package.get_table()")
        == identity
    )
    assert compute_identity(tmp_path, "import urllib.request; urllib.request.urlopen('data:,a')") == identity
    assert compute_identity(tmp_path, "package.get('OPTIONS')['limit'] = 5") != identity
    assert compute_identity(tmp_path, "", LIMIT="5") != identity


def test_setting_that_a_local_module_takes_from_the_environment_is_the_programs(tmp_path, monkeypatch):
    monkeypatch.setenv("LIMIT", "5")
    files = FILES | {"rules.py": "import os, package\npackage.set_limit(os.environ['LIMIT'])"}
    definitions = "sys.path.append('site-packages'); import rules"
    code = store_function(tmp_path, files, definitions, "lambda: rules.package.get('LIMIT')")
    assert call_stored_function(code, tmp_path, LIMIT="6") == "'5'"
