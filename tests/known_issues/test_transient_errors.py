"""No exception shows whether the row or the machine caused it."""

import partita
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("an error within the limit gives NULL, whatever its cause")
def test_error_that_does_not_repeat_is_not_committed_as_null(tmp_path):
    marker_path = tmp_path / "failed"

    def compute_score(page_id: int) -> int:
        if page_id == 7 and not marker_path.exists():
            marker_path.touch()
            raise ValueError("the device is busy")
        return page_id

    with partita.connect(slots=1) as session:
        session.create_function("score", compute_score, on_error="null")
        score_count = session.sql("SELECT count(score(range)) FROM range(100)").to_arrow()[0][0].as_py()
    with expect_known_issue():
        assert score_count == 100
