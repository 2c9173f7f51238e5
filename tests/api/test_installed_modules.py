"""A function uses the worker's installed modules, with the changes that the program has made to their objects."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.udf.capture import capture_code
from tests.api.test_local_modules import LAZY_WORDS
from tests.support.cluster import Cluster
from tests.support.stored_functions import evaluate_on_worker, run_python, write_files

INSTALLED_MODULE = """
import helper
LIMIT, CACHE, MISSING = 1, {{}}, object()
class State:
    words = None
    def fill_cache(self): CACHE["words"] = ["method"]
STATE = State()
def fill_cache():
    STATE.words = ["attribute"]
    CACHE.setdefault("words", ["cached"])
def build_function():
    def call(default=MISSING):
        {body}
    return call
"""


def evaluate_nested_function(directory, body, statement):
    files = {
        "site-packages/words.py": LAZY_WORDS + INSTALLED_MODULE.format(body=body),
        "site-packages/helper.py": "def fill_cache(): import words; words.STATE.fill_cache()",
    }
    return evaluate_on_worker(directory, files, f"import words\n{statement}", "words.build_function()")


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("return load_words() or WORDS", ["spam"]),
        ("return Loader().load_words() or WORDS", ["method"]),
        ("return fill_cache() or CACHE", {"limit": 5, "words": ["cached"]}),
        ("return STATE.fill_cache() or CACHE", {"limit": 5, "words": ["method"]}),
        ("return helper.fill_cache() or CACHE", {"limit": 5, "words": ["method"]}),
        ("return __import__(__name__).STATE.fill_cache() or CACHE", {"limit": 5, "words": ["method"]}),
        ("return fill_cache() or STATE.words", ["attribute"]),
        ("return default is MISSING", True),
        ("global WORDS; WORDS = ['nested']; return get_words()", ["nested"]),
    ],
)
def test_nested_function_uses_the_variables_of_its_module(tmp_path, body, expected):
    assert evaluate_nested_function(tmp_path, body, "words.CACHE['limit'] = 5") == str(expected)


def test_indirectly_assigned_variable_that_a_nested_function_reads_is_sent(tmp_path):
    assert evaluate_nested_function(tmp_path, "return LIMIT", "setattr(words, 'LIMIT', 5)") == "5"


@pytest.mark.parametrize(("module", "name"), [("random", "random"), ("random", "gauss"), ("numpy.random", "rand")])
def test_imported_random_function_uses_the_global_generator(tmp_path, module, name):
    definitions = f"import {module}\nfrom {module} import {name} as draw_value"
    generator = random.Random(1) if module == "random" else np.random.RandomState(1)
    result = evaluate_on_worker(tmp_path, {}, definitions, f"lambda: {module}.seed(1) or draw_value()")
    assert result == str(getattr(generator, name)())


OPTIONS_MODULE = """
class Option:
    def __init__(self, name): self.name, self.rules = name, {"words": []}
