"""A listing omits no rows that another program moves meanwhile, and accepts a crawler."""

import itertools
import os
from pathlib import Path

import pytest

from partita.sources import input_files
from partita.sources.errors import UnstableListingError
from partita.sources.input_files import MAX_RELISTING_COUNT, list_input_files
from partita.sources.resolved_inputs import ResolvedInputs
from tests.support.cluster import wait_until

PATTERNS = ("archive/*.csv", "inbox/*.csv")
CONTENT = "abcdefghijklmnopqrstuvwxyz"


@pytest.fixture(autouse=True)
def create_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(input_files, "_RETRY_DELAYS_SECONDS", (0, 0, 0))
    for name in ("archive", "inbox"):
        os.mkdir(name)
        Path(name, "empty.csv").touch()
    Path("inbox/00.csv").write_text(CONTENT)


def read_content(listing):
    return "".join(Path(file.path).read_text() for file in listing.files)


def rename_during_listing(monkeypatch, listing_number, has_crawler):
    """The rename falls between the listings of archive and inbox."""

    def expand_and_rename(pattern, *arguments):
        expansion = expand_path(pattern, *arguments)
        if pattern == PATTERNS[0]:
            if (number := next(numbers)) == listing_number:
                os.rename("inbox/00.csv", "archive/00.csv")
            if has_crawler:
                Path(f"inbox/crawled{number}.csv").touch()
        return expansion

    expand_path, numbers = input_files.expand_path, itertools.count(1)
    monkeypatch.setattr(input_files, "expand_path", expand_and_rename)


@pytest.mark.parametrize(("listing_number", "has_crawler"), [(1, False), (2, False), *((n, True) for n in range(1, 6))])
def test_file_that_is_renamed_during_a_listing_is_read_once(monkeypatch, listing_number, has_crawler):
    rename_during_listing(monkeypatch, listing_number, has_crawler)
    assert read_content(list_input_files("csv", PATTERNS)) == CONTENT


def test_rename_during_the_last_listing_of_several_inputs_is_refused(monkeypatch):
    inputs = ResolvedInputs()
    for arguments in (("csv", (pattern,), False) for pattern in PATTERNS):
        inputs.listings[arguments] = list_input_files(*arguments)
    rename_during_listing(monkeypatch, MAX_RELISTING_COUNT, has_crawler=True)
    with pytest.raises(UnstableListingError, match=r"inbox/00\.csv disappeared"):
        inputs.synchronize()


def change_before_stat_calls(monkeypatch, change_input, change_count):
    def change_and_read_statuses(self, paths):
        for index in itertools.islice(indexes, 1):
            change_input(index)
        return read_statuses(self, paths)

    indexes, read_statuses = iter(range(change_count)), input_files._Matches.read_statuses
    monkeypatch.setattr(input_files._Matches, "read_statuses", change_and_read_statuses)


def write_at_later_time(path, text):
    def write_file():
        path.write_text(text)
        return path.stat().st_mtime_ns > path.parent.stat().st_ctime_ns

    wait_until(write_file, "a tick of the file system's clock")


def split_newest_file(index):
    text = (path := Path(f"inbox/{index:02}.csv")).read_text()
    path.with_stem(f"{index + 1:02}").write_text(text[1:])
    write_at_later_time(path, text[:1])


def test_split_of_the_newest_file_after_each_of_five_listings_loses_no_rows(monkeypatch):
    change_before_stat_calls(monkeypatch, split_newest_file, 5)
    assert read_content(list_input_files("csv", PATTERNS)) == CONTENT


def test_split_after_every_listing_is_refused(monkeypatch):
    change_before_stat_calls(monkeypatch, split_newest_file, len(CONTENT))
    with pytest.raises(UnstableListingError, match="was rewritten while the input was being listed"):
        list_input_files("csv", PATTERNS)


def test_crawler_may_complete_each_file_after_its_listing(monkeypatch):
    def complete_and_create_file(index):
        write_at_later_time(Path(f"inbox/{index:02}.csv"), CONTENT[index])
        Path(f"inbox/{index + 1:02}.csv").touch()

    change_before_stat_calls(monkeypatch, complete_and_create_file, len(CONTENT))
    assert read_content(list_input_files("csv", PATTERNS)) == CONTENT[: MAX_RELISTING_COUNT + 1]
