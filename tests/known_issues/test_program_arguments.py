"""Whether a call reads sys.argv is decided from the names in the program's code."""

from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import evaluate_on_worker, run_python

PROGRAM = """
import argparse
from partita.udf.capture import capture_code
class Config:
    limit = 5
    @classmethod
    def from_arguments(cls):
        argparse.ArgumentParser().parse_known_args()
        return cls()
config = Config.from_arguments()
print(capture_code(lambda value: value < config.limit).digest)
"""


@mark_known_issue("the code of installed packages is not searched for argv")
def test_package_reads_the_programs_arguments(tmp_path):
    files = {"site-packages/options.py": "import sys\ndef list_options(): return sys.argv[1:]"}
    result = evaluate_on_worker(tmp_path, files, "import options\nsys.argv.append('a')", "options.list_options")
    with expect_known_issue():
        assert result == "['a']"


@mark_known_issue("all methods of a used class count as reachable")
def test_parser_that_no_call_runs_keeps_the_identity(tmp_path):
    first, second = (run_python("-c", PROGRAM, day, cwd=tmp_path) for day in ("1", "2"))
    with expect_known_issue():
        assert first == second
