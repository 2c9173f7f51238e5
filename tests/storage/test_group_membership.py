"""Nodes and doctor refuse a user that could not write to the jobs of the storage directory's group."""

import os

import pytest

from partita.client import diagnosis
from partita.model.errors import UsageError
from partita.storage.layout import LOCAL_STORAGE_PREFIX
from partita.storage.mount import check_group_membership, initialize_storage
from partita.storage.posix import PosixStorage
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command
from tests.support.users import (
    GROUP_ID,
    OWNER_ID,
    create_owned_directory,
    create_public_directory,
    requires_root,
    set_acl,
    switch_user,
)

pytestmark = requires_root


@pytest.fixture
def path():
    with create_public_directory() as directory:
        yield create_owned_directory(directory / "storage", 0o2770)


def test_owner_outside_the_group_is_refused_with_the_remedy(path):
    with switch_user(OWNER_ID, OWNER_ID), pytest.raises(UsageError, match=f"not in group {GROUP_ID}.*usermod"):
        diagnosis._check_mount(initialize_storage(path))


@pytest.mark.parametrize("setup", ["member", "private", "public", "root's group", "default ACL", "local run"])
def test_usable_directory_is_accepted(path, setup):
    path.chmod({"private": 0o2750, "public": 0o777}.get(setup, 0o2770))
    if setup == "root's group":
        os.chown(path, -1, 0)
    elif setup == "default ACL":
        set_acl(path, "default", 7, {OWNER_ID: 7})
    elif setup == "local run":
        path = path.rename(path.with_name(f"{LOCAL_STORAGE_PREFIX}output"))
    with switch_user(OWNER_ID, GROUP_ID if setup == "member" else OWNER_ID):
        check_group_membership(PosixStorage(path))


@pytest.mark.parametrize("command", ["driver", "worker"])
def test_node_outside_the_group_exits(tmp_path, command):
    """The user may be unable to read the interpreter's files, so root only reports that user's id."""
    (site_path := tmp_path / "site").mkdir()
    (site_path / "sitecustomize.py").write_text(f"import os\nos.geteuid = lambda: {OWNER_ID}\n")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        wait_until(cluster.get_status, "the driver is ready")
        os.chown(storage_path := cluster.storage.directory, OWNER_ID, GROUP_ID)
        os.chmod(storage_path, 0o2770)
        environment = {"PYTHONPATH": str(site_path)}
        result = run_command(command, "--storage", storage_path, environment=environment, exit_code=2)
    assert f"not in group {GROUP_ID}" in result.stderr
