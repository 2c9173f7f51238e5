"""Until MooseFS reports a file's last write, the file has the time of an earlier one, which can be arbitrarily old."""

import pytest

from tests.sources.test_late_modification_time import NOW, list_times, sleep, write_file  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file that was closed earlier looks the same")
def test_listing_has_the_late_time_after_a_long_pause_of_the_writer(sleep):  # noqa: F811
    write_file("a.csv", NOW - 60)
    sleep.side_effect = lambda _: write_file("a.csv", NOW)
    assert list_times() == [NOW]
