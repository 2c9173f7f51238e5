"""The content of a pickle in a function's files does not decide which code is stored."""

import subprocess
import sys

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
