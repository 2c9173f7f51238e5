"""The removal of the trash holds up no job, and the workers share it."""

import errno
import os
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from partita.control.messages import RemovalOrder
from partita.driver.removal_orders import build_removal_orders, select_discarded_files
from partita.storage.cleanup import discard_directory, empty_trash, remove_discarded_files, remove_discarded_links
from partita.storage.layout import GLOB_GUARD_NAME
from partita.storage.posix import PosixStorage
from partita.worker.trash_remover import TrashRemover
from tests.support.cluster import wait_until
from tests.support.intercepted_storage import intercept_once, run_before

TOKEN = "0123456789abcdef"


def create_discarded_directory(storage, names, token=TOKEN):
    (directory := Path(storage.directory, "trash", token)).mkdir()
    for name in names:
        (directory / name).touch()
    return directory


@pytest.mark.parametrize(("timeout_seconds", "link_count"), [(600, 1), (-1, 3)])
def test_only_the_links_of_inputs_are_removed_before_a_job(storage, tmp_path, timeout_seconds, link_count):
    directory = create_discarded_directory(storage, ["unrelated"])
    (directory / "staging").mkdir()
    (input_path := tmp_path / "input").touch()
    for name in ("link", "staging/link"):
        os.link(input_path, directory / name)
    remove_discarded_links(storage, [str(input_path)], timeout_seconds)
    assert input_path.stat().st_nlink == link_count and (directory / "unrelated").exists()


def test_four_directories_are_removed_at_a_time_on_a_network_mount(storage, monkeypatch):
    monkeypatch.setattr("partita.files.posix.file_systems._is_network_directory", lambda _: True)
    for index in range(8):
        create_discarded_directory(storage, ["a", "b"], f"{index:016x}")
    running_paths, running_counts, has_four_calls = set(), [], threading.Event()

    class ObservedStorage(PosixStorage):
        def remove_file(self, path):
            running_paths.add(self.resolve_path(path))
            running_counts.append(len(running_paths))
            if max(running_counts) >= 4:
                has_four_calls.set()
            assert has_four_calls.wait(30)
            time.sleep(0.02)
            running_paths.remove(self.resolve_path(path))
            super().remove_file(path)

    assert empty_trash(ObservedStorage(storage.directory)) == (16, [])
    assert max(running_counts) == 4


def test_poll_leaves_a_directory_to_its_remover(storage):
    create_discarded_directory(storage, ["abandoned"])
    storage.create_directory("work-job")
    storage.create_empty_file("work-job/file")
    results = []
    poll_trash = run_before(lambda: results.append(empty_trash(storage, skips_claimed=True)))
    assert discard_directory(intercept_once(storage, "remove_file", "file", poll_trash), "work-job") == 1
    assert results == [(1, [])]


def test_orders_have_exchange_files_first_and_no_guard(storage, monkeypatch):
    monkeypatch.setattr("partita.driver.removal_orders._MAX_CHANGE_COUNT", 40)
    tokens = [TOKEN, TOKEN[::-1]]
    for token in tokens:
        names = [*(f"{index}.task" for index in range(50)), *(f"{index}.exchange" for index in range(5))]
        create_discarded_directory(storage, [*names, GLOB_GUARD_NAME], token)
    paths = select_discarded_files(storage, [f"trash/{token}" for token in tokens])
    assert Counter(Path(path).suffix for path in paths) == {".exchange": 10, ".task": 10}
    orders = build_removal_orders(paths, ["a", "b", "c"]).values()
    items = [item for order in orders for item in order.names_by_token.items()]
    assert len(orders) == 3 and sorted(f"trash/{t}/{name}" for t, names in items for name in names) == sorted(paths)


def test_worker_removes_only_the_ordered_files_of_a_directory_in_the_trash(storage, tmp_path):
    directory = create_discarded_directory(storage, ["ordered", "kept"])
    (directory / "staging").mkdir()
    (tmp_path / "foreign").touch()
    Path(storage.directory, "trash", TOKEN[::-1]).symlink_to(tmp_path)
    names_by_token = {TOKEN[::-1]: ["foreign"], "0" * 16: ["absent"], TOKEN: ["absent", "staging", "ordered"]}
    TrashRemover(storage).start_removal(RemovalOrder(names_by_token, 0.01))
    wait_until(lambda: not (directory / "ordered").exists(), "the worker removes the file")
    assert sorted(os.listdir(directory)) == ["kept", "staging"] and (tmp_path / "foreign").exists()
    for token, name in (("..", "secret"), (TOKEN, "../../secret")):
        with pytest.raises(ValueError, match="are not entries of trash"):
            remove_discarded_files(storage, token, [name], bool)


def test_name_that_is_not_utf8_is_left_to_the_driver(storage):
    directory = create_discarded_directory(storage, ["0.task"])
    (directory / os.fsdecode(b"note\xff")).touch()
    assert select_discarded_files(storage, [f"trash/{TOKEN}"]) == [f"trash/{TOKEN}/0.task"]


def test_file_that_nfs_keeps_until_its_close_blocks_no_other_removal(storage, monkeypatch):
    def remove_unless_busy(client, path):
        if path.startswith(".nfs"):
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY), path)
        remove_file(client, path)

    remove_file = PosixStorage.remove_file
    directory = create_discarded_directory(storage, [".nfs0001", "0.part", "1.part"])
    for name in ("a", "b"):
        (directory / name).mkdir()
        (directory / name / ".nfs0002").touch()
        (directory / name / "2.part").touch()
    with monkeypatch.context() as patch:
        patch.setattr(PosixStorage, "remove_file", remove_unless_busy)
        assert empty_trash(storage) == (4, [])
    assert empty_trash(storage) == (3, []) and not directory.exists()
