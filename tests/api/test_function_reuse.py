"""A change that a function may depend on ends the reuse of its results, and is named."""

import decimal
import os
import string

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.udf.packages import hash_builds
from tests.api.test_installed_modules import list_distribution_files
from tests.support.cluster import Cluster
from tests.support.stored_functions import run_python, write_files


def strip_text(text: str) -> str:
    return text.strip(string.punctuation)


def test_refresh_names_the_variable_that_ended_reuse(tmp_path, monkeypatch, caplog):
    pq.write_table(pa.table({"text": ["ab!"]}), tmp_path / "input.parquet")
    with partita.connect(slots=1) as session:
        session.create_function("strip_text", strip_text, version="1")
        texts = session.read_parquet(tmp_path / "input.parquet").select("strip_text(text) AS text")
        texts.write_delta(tmp_path / "table")
        monkeypatch.setattr(string, "punctuation", "a!")
        status = texts.write_delta(tmp_path / "table", overwrite=True).wait()
    assert "the variable string.punctuation of the function strip_text has changed" in status.table.note
    assert "string.punctuation" in caplog.text


def test_generator_runs_in_the_decimal_context(tmp_path):
    def round_prices(file):
        for line in file.read().decode().split():
            yield (str(decimal.Decimal(line).quantize(decimal.Decimal("0.01"))),)

    (tmp_path / "prices.txt").write_text("0.125 0.145")
    with decimal.localcontext(rounding=decimal.ROUND_HALF_UP), partita.connect(slots=1) as session:
        prices = session.read_files(tmp_path / "prices.txt", round_prices, pa.schema({"price": pa.string()}))
        assert prices.to_arrow()["price"].to_pylist() == ["0.13", "0.15"]


def install_scorer(directory, score):
    files = list_distribution_files("text-scorer", "1")
    write_files(directory, files | {"site-packages/text_scorer/__init__.py": f"def get_score(): return {score}"})
    return str(directory / "site-packages")


def test_build_digest_covers_an_edited_file_but_not_the_location(tmp_path, monkeypatch):
    digests = []
    for name, score in (("first", 1), ("second", 1), ("second", 2)):
        monkeypatch.syspath_prepend(install_scorer(tmp_path / name, score))
        os.utime(tmp_path / name / "site-packages/text_scorer/__init__.py", (score, score))
        digests.append(hash_builds(["text-scorer"]))
    assert digests[0] == digests[1] != digests[2]


def test_job_cannot_mix_builds_of_one_version(tmp_path, monkeypatch):
    def get_score(key):
        import text_scorer

        return text_scorer.get_score() / (key == 0 or (tmp_path / "repaired").exists())

    paths = [install_scorer(tmp_path / str(index), index) for index in range(2)]
    for index in range(2):
        pq.write_table(pa.table({"id": [index]}), tmp_path / f"{index}.parquet")
    monkeypatch.syspath_prepend(paths[0])
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        worker = cluster.start_worker(1, environment={"PYTHONPATH": paths[0]})
        with partita.connect(cluster.storage.directory, task_size=1) as session:
            session.create_function("get_score", get_score, ["BIGINT"], "DOUBLE")
            scores = session.read_parquet(tmp_path / "*.parquet").select("get_score(id)")
            job = scores.write_parquet(tmp_path / "output", wait=False)
            with pytest.raises(partita.JobFailedError, match="ZeroDivisionError"):
                job.wait()
            worker.process.kill()
            cluster.wait_for_workers(0)
            (tmp_path / "repaired").touch()
            cluster.start_worker(environment={"PYTHONPATH": paths[1]})
            job.resume()
            with pytest.raises(partita.JobFailedError, match="Give all workers the same build"):
                job.wait()


def test_upgrade_on_the_workers_alone_changes_a_cached_result(tmp_path, caplog):
    def get_score(key):
        import text_scorer

        return text_scorer.get_score()

    pq.write_table(pa.table({"id": [1]}), tmp_path / "input.parquet")
    scores = []
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        for score in (1, 2):
            worker = cluster.start_worker(environment={"PYTHONPATH": install_scorer(tmp_path / str(score), score)})
            with partita.connect(cluster.storage.directory) as session:
                session.create_function("get_score", get_score, ["BIGINT"], "BIGINT", version="1", cache=True)
                rows = session.read_parquet(tmp_path / "input.parquet").select("get_score(id) AS score")
                scores += rows.to_arrow()["score"].to_pylist()
            worker.process.kill()
            cluster.wait_for_workers(0)
    assert scores == [1, 2]
    assert "no job reuses the results of function get_score, because it may import text_scorer" in caplog.text


