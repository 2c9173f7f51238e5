"""Classes and modules whose stored copies differ from the program's, or are refused."""

import pickle
import subprocess

import pytest

from partita.model.errors import PermanentTaskError
from tests.api.test_decorator_objects import VALIDATION_MODULE, store_decorated_function
from tests.api.test_local_modules import store_function
from tests.api.test_pickle_files import run_file_program, run_with_importable_module
from tests.api.test_shared_variables import call_twice
from tests.api.test_stored_classes import PROFILE_CLASS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a stored base class lists the program's subclasses")
def test_installed_class_lists_the_subclasses_of_the_program(tmp_path):
    definitions = "from html.parser import HTMLParser\nclass LinkParser(HTMLParser): pass"
    code = store_function(tmp_path, {}, definitions, "lambda: [cls.__name__ for cls in HTMLParser.__subclasses__()]")
    assert "LinkParser" in pickle.loads(code)()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="msgspec exposes only the results of these options")
@pytest.mark.parametrize(
    ("option", "expected"), [("rename='camel'", {"pageId": 1}), ("tag=str.lower", {"type": "page", "page_id": 1})]
)
def test_struct_that_the_job_defines_inherits_options(tmp_path, option, expected):
    definitions = f"import msgspec\nclass Base(msgspec.Struct, {option}): pass\n"
    definitions += "def call():\n class Page(Base): page_id: int\n return msgspec.to_builtins(Page(1))"
    assert pickle.loads(store_function(tmp_path, {}, definitions, "call"))() == expected


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="pickle calls the class before it has its attributes")
def test_constructor_that_refers_to_an_instance_of_its_class_is_called(tmp_path):
    definitions = "class Tag(str):\n cache = {}\n def __getnewargs__(self): return (self[1:-1],)\n"
    definitions += " def __new__(cls, name): return cls.cache.setdefault(name, super().__new__(cls, f'<{name}>'))\n"
    assert pickle.loads(store_function(tmp_path, {}, f"{definitions}Tag('a')", "lambda: Tag('a')"))() == "<a>"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only == detects the worker's copy of a stored class")
def test_pickle_has_the_stored_class_of_an_importable_module(tmp_path, monkeypatch):
    body = "return load_file('model.pkl') is Label.BAD"
    assert run_with_importable_module(tmp_path, monkeypatch, "Label.BAD", body) == "[True]"


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="a module is stored with all functions")
def test_unused_function_may_name_an_unpicklable_variable(tmp_path):
    modules = {"limits.py": "import threading\nLOCK = threading.Lock()\nSIZE = 5\ndef get_lock(): return LOCK"}
    assert pickle.loads(store_function(tmp_path, modules, "import limits", "lambda: limits.SIZE"))() == 5


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="the wrapper holds all module variables")
def test_validate_call_with_defer_build_is_stored(tmp_path):
    source = VALIDATION_MODULE.replace("True", "False")  # The value of __pydantic_complete__.
    code = store_decorated_function(
        tmp_path, "pydantic._internal._validate_call", source, "ValidateCallWrapper(lambda: 5)"
    )
    assert call_twice(code, tmp_path / "site-packages") == "[5, 5]"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pickle passes the converted content to the constructor")
def test_constructor_does_not_convert_the_content_of_an_instance_again(tmp_path):
    definitions = PROFILE_CLASS.format(words="map(str.lower, words)")
    assert pickle.loads(store_function(tmp_path, {}, definitions, "lambda: ENGLISH['a']"))() == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a base's __init__ runs before its subclass has methods")
def test_inherited_constructor_calls_the_method_of_a_subclass(tmp_path):
    definitions = "class Rule:\n def __init__(self): self.limit = self.get_limit()\n def get_limit(self): return 1\n"
    definitions += " def __reduce__(self): return type(self), ()\nclass Child(Rule):\n def get_limit(self): return 7\n"
    code = store_function(tmp_path, {}, f"{definitions}Child.default = Child()", "lambda: Child.default.limit")
    assert pickle.loads(code)() == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only == detects the worker's copy of a stored class")
def test_ordering_of_two_copies_of_a_class_does_not_become_null(tmp_path, monkeypatch):
    (tmp_path / "ranks.py").write_text("import dataclasses\n@dataclasses.dataclass(order=True)\nclass Rank: value: int")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    body = "return load_file('model.pkl') < Rank(2)"
    assert run_file_program(tmp_path, "from ranks import Rank", "Rank(1)", body) != "[None]"
