from tests.api.test_import_inputs import LAZY_FUNCTION
from tests.api.test_program_changes import compute_identity
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.stored_functions import write_files


@mark_known_issue("the submitter's import ends before it opens the file")
def test_identity_covers_the_file_of_a_module_that_only_workers_can_import(tmp_path):
    identities = set()
    for word in ("old", "new"):
        source = "import os\nDEVICE = os.environ['MODEL_DEVICE']\nWORDS = open('words.txt').read()"
        write_files(tmp_path, {"words.py": source, "words.txt": word})
        identities.add(compute_identity(tmp_path, LAZY_FUNCTION))
    with expect_known_issue():
        assert len(identities) == 2