def test_refresh_reads_the_new_file_of_a_module_that_only_workers_can_import(tmp_path, monkeypatch):
    def get_word(key):
        import device_words

        return device_words.WORD

    source = "import os, pathlib\nDEVICE = os.environ['MODEL_DEVICE']\n"
    source += "WORD = pathlib.Path(__file__).with_name('word.txt').read_text()"
    write_files(tmp_path, {"program/device_words.py": source})
    monkeypatch.syspath_prepend(tmp_path / "program")
    pq.write_table(pa.table({"id": [1]}), tmp_path / "input.parquet")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker(environment={"MODEL_DEVICE": "gpu"})
        with partita.connect(cluster.storage.directory) as session:
            session.create_function("get_word", get_word, ["BIGINT"], "VARCHAR", version="1", cache=True)
            for word in ("old", "new"):
                write_files(tmp_path, {"program/word.txt": word})
                rows = session.read_parquet(tmp_path / "input.parquet").select("get_word(id) AS word")
                status = rows.write_delta(tmp_path / "table", overwrite=True).wait()
            assert session.sql(f"FROM delta_scan('{tmp_path}/table')").to_arrow()["word"].to_pylist() == ["new"]
    assert "get_word may import device_words, whose import raises KeyError" in status.table.note


_OPTIONAL_IMPORT = "try: import absent as parser\nexcept ImportError: "


@pytest.mark.parametrize(
    ("source", "is_reusable"),
    [
        (f"{_OPTIONAL_IMPORT}import json as parser\ndef get(): return parser", True),
        ("def get(): import json\ndef plot(): import absent", True),
        ("def get(): import words", True),
        ("def get(): from . import absent", True),
        (f"{_OPTIONAL_IMPORT}pass\ndef get(): return parser", False),
        ("def load(): from absent.models import Model\ndef get(): return load()", False),
        ("import importlib\nNAME = 'absent'\ndef get(): return importlib.import_module(NAME)", False),
        ("def get(): import model", False),
    ],
    ids=["fallback", "unused", "lazy", "relative", "undefined", "callee", "computed", "in_lazy_module"],
)
def test_only_an_import_that_workers_may_resolve_differently_ends_reuse(tmp_path, source, is_reusable):
    write_files(tmp_path, {"rules.py": source, "words.py": "import json", "model.py": "def load(): import absent"})
    program = "import rules\nfrom partita.udf.capture import capture_code\n"
    reason = run_python("-c", f"{program}print(capture_code(rules.get).unreusable_reason)", cwd=tmp_path)
    assert reason.partition(",")[0] == ("" if is_reusable else "may import absent")


