"""A field of a module's model has a default that differs in each import."""

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker

MODULE = "import msgspec, time\nclass Options(msgspec.Struct):\n    started_ns: int = time.time_ns()"


@mark_known_issue("the model's native constructor keeps the default of the worker's import")
def test_worker_has_the_programs_default(tmp_path):
    definitions = "import rules\nexpected = rules.Options()"
    result = evaluate_on_worker(tmp_path, {"rules.py": MODULE}, definitions, "lambda: rules.Options() == expected")
    with expect_known_issue():
        assert result == "True"


@mark_known_issue("a field's encoded name is neither hashed nor compared")
def test_worker_has_the_programs_field_name(tmp_path):
    module = MODULE.replace("time.time_ns()", "msgspec.field(name=str(time.time_ns()))")
    definitions = "import msgspec, rules\nexpected = msgspec.to_builtins(rules.Options(1))"
    function = "lambda: msgspec.to_builtins(rules.Options(1)) == expected"
    result = evaluate_on_worker(tmp_path, {"rules.py": module}, definitions, function)
    with expect_known_issue():
        assert result == "True"
