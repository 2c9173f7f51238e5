"""State that a native call changes, and that neither a pickle nor an attribute that the function names shows."""

import pytest

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker

ARRAY = "import numpy; values = numpy.array([None])\n"


@mark_known_issue("workers lack state that a native call has changed and that Python cannot read")
@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        (f"{ARRAY}getattr(values, 'setflags')(write=False)", "memoryview(values).readonly"),
        ("import locale; domain = locale.textdomain('a')", "locale.textdomain(None)"),
        ("import polars; polars.Config.set_float_precision(1)", "str(polars.Series([1.2345]))"),
    ],
    ids=["native_method_without_a_name", "native_setter_whose_result_is_kept", "native_setter_behind_python_code"],
)
def test_worker_computes_what_the_program_does(tmp_path, statements, expression):
    definitions = f"{statements}\nexpected = {expression}"
    result = evaluate_on_worker(tmp_path, {}, definitions, f"lambda: ({expression}) == expected")
    with expect_known_issue():
        assert result == "True"