_IMPORTING_FILES = {
    "site-packages/vendor/base.py": "",
    "site-packages/devices/__init__.py": "",
    "filters/__init__.py": "import importlib\ndef load(name): return importlib.import_module(f'{__name__}.{name}')",
    "optional.py": "try: import absent\nexcept ImportError: pass",
    "exports.py": "def __getattr__(name):\n if name == 'score': import absent\n raise AttributeError(name)",
    "gpu.py": "import absent",
    "joining/__init__.py": "import importlib\ndef join(parts): return importlib.import_module('.'.join(parts))",
    "extending/__init__.py": "import importlib\ndef extend(name, base): importlib.import_module(f'.{name}', base)",
    "loading/__init__.py": "import importlib\ndef load(name): return importlib.import_module(f'.{name}', __package__)",
    "registry/__init__.py": "import importlib, typing as t\nif t.TYPE_CHECKING: import absent\n"
    "importlib.import_module(f'{__name__}.spam')",
    "registry/spam.py": "",
    "tools.py": "def clean(): pass\ndef plot(): import absent",
    "saved.py": "class Model:\n def __call__(self): return load()\ndef load(): import absent",
    "plain.py": "import typing\nif typing.TYPE_CHECKING: import absent\ndef clean(): pass\n"
    "if __name__ == '__main__': import absent",
}
_COMPUTED = "computes the name of an imported module in"
_EXPECTED_REASONS = {
    "def get(): from vendor import ranker": "may import vendor.ranker",
    "def get(): import devices.loader": "may import devices.loader",
    "def load(name): return importlib.import_module(name)\ndef get(): return load('absent')": f"{_COMPUTED} load",
    "def get(name='absent'): return __import__(name)": f"{_COMPUTED} get",
    "import optional\ndef get(): return optional.absent": "may import absent",
    "import exports\ndef get(): return exports.score": "may import absent",
    "try: import gpu\nexcept ImportError: pass\ndef get(): return gpu": "may import absent",
    "import saved\nopen('model', 'wb').write(pickle.dumps(saved.Model()))\ndef get(): pass": "may import absent",
    "from importlib import import_module as load\ndef get(): return load('absent')": f"{_COMPUTED} get",
    "def get(): from importlib import import_module as load; load('absent')": f"{_COMPUTED} get",
    "import functools\nload = functools.cache(importlib.import_module)\ndef get(): load('absent')": f"{_COMPUTED} load",
    "def get(): exec('import absent')": f"{_COMPUTED} get",
    "def get(): eval('__import__(\"absent\")')": f"{_COMPUTED} get",
    "import pkgutil\ndef get(): return pkgutil.resolve_name('absent:score')": f"{_COMPUTED} get",
    "def get(): return importlib.import_module('absent' + get.__name__)": f"{_COMPUTED} get",
    "def get(name): return importlib.import_module(f'.{name}', package='absent')": "may import absent",
    "from joining import join\ndef get(): return join(['absent', 'model'])": f"{_COMPUTED} join",
    "from extending import extend\ndef get(): return extend('model', 'absent')": f"{_COMPUTED} extend",
    "from loading import load\ndef get(name): return load(name)": "",
    "def get(): return __import__('vendor', fromlist=['ranker'])": "may import vendor.ranker",
    "def get(): return __import__('vendor', fromlist=['base'])": "",
    "def get(): return __import__('json', globals(), locals())": "",
    "def get(): return __import__('vendor', globals(), locals(), ['ranker'], 0)": "may import vendor.ranker",
    "def get(): return __import__('json', globals(), locals(), [], 1)": f"{_COMPUTED} get",
    "def get(): return __import__('json' + globals()['NAME'])": f"{_COMPUTED} get",
    "def get(): return importlib.import_module('..ranker', 'vendor.base')": "may import vendor.ranker",
    "import tools\ndef get(text): return eval(text), tools.clean()": "may import absent",
    "import tools\ndef get(model): 'Needs no modules.'; model.eval(); tools.clean()": "",
    "def get(name): return importlib.import_module('.' + name.replace('-', '_'), package='filters')": "",
    "def get(name): importlib.import_module('filters.{}'.format(name)); __import__('json', fromlist=['x'])": "",
    "def get(): import registry": "",
    "def get(): from vendor import base": "",
    "def get(): import plain; plain.clean()": "",
    "import filters\ndef get(): return filters.load('spam').check('text')": "",
    "def get(name): return importlib.import_module(f'filters.{name}').check('text')": "",
    "def get(): return importlib.import_module('json').dumps('text')": "",
}


def explain_unreusable_function(directory, source):
    """source defines get, and may save a model."""
    program = "import pathlib, sys; sys.path.append('site-packages')\nfrom partita.udf.capture import capture_code\n"
    program += "import rules\nprint(capture_code(rules.get, [*pathlib.Path().glob('model')]).unreusable_reason)"
    write_files(directory, _IMPORTING_FILES | {"rules.py": f"import importlib, pickle\n{source}"})
    return run_python("-c", program, cwd=directory).partition(",")[0]


@pytest.mark.parametrize("source", _EXPECTED_REASONS, ids=range(len(_EXPECTED_REASONS)))
def test_reuse_ends_for_the_imports_that_a_call_can_reach(tmp_path, source):
    assert explain_unreusable_function(tmp_path, source) == _EXPECTED_REASONS[source]


def test_options_of_a_click_command_do_not_end_reuse(tmp_path):
    program = "import click\nfrom partita.udf.capture import capture_code\n"
    program += "def is_spam(text): return 'click' in text\n@click.command()\n@click.argument('day')\n"
    program += "def main(day): print(capture_code(is_spam).digest)\nmain()"
    assert len({run_python("-c", program, day, cwd=tmp_path) for day in ("monday", "tuesday")}) == 1


def test_use_of_an_fsspec_file_system_does_not_end_reuse(tmp_path):
    program = "import fsspec\nfrom partita.udf.capture import capture_code\nfsspec.filesystem('file').exists('input')\n"
    program += "print(capture_code(lambda url: fsspec.utils.get_protocol(url)).digest)"
    assert len({run_python("-c", program, cwd=tmp_path) for _ in range(2)}) == 1
