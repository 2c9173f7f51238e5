"""Only the standard library, and the packages that a function uses or requires, are compared with a new process."""

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker

FILES = {
    "site-packages/engine.py": "LIMIT = 1",
    "site-packages/reader.py": "def get_limit(name): return __import__(name).LIMIT",
}


@mark_known_issue("workers lack a change to a package that another one imports on demand without requiring it")
def test_worker_has_the_setting_of_a_plugin(tmp_path):
    definitions = "import engine, reader; engine.LIMIT = 5"
    result = evaluate_on_worker(tmp_path, FILES, definitions, "lambda: reader.get_limit('engine')")
    with expect_known_issue():
        assert result == "5"
