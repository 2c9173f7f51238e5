"""State that neither a pickle nor a module's variable shows is refused if the function may depend on it."""

import pytest

from tests.support.stored_functions import ProgramError, evaluate_on_worker, store_function

PACKAGE = """
import array, dependency, functools, hashlib, os, random, time
from package import buckets
class Vocabulary:
    is_stop = False
    def __init__(self): self._words, self._lengths, self.table = set(), {}, None
    def __reduce__(self): return Vocabulary, ()
    def add_word(self, word): self._words.add(word)
    def add_words(self, words):
        self._words.update(words)
        return self
    def has_word(self, word): return word in self._words
    def load_table(self): self.table = {"a": 1}
    def get_length(self, word):
        self.load_table()
        self._lengths[word] = len(word)
        return self._lengths[word]
    @functools.cached_property
    def size(self): return 3
    def get_id(self, word): return self._lengths.setdefault(word, len(self._lengths))
    def add_weight(self, weight): self._weights = array.array("d", [weight])
class Model:
    def __init__(self): self._is_loaded, self._state, self._descriptor = False, None, os.open("/dev/zero", os.O_RDONLY)
    def __reduce__(self): return Model, ()
    def load(self, data): self._is_loaded, self._state = True, hashlib.md5(data)
    def read_byte(self): return os.read(self._descriptor, 1)
    def predict(self):
        if not self._is_loaded: self.load(b"")
        return self._state.hexdigest()
class Name:
    def __init__(self, text): self.text, self._hash = text, hash(text)
    def __eq__(self, other): return self.text == other.text
    def __hash__(self): return self._hash
def find_shard(word): return dependency.compute_shard(word)
class ClockModel:
    def __init__(self): self._state = hashlib.md5(b"%d" % time.time_ns())
    def hexdigest(self): return self._state.hexdigest()
class Sampler:
    def __init__(self, cls): self._salt = cls(random.getrandbits(64))
    def __reduce__(self): return Sampler, (type(self._salt),)
class Entry:
    __slots__ = ("vocabulary",)
    def __init__(self, vocabulary): self.vocabulary = vocabulary
    flag = property(id, lambda self, value: None)  # The getter is native, as with pybind11.
class Pipeline:
    def train(self, words): self.buckets = set(map(find_bucket, words))
    def __init__(self): self.vocabulary = Vocabulary()
def find_bucket(word): return buckets.compute_index(word)
_MEMO = {}
def _convert_word(word):
    _MEMO[hash(word)] = word.upper()
    return _MEMO[hash(word)]
def convert_word(word): return _convert_word(word)
class BloomFilter:
    def __init__(self, words): self.buckets = set(map(find_bucket, words))
    def __contains__(self, word): return find_bucket(word) in self.buckets
class Token:
    def __init__(self, text): self.text, self._hash = text, None
    def __eq__(self, other): return self.text == other.text
    def __hash__(self):
        self._hash = self._hash or hash(self.text)
        return self._hash
class Column:
    def __init__(self, name): self.name, self.is_id = name, hash(name) == hash("id")
    def get_checksum(self): return hash(self.name)
class Options: limit = 1
_limit, _model = 1, None
def _assign_limit(limit):
    global _limit
    _limit = limit
def replace_limit(limit): return _limit, _assign_limit(limit)
def double_limit():
    global _limit
    _limit *= 2
    return _limit
def replace_option(limit):
    previous, Options.limit = Options.limit, limit
    return previous
def get_limit(): return _limit * Options.limit
def load_model(name):
    global _model
    _model = _model or name.upper()
    return _model
def predict(): return load_model("en")
"""
SPOOLING_MODULE = """
import os
class SpoolFile:
    def __init__(self, path, pid): self._path, self._pid = path, pid
    def __reduce__(self): return SpoolFile, (self._path, self._pid)
    def __del__(self): os.getpid() == self._pid and os.remove(self._path)
"""
WORD_CLASS = "class Word(str):\n def __hash__(self): return vars(self).setdefault('value', hash(str(self)))\n"
ARRAY = "import numpy; values = numpy.array([None])\n"
VOCABULARY = "vocabulary = package.Vocabulary()\n"


def compare_with_worker(directory, source, statements, expression):
    files = {
        "site-packages/package/__init__.py": PACKAGE,
        "site-packages/package/buckets.py": "def compute_index(word): return hash(word) % 1024",
        "site-packages/dependency.py": "def compute_shard(word): return hash(word) % 1024",
        "rules.py": f"import hashlib, package, socket, time\n{source}",
    }
    definitions = f"import package, rules, socket, time\n{statements}\nexpected = {expression}"
    return evaluate_on_worker(directory, files, definitions, f"lambda: ({expression}) == expected")


