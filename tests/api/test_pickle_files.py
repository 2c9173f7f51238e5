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
    try: print(session.sql("SELECT classify_text(range::TEXT) FROM range(2)").to_arrow()[0].to_pylist())
    except partita.JobFailedError as error: print(error)
"""
LABELS_MODULE = """
import dataclasses, enum, functools
class Label(enum.Enum): BAD = 1
@dataclasses.dataclass(frozen=True)
class Key: word: str
@functools.cache
def get_word(key): return key.word
def get_label(text): return Label.BAD
"""


def run_file_program(directory, definitions, value, body):
    program = FILE_PROGRAM.format(definitions=definitions, value=value, body=body)
    return subprocess.check_output([sys.executable, "-c", program], cwd=directory, text=True).strip()


def test_pickle_of_a_missing_class_does_not_become_null(tmp_path):
    definitions = "class Model: pass\nSAVED = pickle.dumps(Model())\ndel Model"
    output = run_file_program(tmp_path, definitions, "SAVED", "return bool(pickle.loads(load_file('model.pkl')))")
    assert "AttributeError" in output


def test_attribute_error_of_a_row_becomes_null(tmp_path):
    output = run_file_program(tmp_path, "", "1", "return text == '0' or getattr(pickle, text)")
    assert output == "[True, None]"


@pytest.mark.parametrize(
    ("value", "body"),
    [
        ("Label.BAD", "return load_file('model.pkl') is Label.BAD"),
        ("{Key('0'), Key('1')}", "return Key(text) in load_file('model.pkl')"),
        ("1", "from labels import get_label; return get_label(text) == Label.BAD"),
        ("Key('a')", "return get_word(load_file('model.pkl')) == get_word(Key('a'))"),
        ("Key('a')", "return load_file('model.pkl').word == 'a'"),
    ],
    ids=["enumeration", "dataclass", "import", "cache", "only_in_the_pickle"],
)
def test_pickle_has_the_classes_of_a_local_module(tmp_path, value, body):
    (tmp_path / "labels.py").write_text(LABELS_MODULE)
    assert run_file_program(tmp_path, "from labels import Key, Label, get_word", value, body) == "[True, True]"


MODEL_PROGRAM = """
import functools, pathlib, pickle, sys, threading, partita, pyarrow as pa
def double_value(value): return 2 * value
class Model:
    def __init__(self): self.transform = double_value
    def predict(self, value): return self.transform(value) + (type(self) is Model)
class Unused:
    lock = threading.Lock()
@functools.cache
def load_model(): return pickle.loads(pathlib.Path(partita.get_file_path("model.pkl")).read_bytes())
def predict_batch(batch): return {"value": [load_model().predict(value) for value in batch[0].to_pylist()]}
def read_values(file):
    yield (0,)
    yield (load_model().predict(1),)
pathlib.Path("model.pkl").write_bytes(pickle.dumps(Model(), int(sys.argv[1])))
with partita.connect(slots=1) as session:
    session.create_function("predict", lambda key: load_model().predict(key), ["BIGINT"], "BIGINT", files=["model.pkl"])
    rows = session.sql("SELECT predict(range) AS value FROM range(3)").map_batches(predict_batch, files=["model.pkl"])
    print(sorted(rows.to_arrow()[0].to_pylist()))
    rows = session.read_files("model.pkl", read_values, pa.schema({"value": pa.int64()}), files=["model.pkl"])
    print(sorted(rows.to_arrow()[0].to_pylist()))
"""


@pytest.mark.parametrize("protocol", ["2", "5"])
def test_function_loads_a_file_that_names_definitions_of_the_main_program(tmp_path, protocol):
    output = subprocess.check_output([sys.executable, "-c", MODEL_PROGRAM, protocol], cwd=tmp_path)
    assert output == b"[3, 7, 11]\n[0, 3]\n"


def test_module_cannot_cache_one_functions_copy_of_a_class(tmp_path):
    (tmp_path / "models.py").write_text("import pickle\ndef load_model(path): return pickle.load(open(path, 'rb'))")
    body = "return bool(models.load_model(partita.get_file_path('model.pkl')))"
    output = run_file_program(tmp_path, "import models\nclass Model: pass", "Model()", body)
    assert "Move that definition into a module" in output


def test_module_loads_its_own_class_under_the_name_of_the_main_program(tmp_path):
    module = "import pickle, sys\nclass Model: pass\nsys.modules['__main__'].Model = Model\n"
    (tmp_path / "models.py").write_text(module + "def load_model(path): return pickle.load(open(path, 'rb'))")
    definitions = "import models\npathlib.Path('model.pkl').write_bytes(b'c__main__\\nModel\\n)R.')"
    body = "return type(models.load_model(partita.get_file_path('model.pkl'))) is models.Model"
    program = FILE_PROGRAM.replace('pathlib.Path("model.pkl").write_bytes(pickle.dumps({value}))', "")
    program = program.format(definitions=definitions, body=body)
    assert subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path) == b"[True, True]\n"
