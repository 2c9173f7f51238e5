"""A process may first look at a directory while its mount is being replaced."""

import pytest

from partita.files.posix import file_systems


@pytest.mark.parametrize("has_mount", [file_systems.is_fuse_directory, file_systems.is_on_network_mount])
def test_only_the_presence_of_a_mount_is_cached_without_a_limit(tmp_path, monkeypatch, has_mount):
    root_line, mount_line = b"disk / ext4 rw 0 0\n", f"mfs#master:9421 {tmp_path} fuse rw 0 0\n".encode()
    monkeypatch.setattr(file_systems, "_ABSENT_MOUNT_SECONDS", 0, raising=False)
    for table, expected in ((root_line, False), (root_line + mount_line, True), (root_line, True)):
        monkeypatch.setattr(file_systems, "read_mount_table", lambda table=table: table)
        assert has_mount(f"{tmp_path}/storage") == expected
