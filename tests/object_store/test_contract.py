"""What every backend of ObjectStore and FileTree provides. test_in_namespace.py runs this module against S3."""

import random
from pathlib import Path

import pytest

from partita.execution.direct_io import read_range
from partita.files.interface import VersionMismatchError
from partita.files.stores import select_store
from partita.files.streams import open_stream, read_size
from partita.model.paths import is_object_url
from partita.storage.interface import is_present, list_if_present, read_if_present
from partita.storage.trees import open_tree
from tests.support.object_store import is_in_namespace, put_object

CONTENT = random.Random(1).randbytes((5 << 20) + 123)


@pytest.fixture
def root(request, tmp_path):
    return request.getfixturevalue("url") if is_in_namespace() else str(tmp_path)


def write_file(path: str, content: bytes) -> str:
    if is_object_url(path):
        put_object(path, content)
    else:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(f"{path}.new").write_bytes(content)
        Path(f"{path}.new").rename(path)
    return path


def read_version(path: str):
    return select_store(path).read_metadata([path])[0].version


def test_listing_separates_files_from_directories(root):
    names = ["a b%20é=#?*[x]+.parquet", "empty"]
    for name in (*names, "child/file"):
        write_file(f"{root}/{name}", b"")
    listing, absent = select_store(root).list_directories([f"{root}/", f"{root}/absent/"])
    assert (sorted(listing.file_names), listing.directory_names, absent) == (names, ["child"], None)
    assert len(listing.entry_ids) == 2


def test_listing_and_metadata_continue_past_one_page(root):
    paths = [f"{root}/{index:04}" for index in range(1100)]
    open_tree(root).run_parallel(lambda path: write_file(path, path.encode()), paths)
    store = select_store(root)
    assert sorted(store.list_directories([f"{root}/"])[0].file_names) == [path[-4:] for path in paths]
    *items, missing = store.read_metadata([*paths, f"{root}/0500x"])
    assert missing is None
    assert {item.version.size_bytes for item in items} == {len(paths[0])}
    assert len({item.version for item in items}) == len(paths)
    assert [item.version for item in items[::500]] == list(map(read_version, paths[::500]))


@pytest.mark.parametrize("reads_ahead", [False, True])
def test_ranges_have_the_stored_bytes(root, reads_ahead):
    path, generator = write_file(f"{root}/file", CONTENT), random.Random(2)
    starts = [0, len(CONTENT) - 1, len(CONTENT) - 200_000, *generator.sample(range(len(CONTENT)), 20)]
    with select_store(path).open_file(path, read_version(path)) as reader:
        if not reads_ahead:
            reader.disable_read_ahead()
        for start in starts:
            end = start + generator.choice([1, 5000, 300_000, 3 << 20])
            assert read_range(reader.fill_pages, start, end).to_pybytes() == CONTENT[start:end]
        assert reader.is_unchanged()


@pytest.mark.parametrize("content", [b"", b"x", CONTENT], ids=len)
def test_stream_has_the_whole_file(root, content):
    with open_stream(path := write_file(f"{root}/file", content)) as stream:
        assert b"".join(iter(lambda: stream.read(70_001), b"")) == content
    assert read_size(path) == len(content)


def test_replaced_file_of_equal_size_is_not_read(root):
    version = read_version(path := write_file(f"{root}/file", b"old"))
    write_file(path, b"new")
    with pytest.raises(VersionMismatchError, match=f"{path} changed"), open_stream(path, version) as stream:
        stream.read()
    with pytest.raises(VersionMismatchError):
        select_store(path).check_version(path, version, read_version(path))


def test_missing_file_is_named(root):
    with pytest.raises(FileNotFoundError) as error, open_stream(f"{root}/absent"):
        pass
    assert error.value.filename == f"{root}/absent"


def test_tree_reads_lists_and_removes(root):
    write_file(f"{root}/child/file", b"0123456789")
    tree = open_tree(root)
    assert tree.get_info("child").is_directory
    assert (read_if_present(tree, "absent"), list_if_present(tree, "absent")) == (None, [])
    assert not is_present(tree, "chil")
    with tree.open_directory("child") as child:
        assert child.resolve_path("file") == f"{root}/child/file"
        assert child.get_info(f"{root}/child/file")[:2] == (False, 10)
        ranges = [(), (4,), (2, 3), (8, 5), (10, 1)]
        assert [child.read_file("file", *item) for item in ranges] == [b"0123456789", b"456789", b"234", b"89", b""]
        child.create_empty_file("empty")
        assert child.read_file("empty", 0, 10) == b""
        child.remove_file("file")
        assert child.list_directory("") == ["empty"]
