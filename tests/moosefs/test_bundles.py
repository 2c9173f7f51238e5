"""Readers of a stage's exchange files open one bundle, and get the same rows whatever happens to it."""

import os
import random
import shlex
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.exchange.bundle import append_to_bundle
from partita.execution.exchange.copying import copy_blocks
from partita.execution.exchange.format import get_index_size
from partita.execution.exchange.reader import ExchangeReader, TailCache
from partita.execution.moosefs_checksums import CHUNK_BYTES
from partita.model import thresholds
from partita.model.errors import IntermediateFileError
from partita.model.plan import ALL_KEYS, KeyRange
from partita.model.task import CopyTask
from partita.storage.moosefs import APPEND_PROGRAM
from partita.storage.quotas import has_byte_quota
from tests.execution.test_exchange_files import SCHEMA, generate_rows, read_rows, write_rows
from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tests.moosefs.test_metadata_changes import count_changes
from tools.moosefs import get_skip_reason, run_local_moosefs

BUNDLE_PATH = "stage0.bundle.exchange"
KEY_RANGES = (KeyRange(0, 1 << 26), KeyRange(1 << 26, 3 << 30), ALL_KEYS)
"""Read through the page cache, directly, and whole."""


@pytest.fixture(scope="module")
def moosefs(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), 3, MOUNT_TIMEOUT_SECONDS, True) as instance:
        yield instance


@pytest.fixture
def directories(moosefs, tmp_path, monkeypatch):
    """One job directory on each mount. The last is the reader's."""
    service, roots = moosefs
    for name in (APPEND_PROGRAM, "mfsgetquota"):
        (tmp_path / name).write_text(f'#!/bin/sh\nexec {shlex.join(service.build_client_command([name]))} "$@"\n')
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr("partita.execution.exchange.bundle._TIMEOUT_SECONDS", 60)
    (roots[0] / tmp_path.name).mkdir()
    return [root / tmp_path.name for root in roots]


def create_context(directory):
    return TaskContext(directory, uuid.uuid4().hex, 1 << 30, directory, umask=0o077)


def write_files(directories, row_counts):
    """The appends are concurrent, and come from two mounts."""
    contexts = [create_context(directories[index % 2]) for index in range(len(row_counts))]
    files = [write_rows(generate_rows(seed, count), contexts[seed]) for seed, count in enumerate(row_counts)]
    with ThreadPoolExecutor(len(files)) as pool:
        return list(pool.map(append_to_bundle, files, [BUNDLE_PATH] * len(files), contexts))


def read_original_rows(files, directory):
    files = [replace(file, bundle_entry=None) for file in files]
    return [read_rows(files, key_range, create_context(directory)) for key_range in KEY_RANGES]


def test_reader_opens_only_the_bundle(moosefs, directories):
    files = write_files(directories, [2, 50, 50, 9000, 9000] * 3)
    assert sorted(file.bundle_entry.offset for file in files) == [index * CHUNK_BYTES for index in range(len(files))]
    expected = read_original_rows(files, directories[0])
    with count_changes(moosefs[0]) as counts:
        assert [read_rows(files, key_range, create_context(directories[2])) for key_range in KEY_RANGES] == expected
    assert counts["ACQUIRE"] == 1
    assert (directories[2] / BUNDLE_PATH).stat().st_mode & 0o777 == 0o600


