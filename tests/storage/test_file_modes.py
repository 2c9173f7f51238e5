import os
import time
from contextlib import nullcontext

import pytest

from partita.client.overview import read_overview
from partita.model.errors import PlanningError, UsageError
from partita.model.job import EpochRecord, Failure
from partita.storage.cluster import claim_epoch, load_secret
from partita.storage.committer import check_output_path
from partita.storage.garbage_collection import collect_garbage
from partita.storage.layout import STATE_DIRECTORY
from partita.storage.mount import initialize_storage
from partita.storage.output_path import open_output_parent
from partita.storage.posix import PosixStorage
from tests.support.jobs import build_spec, create_job
from tests.support.users import (
    MEMBER_ID,
    OTHER_USER_ID,
    OWNER_ID,
    create_owned_directory,
    create_public_directory,
    requires_root,
    set_acl,
    switch_user,
    use_umask,
)

pytestmark = requires_root


@pytest.fixture
def directory():
    with create_public_directory() as parent:
        yield create_owned_directory(parent / "storage", 0o750)


def can_read_secret(directory, *user):
    with switch_user(*user):
        try:
            return bool(load_secret(PosixStorage(directory)))
        except UsageError:
            return False


@pytest.mark.parametrize("kinds", [["access"], ["access", "default"]])
@pytest.mark.parametrize(("group_permissions", "user_permissions"), [(5, 7), (7, 5), (7, 7)])
def test_only_writers_of_a_directory_with_an_acl_can_read_its_secret(
    directory, kinds, group_permissions, user_permissions
):
    for kind in kinds:
        set_acl(directory, kind, group_permissions, {OTHER_USER_ID: user_permissions})
    with switch_user(OWNER_ID), use_umask(0o022):
        load_secret(initialize_storage(directory))
    assert can_read_secret(directory, MEMBER_ID) == (group_permissions == 7)
    assert can_read_secret(directory, OTHER_USER_ID, OTHER_USER_ID) == (user_permissions == 7)
    with switch_user(MEMBER_ID):
        assert os.access(directory / "jobs", os.W_OK, effective_ids=True) == (group_permissions == 7)


def initialize_as_owner(directory):
    with switch_user(OWNER_ID):
        initialize_storage(directory)
    return PosixStorage(directory)


def test_root_keeps_the_entries_of_its_own_cluster(directory):
    initialize_storage(directory)
    load_secret(storage := PosixStorage(directory))
    storage.create_directory(STATE_DIRECTORY)
    assert {path.stat().st_uid for path in directory.rglob("*")} == {0}


def test_owner_can_read_a_secret_that_root_created(directory):
    load_secret(initialize_as_owner(directory))
    assert can_read_secret(directory, OWNER_ID)
    assert not can_read_secret(directory, MEMBER_ID)


def create_failed_jobs(directory, job_ids):
    storage = initialize_as_owner(directory)
    stores = [create_job(storage, job_id, directory.parent / job_id) for job_id in job_ids]
    for store in stores:
        store.commit_latest_decision(Failure("the cause"))
    read_overview(storage, None)  # Imports the modules that it needs.
    return storage, stores


def test_owner_can_use_the_records_of_roots_gc(directory):
    with use_umask(0o077):
        storage, _ = create_failed_jobs(directory, ["failed"])
        assert collect_garbage(storage, time.time() + 60, 0, force=True).expired_job_ids == ["failed"]
    with switch_user(OWNER_ID):
        overview = read_overview(storage, None)
        assert collect_garbage(storage, time.time() + 60, 0, force=True).problems == []
    assert ([job.job_id for job in overview.jobs], overview.job_errors) == (["failed"], ())


def test_one_inaccessible_record_does_not_hide_other_jobs(directory):
    storage, (store, _) = create_failed_jobs(directory, ["first", "second"])
    (path,) = (directory / store.record_directory).glob("decision-*")
    os.chown(path, 0, 0)
    path.chmod(0o600)
    with switch_user(OWNER_ID):
        overview = read_overview(storage, None)
        report = collect_garbage(storage, time.time() + 60, 0, force=True)
    assert [job.job_id for job in overview.jobs] == report.expired_job_ids == ["second"]
    for (message,) in (overview.job_errors, report.problems):
        assert "job first was skipped" in message and path.name in message


def test_root_keeps_entries_outside_the_owners_directories(directory):
    (other_directory := directory.parent / "other").mkdir()
    (directory / "link").symlink_to(other_directory)
    storage = initialize_as_owner(directory)
    storage.create_directory("link")
    storage.write_file("link/file", b"")
    assert [path.stat().st_uid for path in (other_directory, other_directory / "file")] == [0, 0]


@pytest.mark.parametrize(
    ("top_mode", "parent_owner_id", "is_accepted"),
    [(0o3775, OWNER_ID, True), (0o755, OWNER_ID, False), (0o3775, OTHER_USER_ID, False)],
)
def test_member_may_write_below_a_parent_that_the_driver_created(directory, top_mode, parent_owner_id, is_accepted):
    storage = initialize_shared_storage(directory)
    parent = create_owned_directory(directory.parent / "outputs", top_mode) / "crawl/2027"
    with switch_user(OWNER_ID), open_output_parent(storage, str(parent / "night-1"), lambda: 0o027):
        pass
    os.chown(parent, parent_owner_id, -1)
    spec = build_spec("job", parent / "night-2")
    with switch_user(MEMBER_ID), nullcontext() if is_accepted else pytest.raises(PlanningError, match="no write"):
        check_output_path(storage, spec)


@pytest.mark.parametrize("mode", [0o755, 0o2755, 0o2750])
def test_member_may_not_publish_into_another_directory_of_the_drivers_user(directory, mode):
    storage = initialize_shared_storage(directory)
    parent = create_owned_directory(create_owned_directory(directory.parent / "outputs", 0o3775) / "operator", mode)
    spec = build_spec("job", parent / "output")
    with switch_user(MEMBER_ID), pytest.raises(PlanningError, match="no write"):
        check_output_path(storage, spec)


def initialize_shared_storage(directory):
    directory.chmod(0o2770)
    with switch_user(OWNER_ID):
        claim_epoch(storage := initialize_storage(directory), EpochRecord(1, "driver", "", 0))
    return storage