UNSET, DEFAULT, STOP_WORDS = object(), Option("default"), {"the"}
DEFAULT.parent = Option("parent")
def list_options(): return [UNSET, DEFAULT, DEFAULT.parent, STOP_WORDS, Option.EMPTY]
Option.EMPTY, MODELS = object(), {}
def load_model(): return MODELS.setdefault("model", Option("model"))
"""


@pytest.mark.parametrize(
    ("statement", "expression", "expected"),
    [
        ("", "[list_options()[0] is UNSET, list_options()[1] is DEFAULT]", [True, True]),
        ("PARENT = DEFAULT.parent", "list_options()[2] is PARENT", True),
        ("EMPTY = Option.EMPTY", "list_options()[4] is EMPTY", True),
        ("MODEL = load_model()", "MODEL.name, load_model() is MODEL", ("model", True)),
        ("DEFAULT.name = 'changed'", "DEFAULT.name, list_options()[1] is DEFAULT", ("changed", True)),
        ("STOP_WORDS.add('a')", "sorted(STOP_WORDS), list_options()[3] is STOP_WORDS", (["a", "the"], True)),
        ("DEFAULT.rules['words'].append('spam')", "DEFAULT.rules['words']", ["spam"]),
        ("WORDS = DEFAULT.rules['words']", "DEFAULT.rules['words'] is WORDS", True),
        ("ADDED = options.ADDED = Option(''); ADDED.rules = DEFAULT.rules", "ADDED.rules is DEFAULT.rules", True),
        ("DEFAULT.rules['cycle'] = DEFAULT.rules", "DEFAULT.rules['cycle'] is DEFAULT.rules", True),
        ("ADDED = options.ADDED = Option('added')", "ADDED.name", "added"),
    ],
)
def test_object_of_an_installed_module_keeps_its_identity(tmp_path, statement, expression, expected):
    files, definitions = {"site-packages/options.py": OPTIONS_MODULE}, "import options\nfrom options import *\n"
    assert evaluate_on_worker(tmp_path, files, definitions + statement, f"lambda: ({expression})") == repr(expected)


@pytest.mark.parametrize(
    ("statement", "body", "expected"),
    [
        ("options.STOP_WORDS.add('a')", "return sorted(options.STOP_WORDS)", ["a", "the"]),
        ("options.STOP_WORDS.add('a')", "from options import STOP_WORDS; return sorted(STOP_WORDS)", ["a", "the"]),
        ("options.Option.names.append('a')", "return options.Option.names", ["a"]),
    ],
)
def test_variable_that_a_function_reads_from_a_package_has_the_changes(tmp_path, statement, body, expected):
    files = {"site-packages/options.py": f"{OPTIONS_MODULE}Option.names = []"}
    assert evaluate_on_worker(tmp_path, files, f"import options\n{statement}\ndef call(): {body}", "call") == str(
        expected
    )


@pytest.mark.parametrize("variable", ["options.LIMIT", "options.Option.limit"])
def test_assigned_variable_that_a_function_reads_from_a_package_is_sent(tmp_path, variable):
    files = {"site-packages/options.py": f"{OPTIONS_MODULE}LIMIT = Option.limit = 1"}
    assert evaluate_on_worker(tmp_path, files, f"import options\n{variable} = 5", f"lambda: {variable}") == "5"


def test_local_module_may_configure_a_package(tmp_path):
    files = {"site-packages/options.py": "LIMIT = 1", "rules.py": "import options\noptions.LIMIT = 5"}
    assert evaluate_on_worker(tmp_path, files, "import options, rules", "lambda: rules and options.LIMIT") == "5"


def list_distribution_files(name, version, metadata=""):
    module_name = name.lower().replace("-", "_")
    directory = f"site-packages/{module_name}-{version}.dist-info"
    return {
        f"site-packages/{module_name}/__init__.py": "class Model: pass\ndef get_score(): return 1",
        f"{directory}/METADATA": f"Name: {name}\nVersion: {version}\n{metadata}",
        f"{directory}/RECORD": f"{module_name}/__init__.py,,\n",
    }


VERSION_PROGRAM = """
import importlib, sys
sys.path.append("site-packages")
import text_scorer, unused, rules
from partita.udf.definitions import build_sql_function
MODEL = text_scorer.Model()
def call(): {body}
function = build_sql_function("f", call, "scalar", ["TEXT"], "TEXT", [], {{"version": "1"}})
print(function.package_versions, function.reuse_identity, sep="\\n")
"""


def capture_versions(directory, body, version):
    requirements = "Requires-Dist: Weights>=1\nRequires-Dist: unused; extra == 'plots'\nRequires-Dist: absent\n"
    files = list_distribution_files("Text-Scorer", version, requirements)
    files |= list_distribution_files("weights", "3") | list_distribution_files("unused", "4")
    write_files(directory, {**files, "rules.py": "def get_score(): import text_scorer"})
    return run_python("-c", VERSION_PROGRAM.format(body=body), cwd=directory).splitlines()


@pytest.mark.parametrize(
    "body",
    [
        "return text_scorer.get_score()",
        "return MODEL",
        "from text_scorer import get_score",
        "importlib.import_module('text_scorer')",
        "return rules.get_score()",
    ],
)
def test_versions_of_the_used_packages_are_part_of_the_identity(tmp_path, body):
    first, second = (capture_versions(tmp_path / version, body, version) for version in "12")
    assert [first[0], second[0]] == [str({"text-scorer": version, "weights": "3"}) for version in "12"]
    assert first[1] != second[1]


def test_job_cannot_mix_versions_of_a_package_that_the_submitter_lacks(tmp_path):
    def get_score(key):
        import text_scorer

        return text_scorer.get_score() / (key == 0 or (tmp_path / "repaired").exists())

    for version in "12":
        write_files(tmp_path / version, list_distribution_files("text-scorer", version))
        pq.write_table(pa.table({"id": [int(version) - 1]}), tmp_path / f"{version}.parquet")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        worker = cluster.start_worker(environment={"PYTHONPATH": str(tmp_path / "1" / "site-packages")})
        with partita.connect(cluster.storage.directory, task_size=1) as session:
            session.create_function("get_score", get_score, ["BIGINT"], "DOUBLE")
            scores = session.read_parquet(tmp_path / "*.parquet").select("get_score(id)")
            job = scores.write_parquet(tmp_path / "output", wait=False)
            with pytest.raises(partita.JobFailedError, match="ZeroDivisionError"):
                job.wait()
            worker.process.kill()
            cluster.wait_for_workers(0)
            (tmp_path / "repaired").touch()
            cluster.start_worker(environment={"PYTHONPATH": str(tmp_path / "2" / "site-packages")})
            job.resume()
            with pytest.raises(
                partita.JobFailedError, match=r'"text-scorer": "1, .*but a worker has.*"text-scorer": "2, '
            ):
                job.wait()


def test_standard_library_has_no_package_version():
    assert capture_code(lambda: random.random()).package_versions == {}
