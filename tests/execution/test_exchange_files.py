"""Exchange files return exactly the rows that were written, or an error that names the file."""

import errno
import os
import random
import resource
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from partita.execution import read_errors
from partita.execution.context import TaskContext
from partita.execution.exchange import reader as exchange_reader
from partita.execution.exchange import writer as exchange_writer
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import divide_key_range, merge_files
from partita.execution.exchange.writer import write_exchange
from partita.model.errors import IntermediateFileError, LocalDiskError, StorageUnavailableError, UnreadableFileError
from partita.model.histogram import decode_bucket_sizes
from partita.model.memory import MemoryBudget
from partita.model.plan import ALL_KEYS, ROUTING_KEY_COUNT, Exchange, KeyRange
from partita.model.task import ExchangeFile, TaskResult
from tests.support.tasks import create_context

SCHEMA = pa.schema(
    [ROUTING_KEY_FIELD, ("id", pa.int64()), ("text", pa.large_string()), ("tags", pa.large_list(pa.int16()))]
)
EXCHANGE = Exchange("hash", (), "unused", bucket_count=16, estimated_bytes=0)
HOT_KEY = 123_456_789


def generate_rows(seed: int, row_count: int = 6000, hot_fraction: float = 0.3, text_bytes: int = 150) -> pa.Table:
    generator = random.Random(seed)
    keys = [
        HOT_KEY if generator.random() < hot_fraction else generator.randrange(ROUTING_KEY_COUNT)
        for _ in range(row_count - 2)
    ]
    texts = [
        None if i % 11 == 0 else generator.randbytes(generator.randrange(text_bytes)).hex() for i in range(row_count)
    ]
    tags = [None if i % 7 == 0 else [i % 100, None][: i % 3] for i in range(row_count)]
    ids = [None if i % 13 == 0 else seed * row_count + i for i in range(row_count)]
    return pa.table([[0, ROUTING_KEY_COUNT - 1, *keys], ids, texts, tags], schema=SCHEMA)


def write_rows(rows: pa.Table, context: TaskContext, batch_row_count: int = 500) -> ExchangeFile:
    file = write_exchange(rows.to_batches(batch_row_count), EXCHANGE, context).exchange_file
    assert file is not None
    return file


def open_reader(files: Sequence[ExchangeFile], key_range: KeyRange, context: TaskContext) -> ExchangeReader:
    return ExchangeReader(files, key_range, SCHEMA, context)


def read_rows(files: Sequence[ExchangeFile], key_range: KeyRange, context: TaskContext) -> pa.Table:
    with open_reader(files, key_range, context) as reader:
        return pa.Table.from_batches(reader.read_batches(key_range), SCHEMA)


def select_rows(rows: pa.Table, key_range: KeyRange) -> pa.Table:
    keys = rows.column(0).to_numpy().astype(np.int64)
    return rows.filter((keys >= key_range.start) & (keys < key_range.end)).sort_by(ROUTING_KEY_FIELD.name)


def force_spilling(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(TaskContext, "budget", MemoryBudget(0, 200_000, 0, 100_000, 0, 0))


@pytest.fixture
def context(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> TaskContext:
    monkeypatch.setattr(TaskContext, "budget", MemoryBudget(0, 1 << 30, 0, 1 << 20, 0, 0))
    return create_context(tmp_path)


def test_any_key_range_returns_its_rows_in_stable_order(context: TaskContext) -> None:
    rows = generate_rows(1)
    file = write_rows(rows, context)
    generator = random.Random(2)
    key_ranges = [KeyRange(*sorted(generator.sample(range(ROUTING_KEY_COUNT), 2))) for _ in range(20)]
    key_ranges += [ALL_KEYS, KeyRange(0, HOT_KEY), KeyRange(HOT_KEY + 1, ROUTING_KEY_COUNT)]
    key_ranges += [KeyRange(key, key + 1) for key in (0, 1, HOT_KEY, ROUTING_KEY_COUNT - 1)]
    for key_range in key_ranges:
        expected = select_rows(rows, key_range)
        assert read_rows([file], key_range, context).equals(expected)
        with open_reader([file], key_range, context) as reader:
            assert reader.count_rows(key_range) == expected.num_rows


@pytest.mark.parametrize("should_spill", [False, True])
def test_string_views_give_the_same_file(context: TaskContext, should_spill: bool, monkeypatch) -> None:
    rows = generate_rows(1)
    expected = write_rows(rows, context)
    if should_spill:
        force_spilling(monkeypatch)
    actual = write_rows(rows.set_column(2, "text", rows["text"].cast(pa.string_view())), context)
    assert actual.checksum == expected.checksum


def test_file_count_may_exceed_the_descriptor_limit(context: TaskContext) -> None:
    rows, key_range = generate_rows(1), KeyRange(1 << 31, (1 << 31) + (1 << 24))
    descriptor_limit = 4 * len(os.listdir("/proc/self/fd")) + 64
    files = [write_rows(rows, context)] * descriptor_limit
    original_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, original_limits[1]))
    try:
        actual = read_rows(files, key_range, context)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, original_limits)
    assert actual.equals(pa.concat_tables([select_rows(rows, key_range)] * descriptor_limit))


