"""The objects of installed decorators are stored. The modules imitate those of cachetools, toolz and pydantic."""

import subprocess

import pytest

from tests.api.test_local_modules import store_function
from tests.api.test_shared_variables import call_twice

LOCKING_MODULE = """
import functools, threading
def wrap_in_closure(function, lock=None):
    condition = threading.Condition(lock)
    def call():
        with condition: return function()
    return call
class Wrapper:
    def __init__(self, function): functools.update_wrapper(self, function).lock = threading.Lock()
    def __reduce__(self): return self.__qualname__
    def __call__(self):
        with self.lock: return self.__wrapped__()
"""
CURRY_MODULE = """
import pkgutil
class curry:
    def __init__(self, function): self.function, self.__module__ = function, function.__module__
    def __call__(self): return self.function()
    def __reduce__(self): return pkgutil.resolve_name, (f"{self.__module__}:call",)
"""
VALIDATION_MODULE = """
class ValidateCallWrapper:
    __slots__ = ("function", "ns_resolver", "config_wrapper", "__pydantic_complete__")
    def __init__(self, function):
        self.function, self.ns_resolver, self.__pydantic_complete__ = function, function.__globals__, True
    def __call__(self): return self.function()
"""


def store_decorated_function(directory, module_name, source, expression):
    modules = {f"site-packages/{module_name.replace('.', '/')}.py": source}
    definitions = f"sys.path.insert(0, 'site-packages')\nimport threading\nfrom {module_name} import *\n"
    definitions += f"HELD_LOCK = threading.Lock()\nHELD_LOCK.acquire()\ncall = {expression}"
    return store_function(directory, modules, definitions, "lambda: call()")


@pytest.mark.parametrize(
    ("module_name", "source", "decorator"),
    [
        ("locking", LOCKING_MODULE, "wrap_in_closure"),
        ("locking", LOCKING_MODULE, "Wrapper"),
        ("toolz.functoolz", CURRY_MODULE, "curry"),
        ("pydantic._internal._validate_call", VALIDATION_MODULE, "ValidateCallWrapper"),
    ],
    ids=["lock in a closure", "lock in an object", "curry", "validate_call"],
)
def test_object_of_a_decorator_is_stored(tmp_path, module_name, source, decorator):
    code = store_decorated_function(tmp_path, module_name, source, f"{decorator}(lambda: 5)")
    assert call_twice(code, tmp_path / "site-packages") == "[5, 5]"


def test_decorator_with_a_held_lock_is_refused(tmp_path, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        store_decorated_function(tmp_path, "locking", LOCKING_MODULE, "wrap_in_closure(lambda: 5, HELD_LOCK)")
    assert "cannot be sent to workers: cannot pickle '_thread.lock'" in capfd.readouterr().err


def test_curried_function_of_an_installed_module_is_imported(tmp_path):
    source = "import threading, toolz.functoolz\nLOCK = threading.Lock()\n"
    source += "@toolz.functoolz.curry\ndef call(): return LOCK and 5"
    modules = {"site-packages/toolz/functoolz.py": CURRY_MODULE, "site-packages/library.py": source}
    definitions = "sys.path.insert(0, 'site-packages')\nfrom library import call"
    code = store_function(tmp_path, modules, definitions, "lambda: call()")
    assert call_twice(code, tmp_path / "site-packages") == "[5, 5]"
