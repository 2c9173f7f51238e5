"""A local run whose output's file system is full when it starts."""

import errno
import os
from unittest import mock

import pytest

from partita.client.local_storage import LocalStorage
from partita.model.errors import StorageUnavailableError


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
def test_lack_of_space_is_a_storage_error_and_no_refusal(tmp_path, error_number):
    message = os.strerror(error_number)
    error = OSError(error_number, message)
    with mock.patch("os.mkdir", side_effect=error), pytest.raises(StorageUnavailableError, match=message):
        LocalStorage(str(tmp_path / "output"))
