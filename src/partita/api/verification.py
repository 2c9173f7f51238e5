"""Reads the files of an output on the cluster, as an ordinary job that calls the client's check on a list of them."""

import glob
import math
import pickle
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from partita.api.catalog import Catalog
from partita.api.dataset import Dataset, DatasetContext
from partita.api.job import JobLauncher
from partita.ir.quoting import quote_string
from partita.model.settings import JobSettings
from partita.model.status import JobStatus
from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.interface import translate_storage_errors
from partita.storage.verification import UNCHECKED
from partita.udf.definitions import build_sql_function

_TASK_BYTES = 128 << 20
_FILE_OVERHEAD_BYTES = 4 << 20
_MAX_TASK_COUNT = 10_000
"""Every task parses the footer of the list, which has one row group for each."""


@translate_storage_errors()
def check_files_on_cluster(
    launcher: JobLauncher,
    on_progress: Callable[[JobStatus], None] | None,
    check_file: Callable[[Any], str | None],
    files: Sequence[Any],
) -> list[str | None]:
    """With its first two arguments bound, a CheckRunner."""
    storage = launcher.storage
    assert storage is not None
    if not files:
        return []
    directory = storage.resolve_path(f"{layout.SCRATCH_DIRECTORY}/verify-{storage.generate_token()}")
    context = DatasetContext(Catalog(), launcher, JobSettings(task_size_bytes=1))
    with context.catalog.connection, ExitStack() as stack:
        storage.create_directory(directory)
        stack.callback(remove_tree, storage, directory)
        storage.write_file(f"{directory}/files", _encode_file_list(files))
        function = partial(_check_pickled_file, check_file)
        context.catalog.add_function(
            partial(build_sql_function, "verify_file", function, "scalar", ["BLOB"], "VARCHAR", (), {})
        )
        source = f"read_parquet({quote_string(glob.escape(directory) + '/files')}, hive_partitioning = false)"
        definition = context.catalog.define_query(f"SELECT file_index, verify_file(file) AS problem FROM {source}", ())
        problems = dict(Dataset(context, definition).fetch_result(lambda relation: relation.fetchall(), on_progress))
    return [problems[index] for index in range(len(files))]


def _encode_file_list(files: Sequence[Any]) -> bytes:
    task_count = min(sum(file.size_bytes + _FILE_OVERHEAD_BYTES for file in files) / _TASK_BYTES, _MAX_TASK_COUNT)
    table = pa.table({"file_index": range(len(files)), "file": list(map(pickle.dumps, files))})
    stream = pa.BufferOutputStream()
    pq.write_table(table, stream, row_group_size=math.ceil(len(files) / task_count), write_statistics=False)
    return bytes(stream.getvalue())


def _check_pickled_file(check_file: Callable[[Any], str | None], data: bytes) -> str | None:
    try:
        return check_file(pickle.loads(data))
    except OSError:
        return UNCHECKED