def test_file_of_two_chunks_lies_between_others(directories):
    context, rows = create_context(directories[0]), generate_rows(0, 70)
    texts = pa.array([random.Random(0).randbytes(1 << 20)] * len(rows), pa.large_binary()).view(pa.large_string())
    tables = [rows, rows.set_column(2, SCHEMA.field(2), texts), generate_rows(1, 70)]
    files = [append_to_bundle(write_rows(table, context, 1), BUNDLE_PATH, context) for table in tables]
    assert [file.bundle_entry.offset // CHUNK_BYTES for file in files] == [0, 1, 3]
    expected = read_original_rows(files, directories[0])
    for file in files:
        (directories[0] / file.path).unlink()
    assert [read_rows(files, key_range, create_context(directories[2])) for key_range in KEY_RANGES] == expected


def test_file_whose_index_exceeds_the_first_read_gets_an_entry(directories, monkeypatch):
    monkeypatch.setattr(thresholds, "MAX_EXCHANGE_BLOCK_BYTES", thresholds.MIN_EXCHANGE_BLOCK_BYTES)
    files = write_files(directories, [50, 150_000])
    content = memoryview((directories[0] / files[1].path).read_bytes())
    assert get_index_size(content, len(content)) > thresholds.EXCHANGE_TAIL_BYTES
    assert {file.bundle_entry and file.bundle_entry.offset for file in files} == {0, CHUNK_BYTES}


@pytest.mark.parametrize("fault", ["remove", "truncate", "replace"])
def test_files_are_read_if_their_bundle_is_gone(directories, fault):
    files = write_files(directories, [50, 9000, 9000, 9000])
    expected, cache = read_original_rows(files, directories[0]), TailCache()
    if fault == "truncate":
        os.truncate(directories[0] / BUNDLE_PATH, CHUNK_BYTES + 5)
    else:
        (directories[0] / BUNDLE_PATH).unlink()
    if fault == "replace":
        write_files(directories, [9500] * 5)
    for key_range, expected_rows in zip(KEY_RANGES, expected, strict=True):
        with ExchangeReader(files, key_range, SCHEMA, create_context(directories[2]), cache) as reader:
            assert pa.Table.from_batches(reader.read_batches(key_range), SCHEMA) == expected_rows


def test_reader_continues_with_the_files_after_the_bundle_is_truncated(directories):
    files = write_files(directories, [9000, 9000])
    _, expected, _ = read_original_rows(files, directories[0])
    with ExchangeReader(files, KEY_RANGES[1], SCHEMA, create_context(directories[2])) as reader:
        os.truncate(directories[2] / BUNDLE_PATH, 0)
        assert pa.Table.from_batches(reader.read_batches(KEY_RANGES[1]), SCHEMA) == expected


def test_cached_index_does_not_blame_a_file_for_another_bundle(directories):
    files = write_files(directories, [9000, 9000, 9000])
    expected, cache = read_original_rows(files, directories[0]), TailCache()
    with ExchangeReader(files, ALL_KEYS, SCHEMA, create_context(directories[2]), cache):
        (directories[0] / BUNDLE_PATH).unlink()
    write_files(directories, [9500] * 4)
    for key_range, expected_rows in zip(KEY_RANGES, expected, strict=True):
        with ExchangeReader(files, key_range, SCHEMA, create_context(directories[2]), cache) as reader:
            assert pa.Table.from_batches(reader.read_batches(key_range), SCHEMA) == expected_rows


def damage_block(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"damage", 100)


@pytest.mark.parametrize("row_count", [50, 9000])
def test_damaged_block_is_an_error_only_if_the_file_has_it_too(directories, tmp_path, row_count):
    (file,) = write_files(directories, [row_count])
    *_, expected = read_original_rows([file], directories[0])
    damage_block(directories[0] / BUNDLE_PATH)
    (context := create_context(directories[2])).local_directory = tmp_path
    assert read_rows([file], ALL_KEYS, context) == expected
    assert read_rows(list(copy_blocks(CopyTask(ALL_KEYS, (file,)), context)), ALL_KEYS, context) == expected
    damage_block(directories[0] / file.path)
    with pytest.raises(IntermediateFileError, match=file.path):
        read_rows([file], ALL_KEYS, create_context(directories[2]))


@pytest.mark.parametrize("script", [None, "exit 1", "exit 0"], ids=["missing", "failing", "ineffective"])
def test_file_has_no_entry_unless_the_append_works(directories, tmp_path, monkeypatch, script):
    (tmp_path / APPEND_PROGRAM).write_text(f"#!/bin/sh\n{script}\n") if script else (tmp_path / APPEND_PROGRAM).unlink()
    monkeypatch.setenv("PATH", str(tmp_path))
    assert [file.bundle_entry for file in write_files(directories, [50, 50])] == [None, None]


def test_quota_on_the_bytes_of_a_parent_disables_bundles(moosefs, directories, tmp_path):
    (directory := directories[0] / "storage").mkdir()
    assert has_byte_quota(directory) is False
    assert has_byte_quota(tmp_path) is None
    moosefs[0].run_tool("mfssetquota", "-S", "1G", str(directories[0]))
    assert has_byte_quota(directory)
    assert [file.bundle_entry for file in write_files(directories, [50, 50])] == [None, None]
    assert not (directories[0] / BUNDLE_PATH).exists()
