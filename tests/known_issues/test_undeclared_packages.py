"""A package is not compared with a new process if only data names it as the plugin of another."""

from tests.api.test_library_changes import PLUGIN_FILES
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker


@mark_known_issue("workers lack a change to a package that another one imports by a name from the function's data")
def test_worker_has_the_setting_of_a_plugin(tmp_path):
    definitions = "import engine, reader; engine.set_limit(5); OPTIONS = {'backend': 'engine'}"
    result = evaluate_on_worker(tmp_path, PLUGIN_FILES, definitions, "lambda: reader.get_limit(OPTIONS['backend'])")
    with expect_known_issue():
        assert result == "5"
