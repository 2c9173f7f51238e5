"""A variable that holds the order of a set counts as unchanged if only orders differ, and no statement names it."""

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker

PACKAGE = """
OPTIONS = {"words": list(set("abcdefgh")), "steps": ["strip", "lower"]}
def get_steps(): return OPTIONS["steps"]
"""


@mark_known_issue("workers lack a new order within a variable of a package that also holds the order of a set")
def test_worker_has_the_order_of_the_program(tmp_path):
    files, definitions = {"site-packages/package.py": PACKAGE}, "import package; package.get_steps().reverse()"
    result = evaluate_on_worker(tmp_path, files, definitions, "lambda: package.get_steps()")
    with expect_known_issue():
        assert result == repr(["lower", "strip"])
