"""A cluster on MooseFS in which the client, the driver and each worker have a mount of their own."""

import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS, NODE_NAMES, MooseFsCluster
from tests.support.cluster import wait_until
from tools.chaos.workload import write_expected_digests
from tools.moosefs import MooseFs, get_skip_reason, run_local_moosefs

HAS_CLIENT_CACHES = os.environ.get("MOOSEFS_CLIENT_CACHES") != "off"


@pytest.fixture(scope="session")
def crawl_directory(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Path:
    """An indirect parameter sets the file count and the rows per file."""
    if reason := get_skip_reason():
        pytest.skip(reason)
    directory = tmp_path_factory.mktemp("crawl")
    generator_path = Path(__file__).parents[2] / "examples" / "generate_crawl.py"
    file_count, row_count = getattr(request, "param", (16, 500))
    options = [f"--files={file_count}", f"--rows-per-file={row_count}", "--hot-fraction=0.1", "--processes=2"]
    subprocess.run([sys.executable, generator_path, directory, *options], check=True)
    write_expected_digests(directory)
    return directory


def write_partita_wrapper(service: MooseFs, directory: Path) -> Path:
    """Returns a directory whose partita command runs as a client of service."""
    directory.mkdir()
    command = service.build_client_command([str(Path(sys.executable).with_name("partita"))])
    (directory / "partita").write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    (directory / "partita").chmod(0o755)
    return directory


def can_write_two_copies(service: MooseFs, root: Path) -> bool:
    """Just after its start, the master may give a new chunk only one copy, although it lists every disk."""
    (path := root / "copy-probe").write_bytes(b"probe")
    report = service.run_tool("mfscheckfile", str(path))
    path.unlink()
    return "with 2 copies" in report


@pytest.fixture
def cluster(crawl_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[MooseFsCluster]:
    state_directory = tmp_path / "moosefs"
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, state_directory, ignore_errors=True)
        # A process that is blocked on a mount cannot exit, so MooseFS stops before the nodes are awaited.
        node_stack = stack.enter_context(ExitStack())
        service, mounts = stack.enter_context(
            run_local_moosefs(state_directory, 1 + len(NODE_NAMES), MOUNT_TIMEOUT_SECONDS, HAS_CLIENT_CACHES)
        )
        monkeypatch.setenv("PATH", str(write_partita_wrapper(service, tmp_path / "bin")), prepend=os.pathsep)
        wait_until(lambda: can_write_two_copies(service, mounts[0]), "new chunks get two copies")
        shutil.copytree(crawl_directory, mounts[0] / "data")
        cluster = MooseFsCluster(service, mounts, tmp_path)
        node_stack.callback(cluster.stop)
        cluster.start()
        yield cluster
