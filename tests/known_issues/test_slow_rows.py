"""An Arrow function's first calls have four rows, because its speed is unknown and one row would break squeeze()."""

from partita.udf.batch_sizes import BatchSizer
from tests.support.known_issues import expect_known_issue, mark_known_issue

ROW_SECONDS = 9
STALL_REPORT_SECONDS = 30


@mark_known_issue("four rows take longer than a call may last before its job is reported as stalled")
def test_first_call_of_a_slow_function_ends_before_the_stall_report():
    row_count = BatchSizer(0).row_count
    with expect_known_issue():
        assert row_count * ROW_SECONDS < STALL_REPORT_SECONDS
