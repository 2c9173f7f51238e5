"""A function loses its cache for an import that none of its calls runs."""

import pytest

from tests.api.test_function_reuse import explain_unreusable_function
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("whole classes, lazily imported modules and, with getattr, all sent modules count as reachable")
@pytest.mark.parametrize(
    "source",
    [
        "class Model:\n def score(self): pass\n def train(self): import absent\ndef get(): return Model().score()",
        "def plot(): import absent\ndef get(row): return getattr(row, 'text')",
        "def get(): import tools; tools.clean()",
    ],
    ids=["method", "getattr", "lazy_module"],
)
def test_import_that_no_call_runs_keeps_reuse(tmp_path, source):
    reason = explain_unreusable_function(tmp_path, source)
    with expect_known_issue():
        assert reason == ""