def test_small_key_range_reads_a_small_part_of_the_file(context: TaskContext) -> None:
    file = write_rows(generate_rows(1, 40_000, hot_fraction=0), context)
    assert read_rows([file], KeyRange(1 << 31, (1 << 31) + (1 << 24)), context).num_rows > 0
    assert context.counters.shuffle_read_bytes < file.size_bytes / 10
    assert context.counters.files_opened == 1


@pytest.mark.parametrize("compression", ["none", "fast", "zstd"])
@pytest.mark.parametrize("text_bytes", [150, 1500])
def test_bytes_depend_on_neither_batch_size_nor_spilling(
    context: TaskContext, monkeypatch: pytest.MonkeyPatch, compression: str, text_bytes: int
) -> None:
    rows, exchange = generate_rows(3, text_bytes=text_bytes), replace(EXCHANGE, compression=compression)
    results = [write_exchange(rows.to_batches(size), exchange, context) for size in (77, 6000)]
    force_spilling(monkeypatch)
    results.append(write_exchange(rows.to_batches(50), exchange, context))
    assert (results[0].exchange_file.size_bytes < rows.nbytes * 0.8) == (
        compression == "zstd" or (compression == "fast" and text_bytes > 512)
    )
    key_range = KeyRange(5, 1 << 31)
    assert read_rows([results[0].exchange_file], key_range, context).equals(select_rows(rows, key_range))
    assert len({(context.job_directory / result.exchange_file.path).read_bytes() for result in results}) == 1
    assert results[0].histogram == results[1].histogram == results[2].histogram
    assert not list(context.spill_directory.iterdir())


def test_checksum_depends_on_rows(context: TaskContext) -> None:
    rows = generate_rows(3)
    changed = rows.set_column(1, "id", pa.array([5, *rows["id"].to_pylist()[1:]]))
    assert write_rows(rows, context).checksum != write_rows(changed, context).checksum


def test_no_rows_create_no_file(context: TaskContext) -> None:
    assert write_exchange([pa.RecordBatch.from_pylist([], SCHEMA)], EXCHANGE, context) == TaskResult()
    assert not list(context.job_directory.iterdir())


