import errno
import math
import os
import random
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.sources.input_files import match_patterns
from partita.sources.listing import ANY_FORMAT, expand_path, match_glob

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


@pytest.mark.parametrize("seed", range(3))
def test_path_function_lists_the_files_and_directories_of_duckdb(tmp_path, monkeypatch, seed):
    generator = random.Random(seed)
    create_tree(tmp_path, generator, 3)
    monkeypatch.chdir(tmp_path)
    directory_count = 0
    for _ in range(150):
        components = generator.choices([item for item in COMPONENTS if item != "."], k=generator.randint(1, 3))
        if components.count("**") > 1:
            continue
        pattern = os.path.join(generator.choice(["", str(tmp_path)]), *components) + generator.choice(["", "/"])
        matches = match_patterns(ANY_FORMAT, [pattern], True, "", math.inf)
        expected = [path for (path,) in duckdb.execute("FROM glob(?)", [pattern]).fetchall()]
        if pattern.endswith("**/"):  # For a file f, DuckDB's f/**/ returns f.
            expected = list(filter(os.path.isdir, expected))
        assert matches.list_names() == expected, pattern
        directory_count += len(matches.directories)
    assert directory_count > 15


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
