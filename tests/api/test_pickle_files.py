"""A function loads a pickle among its files, which may name classes of the program."""

import subprocess
import sys

import pytest

PROGRAM = """
import pathlib, pickle, threading, cloudpickle, partita
LOCK = threading.Lock()
class Model:
    def __init__(self): self.scores = {"train": 2}
def train():
    with LOCK: pathlib.Path("model.pkl").write_bytes(cloudpickle.dumps(Model()))
def compute_score(key):
    return key * pickle.loads(pathlib.Path(partita.get_file_path("model.pkl")).read_bytes()).scores["train"]
train()
with partita.connect(slots=1) as session:
    session.create_function("compute_score", compute_score, ["BIGINT"], "BIGINT", files=["model.pkl"])
    print(sorted(session.sql("SELECT compute_score(range) FROM range(3)").to_arrow()[0].to_pylist()))
"""


def test_string_in_a_pickle_does_not_store_the_function_of_that_name(tmp_path):
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=tmp_path) == b"[0, 2, 4]\n"


FILE_PROGRAM = """
import pathlib, pickle, partita
{definitions}
pathlib.Path("model.pkl").write_bytes(pickle.dumps({value}))
def load_file(name): return pickle.loads(pathlib.Path(partita.get_file_path(name)).read_bytes())
EMPTY_TEXTS = {{"", "n/a"}}
def classify_text(text):
    if text in EMPTY_TEXTS: return None
    {body}
with partita.connect(workers=1, slots=1) as session:
    session.create_function("classify_text", classify_text, ["TEXT"], "BOOLEAN", files=["model.pkl"], on_error="null")
    try: print(session.sql("SELECT classify_text(range::TEXT) FROM range(1)").to_arrow()[0].to_pylist())
    except partita.JobFailedError as error: print(error)
"""
LABELS_MODULE = """
import dataclasses, enum
class Label(enum.Enum): BAD = 1
class Base(enum.Enum): pass
class Level(Base, enum.IntEnum): HIGH = 1
@dataclasses.dataclass(frozen=True)
class Key: word: str
class Word(Key):
    def __eq__(self, other): return self.word == other.word
def get_label(text): return Label.BAD
"""


def run_file_program(directory, definitions, value, body):
    program = FILE_PROGRAM.format(definitions=definitions, value=value, body=body)
    return subprocess.check_output([sys.executable, "-c", program], cwd=directory, text=True).strip()


def run_with_importable_module(directory, monkeypatch, value, body):
    (directory / "labels.py").write_text(LABELS_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    return run_file_program(directory, "from labels import Key, Label, Level, Word", value, body)


def test_pickle_of_a_missing_class_does_not_become_null(tmp_path):
    output = run_file_program(tmp_path, "class Model: pass", "Model()", "return bool(load_file('model.pkl'))")
    assert "AttributeError" in output


def test_attribute_error_of_a_row_becomes_null(tmp_path):
    assert run_file_program(tmp_path, "", "1", "return getattr(pickle, text)") == "[None]"


@pytest.mark.parametrize(
    ("value", "body"),
    [
        ("Label.BAD", "return load_file('model.pkl') != Label.BAD"),
        ("{Key('0')}", "return Key(text) in load_file('model.pkl')"),
        ("1", "from labels import get_label; return get_label(text) == Label.BAD"),
        ("Label.BAD", "try: return load_file('model.pkl') == Label.BAD\n    except Exception: return False"),
    ],
    ids=["enumeration", "dataclass", "import", "caught_error"],
)
def test_comparison_of_two_copies_of_a_class_fails_the_job(tmp_path, monkeypatch, value, body):
    assert "two copies of labels." in run_with_importable_module(tmp_path, monkeypatch, value, body)


def test_comparison_that_accepts_both_copies_of_a_class_succeeds(tmp_path, monkeypatch):
    body = "return load_file('model.pkl') == [Level.HIGH, Word(text)] and Label(1) == Label.BAD != Key(text) != text"
    assert run_with_importable_module(tmp_path, monkeypatch, "[Level.HIGH, Word('0')]", body) == "[True]"
