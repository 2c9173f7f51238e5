"""No interrupted submission leaves a directory of the job index that other members of the group cannot write."""

import itertools
import os
from unittest import mock

import pytest

from partita.storage.job_index import IndexEntry, add_entries, iterate_entries, list_queued_entries
from partita.storage.mount import initialize_storage
from tests.support.users import (
    MEMBER_ID,
    OTHER_USER_ID,
    OWNER_ID,
    create_owned_directory,
    create_public_directory,
    requires_root,
    switch_user,
    use_umask,
)


class Crash(BaseException):
    pass


@requires_root
@pytest.mark.parametrize("directory_index", range(3))
def test_member_adds_an_entry_after_another_was_killed_behind_its_mkdir(directory_index):
    """The first entry creates three directories, each with the submitter's umask until a chmod."""
    indexes, entry = itertools.count(), IndexEntry(10**15, "write", "second")

    def create_directory(*arguments, mkdir=os.mkdir, **options):
        mkdir(*arguments, **options)
        if next(indexes) == directory_index:
            raise Crash

    with create_public_directory() as parent, use_umask(0o022):
        directory = create_owned_directory(parent / "storage", 0o2770)
        with switch_user(OWNER_ID):
            storage = initialize_storage(directory)
        with switch_user(MEMBER_ID), mock.patch("os.mkdir", create_directory), pytest.raises(Crash):
            add_entries(storage, [entry._replace(job_id="first")])
        with switch_user(OTHER_USER_ID):
            add_entries(storage, [entry])
        assert entry in iterate_entries(storage) and entry in list_queued_entries(storage)


def test_submission_that_loses_the_race_for_a_directory_keeps_the_entries_of_both(tmp_path):
    tmp_path.chmod(0o2770)
    storage = initialize_storage(tmp_path)
    entries = [IndexEntry(10**15, "write", job_id) for job_id in ("second", "first")]

    def add_rival_entry(*arguments, **options):
        patch.stop()
        add_entries(storage, entries[1:])
        os.mkdir(*arguments, **options)

    (patch := mock.patch("os.mkdir", add_rival_entry)).start()
    add_entries(storage, entries[:1])
    assert list(iterate_entries(storage)) == entries
