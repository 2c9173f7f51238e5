"""The operations that the master counts for the steps that a job repeats for each task or file."""

import math
import os
import time
from contextlib import ExitStack, contextmanager

import pytest

from partita.duckdb_adapter.script import parse_script
from partita.files.posix.clock import shares_clock
from partita.files.stores import select_store
from partita.model.plan import Source, SourceCall
from partita.sources.input_files import match_patterns
from partita.sources.listing import list_matching_directories
from partita.sources.output_patterns import may_match_output
from partita.sources.output_reads import select_output_directories
from partita.sources.resolved_inputs import ResolvedInputs
from partita.storage.cleanup import remove_tree
from partita.storage.interface import read_file_sizes
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.support.jobs import build_manifest, create_job
from tools.moosefs import get_skip_reason, run_local_moosefs

FILE_COUNT = 200
ENTRY_CACHE_SECONDS = 1.1


@pytest.fixture(scope="module")
def instance(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), mount_count=2, has_client_caches=True) as instance:
        yield instance


@contextmanager
def limit_operations(service, max_count_per_file):
    """The margin is for the lookups of parent directories, whose cache entries expire."""
    initial_count = service.read_operation_counts()["total"]
    yield
    assert service.read_operation_counts()["total"] - initial_count <= (max_count_per_file + 0.9) * FILE_COUNT


def write_files(directory):
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(bytes(index))


def test_task_record_costs_three_operations(instance):
    service, (root, other_root) = instance
    store = create_job(initialize_storage(root / "storage"), "job", root / "output")
    with limit_operations(service, 1):
        assert not any(store.read_task_record(f"t{i}", 0) for i in range(FILE_COUNT))
    with limit_operations(service, 2):
        assert {store.commit_task(build_manifest(f"t{i}", "a")).outcome for i in range(FILE_COUNT)} == {"won"}
    other_store = type(store)(PosixStorage(other_root / "storage"), "job")
    assert other_store.commit_task(build_manifest("t0", "b")).winner == build_manifest("t0", "a")
    assert len(other_store.load_saved_work().task_records) == FILE_COUNT


def test_sizes_and_removal_need_no_lookups(instance):
    service, (root, other_root) = instance
    write_files(other_root / "files")
    storage, sizes = PosixStorage(root), {f"files/{index}": index for index in range(FILE_COUNT)}
    with limit_operations(service, 0):
        assert read_file_sizes(storage, [*sizes, "files/absent", "absent/file"]) == sizes
    with limit_operations(service, 1):
        assert remove_tree(storage, "files") == FILE_COUNT


def test_open_file_notices_a_change_on_another_mount_in_one_operation(instance):
    service, (root, other_root) = instance
    write_files(other_root / "inputs")
    with ExitStack() as stack:
        paths = [f"{root}/inputs/{index}" for index in range(FILE_COUNT)]
        readers = [stack.enter_context(select_store(path).open_file(path, None)) for path in paths]
        with limit_operations(service, 1):
            assert all(reader.is_unchanged() for reader in readers[:2:-1])
        assert readers[1].is_unchanged()  # Its attributes are now cached.
        (other_root / "inputs/1").write_text("rewritten")
        assert not readers[1].is_unchanged()


def test_listing_of_many_directories_reads_current_versions_without_lookups(instance):
    service, (root, other_root) = instance
    names = [f"days/{index // 5}/{index}.csv" for index in range(FILE_COUNT)]
    for name in names:
        (other_root / name).parent.mkdir(parents=True, exist_ok=True)
        (other_root / name).write_text("a")
    (other_root / "days/0/link.csv").symlink_to("1.csv")
    assert (root / names[0]).stat().st_size == 1  # This mount now caches the size.
    os.truncate(other_root / names[0], 7)
    matches = match_patterns("csv", [f"{root}/days/*/*.csv"], False, "", math.inf)
    sizes = {path.removeprefix(f"{root}/"): item.version.size_bytes for path, item in matches.metadata.items()}
    assert sizes == dict.fromkeys(names, 1) | {names[0]: 7}
    initial_count = service.read_operation_counts()["lookup"]
    listing = ResolvedInputs().list_files(("csv", (f"{root}/days/*/*.csv",), False))
    assert service.read_operation_counts()["lookup"] - initial_count < FILE_COUNT
    assert sum(file.planned_version.size_bytes for file in listing.files) == FILE_COUNT + 6 + 1


@pytest.fixture(scope="module")
def crawl_directories(instance):
    _, (root, other_root) = instance
    paths = [f"crawl/{index:03}" for index in range(FILE_COUNT)]
    for index, path in enumerate(paths):
        (other_root / path).mkdir(parents=True)
        (other_root / path / "part.parquet").write_bytes(bytes(index))
    return [f"{root}/{path}" for path in paths]


@pytest.mark.parametrize("check", ["clock", "own directories", "pattern"])
def test_checks_of_many_directories_need_no_lookups(instance, crawl_directories, check, monkeypatch):
    def list_until_entries_expire(*arguments):
        paths = list_matching_directories(*arguments)
        time.sleep(ENTRY_CACHE_SECONDS)
        return paths

    monkeypatch.setattr("partita.sources.output_patterns.list_matching_directories", list_until_entries_expire)
    service, (root, _) = instance
    pattern, output_path = f"{root}/crawl/*/*.parquet", crawl_directories[-1]
    source = Source("parquet", "", {}, (), 0, 0, 0, {}, call=SourceCall("read_parquet", (pattern,), {}, ""))
    time.sleep(ENTRY_CACHE_SECONDS)
    with limit_operations(service, 0):
        if check == "clock":
            assert shares_clock(crawl_directories, str(root))
            assert not shares_clock([*crawl_directories, "/proc"], str(root))
        elif check == "own directories":
            assert select_output_directories(crawl_directories, output_path) == {output_path}
        else:
            assert may_match_output(source, parse_script(f"COPY (SELECT 1) TO '{output_path}' (FORMAT parquet)"))
            assert not may_match_output(source, parse_script(f"COPY (SELECT 1) TO '{root}/out' (FORMAT parquet)"))


def test_long_listing_looks_up_no_directory(instance, crawl_directories):
    service, _ = instance
    prefixes = [f"{path}/" for path in (*crawl_directories, f"{crawl_directories[0]}-x")]
    time.sleep(ENTRY_CACHE_SECONDS)
    initial_count = service.read_operation_counts()["lookup"]
    *listings, absent_listing = select_store(prefixes[0]).list_directories(prefixes)
    assert service.read_operation_counts()["lookup"] - initial_count < FILE_COUNT / 2
    assert [item.metadata["part.parquet"].version.size_bytes for item in listings] == list(range(FILE_COUNT))
    assert absent_listing is None
