import pytest

from partita.storage.cluster import load_secret
from partita.storage.mount import initialize_storage
from tests.support.command import run_command


@pytest.mark.parametrize("content", [b"", b"0123", bytes(64)])
def test_driver_and_doctor_refuse_a_damaged_secret(tmp_path, content):
    initialize_storage(tmp_path)
    (tmp_path / "secret").write_bytes(content)
    (tmp_path / "secret").chmod(0o600)
    assert "not 64 hexadecimal digits" in run_command("driver", "--storage", tmp_path, exit_code=2).stderr
    assert "not 64 hexadecimal digits" in run_command("doctor", "--storage", tmp_path, exit_code=1).stdout


@pytest.mark.parametrize(("directory_mode", "is_reported"), [(0o755, True), (0o775, False), (0o777, True)])
def test_doctor_reports_users_beyond_the_writers_group(tmp_path, directory_mode, is_reported):
    load_secret(initialize_storage(tmp_path))
    tmp_path.chmod(directory_mode)
    (tmp_path / "secret").chmod(0o640)
    assert (
        "and so control the cluster" in run_command("doctor", "--storage", tmp_path, exit_code=1).stdout
    ) == is_reported
