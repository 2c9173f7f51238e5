import pytest

from partita.storage.hot_key_values import append_hot_key_values, create_value_file, read_hot_key_values
from partita.storage.mount import initialize_storage
from tests.support.jobs import create_job
from tests.support.users import (
    MEMBER_ID,
    OTHER_USER_ID,
    OWNER_ID,
    create_owned_directory,
    create_public_directory,
    requires_root,
    set_acl,
    switch_user,
)


@requires_root
@pytest.mark.parametrize("has_default_acl", [False, True])
def test_only_the_submitter_can_read_the_values_that_a_worker_appends(has_default_acl):
    with create_public_directory() as parent:
        directory = create_owned_directory(parent / "storage", 0o2770)
        if has_default_acl:
            set_acl(directory, "default", 7, {OTHER_USER_ID: 7})
        storage = initialize_storage(directory)
        store = create_job(storage, "job", parent / "output")
        with switch_user(MEMBER_ID):
            create_value_file(store, storage.shared_group_id)
        with switch_user(OWNER_ID):
            append_hot_key_values(store, "stage0", {7: "private value"})
        with switch_user(MEMBER_ID):
            assert read_hot_key_values(store) == {"stage0": {7: "private value"}}
        (path,) = (path for path in directory.rglob("*") if path.is_file() and b"private value" in path.read_bytes())
        for user_id in (OWNER_ID, OTHER_USER_ID):
            with switch_user(user_id):
                assert read_hot_key_values(store) == {} and path.exists()
                with pytest.raises(PermissionError):
                    path.read_bytes()