@pytest.mark.parametrize(
    ("statements", "expression", "message"),
    [
        ("socket.setdefaulttimeout(5)", "socket.getdefaulttimeout()", "calls socket.setdefaulttimeout"),
        ("from socket import setdefaulttimeout as f; f(5); import ftplib", "bool(ftplib.FTP)", "calls f,"),
        ("sys.setrecursionlimit(5000)", "sys.getrecursionlimit()", "calls sys.setrecursionlimit"),
        ("import datetime; time.tzset()", "datetime.datetime.fromtimestamp(0)", "calls time.tzset"),
        ("import sqlite3; sqlite3.register_adapter(set, str)", "bool(sqlite3.connect(''))", "register_adapter"),
        ("import threading; threading.stack_size(1 << 24)", "threading.stack_size(1 << 24)", "calls threading.stack"),
        (f"{ARRAY}values.flags.writeable = False", "values.flags.writeable", "ndarray.flags.writeable differs"),
        (f"{ARRAY}values.setflags(write=False)", "memoryview(values).readonly", "calls ndarray.setflags"),
        ("model = package.Model(); model.load(b'a')", "model.predict()", "uses model.load"),
        ("WORDS = {package.Name('a')}", "package.Name('a') in WORDS", "Name.__hash__ calls hash"),
        (f"{ARRAY}[values][0].flags.writeable = False", "[values][0].flags.writeable", "writeable differs"),
        (f"{ARRAY}values[:].shape = 1, 1", "values.shape", r"assigns values\[...\].shape"),
        ("model = package.Pipeline(); model.train('a')", "len(model.buckets)", "compute_index calls hash"),
        (f"{VOCABULARY}entry = package.Entry(vocabulary); entry.flag = 1", "vocabulary.size", "assigns entry.flag"),
        ("sampler = package.Sampler(int)", "sampler._salt", "each copy of Sampler"),
        ("", "package.find_shard('a')", "compute_shard calls hash"),
        (f"{WORD_CLASS}WORDS = {{Word('a')}}", "Word('a') in WORDS", "Word.__hash__ calls hash"),
        ("TOKENS = {package.Token('a')}", "package.Token('a') in TOKENS", "Token.__hash__ calls hash"),
        ("WORDS = package.BloomFilter('a')", "'a' in WORDS", "compute_index calls hash"),
        ("", "package.find_bucket('a')", "compute_index calls hash"),
    ],
)
def test_state_that_workers_would_lack_is_refused(tmp_path, statements, expression, message):
    with pytest.raises(ProgramError, match=message):
        compare_with_worker(tmp_path, VOCABULARY, statements, expression)


@pytest.mark.parametrize(
    "source",
    [
        "MODEL = hashlib.md5(str(time.time_ns()).encode())",
        "from time import time_ns as read\nsalt = b'%d' % read()\nMODEL = hashlib.md5()\nMODEL.update(salt)",
        "def load():\n model = hashlib.md5(time.ctime().encode())\n return model\nMODEL = load()",
        "MODEL = hashlib.md5()\ndef add_salt(salt): MODEL.update(salt)\nadd_salt(time.strftime('%s').encode())",
        "MODEL = package.ClockModel()",
        "def load(): return 1, hashlib.md5(time.ctime().encode())\nVERSION, MODEL = load()",
        "MODEL = hashlib.md5()\nif time.time() % 2 < 1: MODEL.update(b'a')",
        "class Model:\n def __init__(self): self.state = hashlib.md5(b'%d' % time.time())\n"
        " def hexdigest(self): return self.state.hexdigest()\nMODEL = Model()",
    ],
)
def test_native_object_from_the_clock_is_refused(tmp_path, source):
    with pytest.raises(ProgramError, match=r"rules\.MODEL may depend on the clock \(.*\.py, line \d"):
        compare_with_worker(tmp_path, source, "", "rules.MODEL.hexdigest()")


