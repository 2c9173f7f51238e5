"""A function loads a compressed model that names a class of the main program."""

from tests.api.test_pickle_files import run_file_program
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("only a file that begins with a plain pickle is searched for names")
def test_function_loads_a_compressed_pickle_that_names_a_class_of_the_main_program(tmp_path):
    definitions, value = "import zlib\nclass Model: pass", "zlib.compress(pickle.dumps(Model()))"
    body = "return bool(pickle.loads(zlib.decompress(load_file('model.pkl'))))"
    output = run_file_program(tmp_path, definitions, value, body)
    with expect_known_issue():
        assert output == "[True, True]"