@pytest.mark.parametrize("bucket_count", [1, 129, 257, 8000, 32_769, 65_536])
def test_histogram_has_the_size_of_each_bucket(context: TaskContext, bucket_count: int) -> None:
    rows = generate_rows(4).select([0, 1])
    histogram = write_exchange(rows.to_batches(), replace(EXCHANGE, bucket_count=bucket_count), context).histogram
    keys = rows.column(0).to_pylist()
    row_counts = Counter(key * bucket_count // ROUTING_KEY_COUNT for key in keys)
    sizes = decode_bucket_sizes(histogram, bucket_count).tolist()
    assert sizes == [12 * row_counts[index] for index in range(bucket_count)]
    assert histogram.hot_keys == {HOT_KEY: 12 * keys.count(HOT_KEY)}


def test_merge_is_sorted_and_bounded_even_with_a_hot_key(context: TaskContext) -> None:
    tables = [generate_rows(seed) for seed in range(4)]
    files = [write_rows(rows, context) for rows in tables]
    with open_reader(files, ALL_KEYS, context) as reader:
        batches = [rows.gather_rows(0, len(rows)) for rows in merge_files(reader, 400_000)]
        assert KeyRange(HOT_KEY, HOT_KEY + 1) in divide_key_range(ALL_KEYS, [reader.blocks], 400_000)
    assert pa.Table.from_batches(batches).equals(select_rows(pa.concat_tables(tables), ALL_KEYS))
    assert max(batch.nbytes for batch in batches) < 600_000


def test_many_files_of_one_block_are_divided_by_size(context: TaskContext) -> None:
    files = [write_rows(generate_rows(seed, 60, hot_fraction=0), context) for seed in range(100)]
    key_range = KeyRange(1 << 30, 1 << 31)
    with open_reader(files, key_range, context) as reader:
        ranges = divide_key_range(key_range, [reader.blocks], 50_000)
        row_counts = [reader.count_rows(part) for part in ranges]
        assert sum(row_counts) == reader.count_rows(key_range) > 1200
    assert 150 < min(row_counts) <= max(row_counts) < 350  # A row has about 165 bytes.


def test_index_larger_than_the_first_read(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(exchange_writer, "_choose_block_size", lambda *_: 500)
    rows = generate_rows(5)
    assert read_rows([write_rows(rows, context)], ALL_KEYS, context).equals(select_rows(rows, ALL_KEYS))


@pytest.mark.parametrize("row_count", [20, 3000])
def test_any_changed_byte_or_truncation_is_detected(context: TaskContext, row_count: int) -> None:
    file = write_rows(generate_rows(6, row_count), context)
    path = context.job_directory / file.path
    content = path.read_bytes()
    offsets = [*random.Random(7).sample(range(len(content)), 40), *range(len(content) - 70, len(content))]
    damaged = [content[:offset] + bytes([content[offset] ^ 16]) + content[offset + 1 :] for offset in offsets]
    for damaged_content in [*damaged, content[:-1], content[: len(content) // 2], b"", bytes(len(content))]:
        path.write_bytes(damaged_content)
        with pytest.raises(IntermediateFileError) as error:
            read_rows([file], ALL_KEYS, context)
        assert error.value.path == file.path


def test_missing_file_is_not_reported_as_corrupt(context: TaskContext) -> None:
    file = write_rows(generate_rows(8, 10), context)
    (context.job_directory / file.path).unlink()
    with pytest.raises(UnreadableFileError) as error:
        read_rows([file], ALL_KEYS, context)
    assert (error.value.path, error.value.byte_range) == (file.path, (0, file.size_bytes))


def test_running_read_is_listed_with_its_range(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    file, preadv, reads = write_rows(generate_rows(8, 10), context), os.preadv, []
    monkeypatch.setattr(read_errors, "_MIN_BLOCKED_SECONDS", 0)
    monkeypatch.setattr(os, "preadv", lambda *args: reads.extend(read_errors.list_blocked_reads()) or preadv(*args))
    read_rows([file], ALL_KEYS, context)
    assert [(read.path, read.byte_range) for read in reads] == [(file.path, (0, file.size_bytes))]
    assert read_errors.list_blocked_reads() == ()


def test_slow_write_that_loses_data_fails_the_attempt(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    def lose_data(descriptor: int) -> None:
        time.sleep(0.3)
        os.pwrite(descriptor, b"lost", 0)

    monkeypatch.setattr("partita.execution.write_verifier.is_on_network_mount", lambda path: True)
    monkeypatch.setattr(os, "fsync", lose_data)
    with pytest.raises(StorageUnavailableError, match="differs from what was written"):
        write_rows(generate_rows(8, 10), context)


def test_progress_is_1_while_the_file_is_synced(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    observed = []
    monkeypatch.setattr(os, "fsync", lambda _: observed.append(context.progress))
    write_rows(generate_rows(8, 10), context)
    assert observed == [1] and context.progress < 1


def test_read_error_names_the_file_and_leaks_no_descriptor(
    context: TaskContext, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*arguments: object) -> int:
        raise OSError(errno.EIO, "Input/output error")

    files = [write_rows(generate_rows(seed, 1000), context) for seed in range(10)]
    descriptors = os.listdir("/proc/self/fd")
    with open_reader(files, ALL_KEYS, context) as reader:
        monkeypatch.setattr(os, "preadv", fail)
        with pytest.raises(UnreadableFileError) as error:
            list(reader.read_batches(ALL_KEYS))
    assert error.value.path == files[0].path
    with pytest.raises(UnreadableFileError):
        read_rows(files, ALL_KEYS, context)
    assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


@pytest.mark.parametrize("is_remote", [False, True])
def test_cached_indexes_and_concurrent_reads_return_the_same_rows(
    context: TaskContext, monkeypatch: pytest.MonkeyPatch, is_remote: bool
) -> None:
    monkeypatch.setattr("partita.files.parallel.is_on_network_mount", lambda path: is_remote)
    tables = [generate_rows(seed, 5000 if seed % 2 else 50) for seed in range(10)]
    files, cache = [write_rows(rows, context) for rows in tables], exchange_reader.TailCache()
    for keys in (KeyRange(0, 1 << 31), KeyRange(1 << 31, ROUTING_KEY_COUNT)):
        with ExchangeReader(files, keys, SCHEMA, context, cache) as reader:
            actual = pa.Table.from_batches(reader.read_batches(keys))
        assert actual.equals(pa.concat_tables(select_rows(rows, keys) for rows in tables))
    assert context.counters.files_opened == 15


def test_spill_failure_is_a_local_disk_error(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    force_spilling(monkeypatch)
    context.spill_directory.rmdir()
    with pytest.raises(LocalDiskError):
        write_rows(generate_rows(9), context)


def test_damaged_run_is_a_local_disk_error(context: TaskContext, monkeypatch: pytest.MonkeyPatch) -> None:
    def generate_batches_and_damage_run():
        yield from generate_rows(9).to_batches(500)
        with next(context.spill_directory.iterdir()).open("r+b") as run:
            run.seek(50_000)
            run.write(b"damage")

    force_spilling(monkeypatch)
    with pytest.raises(LocalDiskError, match="checksum"):
        write_exchange(generate_batches_and_damage_run(), EXCHANGE, context)
