import os
import tempfile
from unittest import mock

import pyarrow as pa
import pytest

from partita.execution.spill import ValueFile
from partita.model.errors import LocalDiskError


def test_damaged_spilled_value_is_a_fault_of_the_local_disk(tmp_path):
    batch = pa.record_batch([pa.array(["first", None, "", "x" * 5000], pa.large_string())], ["text"])
    with tempfile.TemporaryFile(dir=tmp_path) as file, mock.patch("tempfile.TemporaryFile", return_value=file):
        values = ValueFile(tmp_path)
        (references,) = values.store_values([batch], "text")
        assert values.load_values(references, 0) == batch
        os.pwrite(file.fileno(), b"y", 2500)
        with pytest.raises(LocalDiskError, match="does not match its checksum"):
            values.load_values(references, 0)
