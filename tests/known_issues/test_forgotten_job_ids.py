"""A job id of 0.5.0 or earlier, of which the table has no record left."""

import partita
from tests.delta.test_expired_write_records import append_value, remove_transaction
from tests.delta.test_repeated_writes import expire_log, read_ids
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("no byte of the table has the id, so the retry cannot be told from a new job")
def test_retry_after_the_vacuum_of_an_earlier_release_writes_nothing(tmp_path):
    with partita.connect(slots=1) as session:
        append_value(session, path := tmp_path / "table", 1)
        remove_transaction(path, 0)
        expire_log(path)
        for manifest_path in path.glob("_data/0-*/_manifest.json"):  # As an earlier release's vacuum did.
            manifest_path.unlink()
        append_value(session, path, 1)
    with expect_known_issue():
        assert read_ids(path) == [1]
