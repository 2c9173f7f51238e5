import shutil
import subprocess
import sys
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest

from partita.files.posix.file_systems import is_moosefs_device
from partita.model.errors import UsageError
from partita.storage.moosefs import ACCEPTANCE_NAME, check_durability
from partita.storage.posix import PosixStorage
from tools.moosefs import MooseFs, get_skip_reason, wait_until


@contextmanager
def start_service(state_directory, is_durable):
    if reason := get_skip_reason():
        pytest.skip(reason)
    service = MooseFs(state_directory, is_durable=is_durable)
    try:
        (root,) = service.start_local(chunkserver_count=2)
        (root / "job.sql").write_text(f"COPY (SELECT 1) TO '{root}/output'")
        yield service, root
    finally:
        service.stop()
        shutil.rmtree(state_directory)


def run_partita(service, *arguments):
    command = service.build_client_command([sys.executable, "-m", "partita", *map(str, arguments)])
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_servers_that_do_not_sync_need_the_acceptance(tmp_path):
    with start_service(tmp_path / "moosefs", is_durable=False) as (service, root):
        (root / ACCEPTANCE_NAME).unlink()
        for arguments in (("run", root / "job.sql", "--slots", 1), ("driver", "--storage", root / "storage")):
            result = run_partita(service, *arguments)
            assert result.returncode == 2 and "CHANGELOG_SAVE_MODE = 1 instead of 2" in result.stderr, result.stderr
        assert not list(root.glob("*output*"))
        assert "HDD_FSYNC_BEFORE_CLOSE = 0" in run_partita(service, "doctor", "--storage", root / "storage").stdout
        (root / ACCEPTANCE_NAME).touch()
        assert run_partita(service, "run", root / "job.sql", "--slots", 1).returncode == 0


def test_mount_with_its_own_fsname_is_checked(tmp_path, monkeypatch):
    start_process = MooseFs._start_process

    def start_with_fsname(service, name, command):
        return start_process(service, name, [*command, *["-o", "fsname=lake"] * name.startswith("mount")])

    def deny_reading(path):
        raise PermissionError(path)

    monkeypatch.setattr(MooseFs, "_start_process", start_with_fsname)
    with start_service(tmp_path / "moosefs", is_durable=False) as (service, root):
        (root / ACCEPTANCE_NAME).unlink()
        result = run_partita(service, "run", root / "job.sql", "--slots", 1)
        assert result.returncode == 2 and "CHANGELOG_SAVE_MODE = 1 instead of 2" in result.stderr, result.stderr
        assert is_moosefs_device(root.stat().st_dev)
        (root / "project").mkdir()
        (bind_path := tmp_path / "project").mkdir()
        subprocess.run(["mount", "--bind", root / "project", bind_path], check=True)
        try:
            result = run_partita(service, "driver", "--storage", bind_path / "storage")
        finally:
            subprocess.run(["umount", "--lazy", bind_path], check=True)
        assert result.returncode == 2 and "CHANGELOG_SAVE_MODE = 1 instead of 2" in result.stderr, result.stderr
        with monkeypatch.context() as context, pytest.raises(UsageError, match="fsname hides its master"):
            context.setattr(Path, "read_text", deny_reading)  # As for any user but root.
            check_durability(PosixStorage(root))


def test_one_chunkserver_that_does_not_sync_is_named(tmp_path, monkeypatch):
    run = subprocess.run  # No server reports the flag of chattr, which needs ext4.
    monkeypatch.setattr(subprocess, "run", lambda command, **options: command[0] == "chattr" or run(command, **options))
    monkeypatch.setattr("os.sync", lambda: None)
    start_server = MooseFs._start_server

    def start_with_comments(service, name, command, settings):
        comments = {key: f"{value} # A comment." for key, value in settings.items() if key == "CHANGELOG_SAVE_MODE"}
        start_server(service, name, command, settings | comments)

    monkeypatch.setattr(MooseFs, "_start_server", start_with_comments)
    with start_service(tmp_path / "moosefs", is_durable=True) as (service, root):
        assert run_partita(service, "run", root / "job.sql", "--slots", 1).returncode == 0
        replace(service, is_durable=False).start_chunkserver(2)
        wait_until(lambda: service.count_ready_disks() == 3, "the third chunkserver")
        result = run_partita(service, "run", root / "job.sql", "--slots", 1, "--overwrite")
        assert result.returncode == 2 and ":9424 has HDD_FSYNC_BEFORE_CLOSE = 0" in result.stderr, result.stderr
