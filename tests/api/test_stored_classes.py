"""The stored copy of a class behaves as the class does."""

import enum
import pickle

import pytest

from partita.api.code_pickle import serialize_code
from tests.api.test_local_modules import store_function

SUBCLASSES = """
class Short(Rule): pass
class Spam(Rule): pass
class Scam(Spam): pass
def list_names(classes): return [cls.__name__ for cls in classes]
"""
REGISTRIES = {
    "base": "RULES = []\nclass Rule:\n def __init_subclass__(cls): RULES.append(cls)",
    "attribute": "class Rule:\n rules = []\n def __init_subclass__(cls): cls.rules.append(cls)\nRULES = Rule.rules",
    "metaclass": "import abc\nRULES = []\nclass Meta(abc.ABCMeta):\n def __init__(cls, name, bases, attributes):\n"
    "  RULES.extend([cls] * len(bases))\nclass Rule(metaclass=Meta): pass",
}


@pytest.mark.parametrize("registry", REGISTRIES)
@pytest.mark.parametrize("first_name", ["Rule", "Scam", "RULES"])
def test_registry_holds_each_class_once(tmp_path, registry, first_name):
    function = f"lambda first={first_name}: list_names([*RULES, type(Rule)('Late', (Rule,), {{}})] and RULES)"
    code = store_function(tmp_path, {}, REGISTRIES[registry] + SUBCLASSES, function)
    assert pickle.loads(code)() == ["Short", "Spam", "Scam", "Late"]


@pytest.mark.parametrize("first_name", ["Rule", "Scam"])
def test_subclasses_are_stored_in_their_order(tmp_path, first_name):
    function = (
        f"lambda first={first_name}: [list_names(cls.__subclasses__()) for cls in (Rule, *Rule.__subclasses__())]"
    )
    code = store_function(tmp_path, {}, f"import abc\nclass Rule(abc.ABC): pass{SUBCLASSES}", function)
    assert pickle.loads(code)() == [["Short", "Spam"], [], ["Scam"]]


def test_attributes_of_enum_members_are_stored_and_hashed():
    class Level(enum.Enum):
        HIGH = "high", 11

        def __init__(self, _label, weight):
            self.weight = weight

    code, digest, _ = serialize_code(Level)
    assert pickle.loads(code).HIGH.weight == 11
    Level.HIGH.weight = 12
    assert serialize_code(Level)[1] != digest
