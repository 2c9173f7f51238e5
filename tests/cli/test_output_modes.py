import os

import pytest

from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.users import set_acl, use_umask


def list_paths_with_mode_bits(directory, mode_bits):
    paths = [directory, *directory.rglob("*")]
    assert any(path.suffix == ".parquet" for path in paths)
    return [path for path in paths if path.stat().st_mode & mode_bits]


@pytest.mark.parametrize("output_format", ["parquet", "delta"])
def test_umask_applies_below_a_default_acl(workspace, output_format):
    set_acl(workspace.directory, "default", 7, {})
    with use_umask(0o022):
        run_command(*workspace.get_arguments("--slots=1", "--output-format", output_format))
    assert list_paths_with_mode_bits(workspace.output, 0o022) == []


@pytest.mark.parametrize("output_format", ["parquet", "delta"])
def test_umask_applies_to_created_parents(workspace, output_format):
    workspace.output = workspace.directory / "crawl/2027/clean"
    with use_umask(0o022), Cluster(workspace.directory) as cluster:
        os.chmod(cluster.storage.directory, 0o2770)
        cluster.start_driver()
        cluster.start_worker()
        options = ("--storage", cluster.storage.directory, "--output-format", output_format)
        with use_umask(0o027):
            run_command(*workspace.get_arguments(*options))
    assert list_paths_with_mode_bits(workspace.directory / "crawl", 0o027) == []