@pytest.mark.parametrize(
    ("source", "statements", "expression"),
    [
        ("", "socket.setdefaulttimeout(5); sys.setrecursionlimit(5000); import json", "json.dumps(1)"),
        ("", "import gc, numpy; gc.disable(); numpy.random.seed(1); time.sleep(0)", "numpy.setdiff1d([1], []).size"),
        ("", "import threading; previous = threading.stack_size(1 << 24)", "threading.stack_size(1 << 24)"),
        ("", "import pyarrow; table = pyarrow.table({'a': [1]}); copy = table.set_column(0, 'b', [[2]])", "len(table)"),
        ("", "time.sleep(0)", "time.sleep(0) or 1"),
        ("", "import pyarrow; pyarrow.set_cpu_count(1)", "pyarrow.scalar(1).as_py()"),
        ("socket.setdefaulttimeout(5)\ndef get(): return socket.getdefaulttimeout()", "", "rules.get()"),
        (f"{VOCABULARY}vocabulary.is_stop = True", "", "rules.vocabulary.is_stop"),
        ("", VOCABULARY, "vocabulary.get_length('a') + vocabulary.size"),
        (VOCABULARY, "", "rules.vocabulary.get_length('a') + rules.vocabulary.size"),
        ("", "", "package.convert_word('a')"),
        ("", "previous = package.replace_limit(5)", "package.get_limit()"),
        ("", "limit = package.double_limit()", "package.get_limit()"),
        ("", "previous = package.replace_option(5)", "package.get_limit()"),
        ("", "groups = {}; groups.setdefault('a', 1)", "groups['a']"),
        ("", "import zlib; zlib.crc32(b'a')", "zlib.crc32(b'a')"),
        (
            "def load():\n start = time.time()\n return hashlib.md5(), time.time() - start\nMODEL, SECONDS = load()",
            "",
            "rules.MODEL.hexdigest()",
        ),
        ("", "column = package.Column('id')", "column.is_id"),
        ("", "model = package.load_model('en')", "package.predict()"),
        ("start = time.time()\nMODEL = hashlib.md5()\nSECONDS = time.time() - start", "", "rules.MODEL.hexdigest()"),
        (
            "import logging\ndef load():\n start = time.time()\n model = hashlib.md5()\n"
            " logging.info('%s', time.time() - start)\n return model\nMODEL = load()",
            "",
            "rules.MODEL.hexdigest()",
        ),
    ],
)
def test_state_that_workers_reproduce_or_do_not_need_is_accepted(tmp_path, source, statements, expression):
    assert compare_with_worker(tmp_path, source, statements, expression) == "True"


@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        (f"{VOCABULARY}vocabulary.is_stop = True", "vocabulary.is_stop"),
        (f"{VOCABULARY}vocabulary.add_word('a')", "vocabulary.has_word('a')"),
        ("vocabulary = package.Vocabulary().add_words('a')", "vocabulary.has_word('a')"),
        ("model = package.Pipeline(); model.vocabulary.is_stop = True", "model.vocabulary.is_stop"),
        ("rules.vocabulary.is_stop = True", "rules.vocabulary.is_stop"),
        ("import collections; counts = collections.Counter(); counts.limit = 1", "counts.limit"),
        (f"{VOCABULARY}vocabulary.get_id('a')", "vocabulary.get_id('b')"),
        (f"{VOCABULARY}vocabulary.add_weight(2)", "vocabulary._weights[0]"),
        ("model = package.Model()", "model.predict()"),
        ("sampler = package.Sampler(str)", "sampler._salt"),
        ("models = [package.Model() for _ in range(50)]; model = models[-1]", "model.read_byte()"),
        ("import yarl; URLS = {yarl.URL('http://a/b')}", "yarl.URL('http://a/b') in URLS"),
        ("from packaging.tags import Tag; TAGS = {Tag('a', 'b', 'c')}", "Tag('a', 'b', 'c') in TAGS"),
        ("import numpy; values = numpy.arange(4); values.shape = 2, 2", "values.shape, values.ndim"),
    ],
)
def test_attributes_that_a_pickle_omits_are_restored(tmp_path, statements, expression):
    assert compare_with_worker(tmp_path, VOCABULARY, statements, expression) == "True"


def test_submission_runs_no_finalizer_of_a_copy(tmp_path):
    (path := tmp_path / "spool").touch()
    files = {"site-packages/spooling.py": SPOOLING_MODULE}
    definitions = "sys.path.insert(1, 'site-packages'); import atexit, os, spooling\n"
    definitions += f"spool = spooling.SpoolFile({str(path)!r}, os.getpid())\n"
    definitions += "atexit.register(os._exit, 0)"  # Skips the finalizer of the original.
    store_function(tmp_path, files, definitions, "lambda: bool(spool)")
    assert path.exists()


def test_native_setter_method_of_a_parameter_is_refused(tmp_path):
    statements = f"{ARRAY}def freeze(array): array.setflags(write=False)\nfreeze(values)"
    with pytest.raises(ProgramError, match=r"freeze in .* calls ndarray\.setflags"):
        compare_with_worker(tmp_path, "", statements, "memoryview(values).readonly")
