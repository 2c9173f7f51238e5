import errno
import os
import random
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.sources.listing import expand_path, match_glob

NAMES = ["a", "a-b", "a.b", "ab", "B", ".h", "é", "k=1", "x y", "it's", "o[1]", "o1", "s*"]
COMPONENTS = ["*", "*", "**", "a*", "?", "[a-b]*", "[!a]*", "a", "o[1]", "*b", ".", "k=*"]


def create_tree(directory: Path, generator: random.Random, depth: int) -> None:
    for name in generator.sample(NAMES, 7):
        if depth and generator.random() < 0.5:
            (directory / name).mkdir()
            create_tree(directory / name, generator, depth - 1)
        else:
            pq.write_table(pa.table({"a": [1]}), directory / name)


def list_with_duckdb(pattern: str) -> list[str]:
    try:
        return [path for (path,) in duckdb.execute("SELECT filename FROM read_parquet(?)", [pattern]).fetchall()]
    except duckdb.IOException:
        return []


@pytest.mark.parametrize("seed", range(3))
def test_glob_lists_the_files_of_duckdb_in_its_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    generator = random.Random(seed)
    create_tree(tmp_path, generator, 3)
    monkeypatch.chdir(tmp_path)
    regular_paths = expand_path("**", "parquet", "marker").paths
    os.symlink(regular_paths[0], "file-link")
    os.symlink(os.path.dirname(regular_paths[-1]), "directory-link")
    matched_count = 0
    for _ in range(80):
        components = [*generator.choices(COMPONENTS, k=generator.randint(0, 3)), generator.choice(COMPONENTS[:7])]
        if components.count("**") > 1:
            continue
        pattern = os.path.join(generator.choice(["", str(tmp_path)]), *components)
        try:
            expansion = expand_path(pattern, "parquet", "marker")
        except PlanningError as error:
            assert "**" in components and "is a symbolic link" in str(error)
            continue
        assert expansion.paths == list_with_duckdb(pattern), pattern
        matched_count += bool(expansion.paths)
        if expansion.glob and not os.path.isabs(pattern):
            matching_paths = {path for path in regular_paths if match_glob(expansion.glob, path)}
            assert matching_paths == set(regular_paths).intersection(expansion.paths), pattern
    assert matched_count > 15


def test_name_with_glob_characters_is_literal_if_the_glob_matches_nothing(tmp_path: Path) -> None:
    path = tmp_path / "pages[1].parquet"
    path.touch()
    assert expand_path(str(path), "parquet", "marker").paths == [str(path)]


def test_listing_error_is_not_an_empty_directory(tmp_path: Path) -> None:
    os.symlink("loop", tmp_path / "loop")
    with pytest.raises(PlanningError, match=r"cannot read .*loop"):
        expand_path(f"{tmp_path}/loop/*", "parquet", "marker")


def test_storage_fault_is_not_a_refusal(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_to_scan(path: str) -> None:
        raise OSError(errno.EIO, os.strerror(errno.EIO), path)

    with monkeypatch.context() as patches, pytest.raises(StorageUnavailableError, match="Input/output error"):
        patches.setattr(os, "scandir", fail_to_scan)
        expand_path(f"{tmp_path}/**/*.parquet", "parquet", "marker")
