"""Global variables that the stored copy of a function does not share with installed code."""

import pickle

import pytest

from tests.api.test_local_modules import LAZY_WORDS, store_function


@pytest.mark.xfail(strict=True, reason="a nested function of an installed module gets a copy of the module's variables")
def test_nested_function_of_an_installed_module_sees_its_variables(tmp_path, monkeypatch):
    text = f"{LAZY_WORDS}\ndef build_function():\n    return lambda: load_words() or WORDS"
    definitions = "sys.path.append(sys.path[0] + '/site-packages')\nimport installed_words"
    modules = {"site-packages/installed_words.py": text}
    code = store_function(tmp_path, modules, definitions, "installed_words.build_function()")
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    assert pickle.loads(code)() == ["spam"]
