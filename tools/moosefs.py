"""Run Debian's MooseFS for tests and benchmarks, on one machine or across hosts. Needs root and /dev/fuse.

One machine (a master, chunkservers and mounts in a private network namespace):
    python -m tools.moosefs start STATE_DIRECTORY --mounts 4        # prints the mount points
    python -m tools.moosefs counters STATE_DIRECTORY
    python -m tools.moosefs stop STATE_DIRECTORY

Several hosts (the export admits any client, so use a private network):
    python -m tools.moosefs master STATE_DIRECTORY
    python -m tools.moosefs chunkserver STATE_DIRECTORY --master HOST
    python -m tools.moosefs mount STATE_DIRECTORY --master HOST --mount-point DIRECTORY
    python -m tools.moosefs counters STATE_DIRECTORY --master HOST

Repeating `master`, `chunkserver` or `mount` after a crash restarts it with its data.
"""

import argparse
import ctypes
import fcntl
import getpass
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import psutil

PACKAGES = ("moosefs-master", "moosefs-chunkserver", "moosefs-client", "moosefs-cli", "libfuse3-3", "fuse3")
INSTALL_DIRECTORY = Path(__file__).resolve().parents[1] / "build" / "moosefs"
NAMESPACE_ADDRESS = "192.0.2.1"
"""Chunkservers refuse loopback addresses, so a one-machine instance uses this one inside its own namespace."""
_LOOPBACK_NETWORK_COMMANDS = f"link set lo up\naddr add {NAMESPACE_ADDRESS} dev lo"
_DELAYED_NETWORK_COMMANDS = f"""link set lo up
tuntap add delay mode tun
addr add 192.0.2.2 peer {NAMESPACE_ADDRESS} dev delay
link set delay mtu 60000 txqueuelen 10000 up"""
ACCEPTANCE_NAME = ".accept-data-loss"
"""With this file in the root, Partita accepts servers that do not sync."""
MASTER_PORT = 9421
FIRST_CHUNKSERVER_PORT = 9422
START_TIMEOUT_SECONDS = 120
MISSING_CHART_VALUE = 2**64 - 1
OPERATION_NAMES = (
    *("statfs", "getattr", "setattr", "lookup", "mkdir", "rmdir", "symlink", "readlink"),
    *("create", "unlink", "rename", "link", "readdir", "open", "read_chunk", "write_chunk", "total"),
)


def get_skip_reason() -> str | None:
    """Returns why MooseFS cannot run here, or None if it can."""
    if os.geteuid() != 0:
        return "MooseFS needs root for its network namespace and mounts"
    if not Path("/dev/fuse").exists():
        return "MooseFS needs /dev/fuse"
    for program in ("ip", "nsenter", "apt-get", "dpkg"):
        if shutil.which(program) is None:
            return f"MooseFS set-up needs the program {program}"
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        return "MooseFS needs permission to create a network namespace"
    return None


def install_packages() -> None:
    """Downloads and unpacks the packages into INSTALL_DIRECTORY, once. Installs nothing system-wide."""
    INSTALL_DIRECTORY.parent.mkdir(exist_ok=True)
    with INSTALL_DIRECTORY.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if INSTALL_DIRECTORY.exists():
            return
        with tempfile.TemporaryDirectory(dir=INSTALL_DIRECTORY.parent) as download_directory:
            result = subprocess.run(
                ["apt-get", "download", *PACKAGES], cwd=download_directory, capture_output=True, text=True
            )
            if result.returncode != 0:
                raise RuntimeError(f"apt-get download failed; run apt-get update first:\n{result.stderr}")
            root_directory = Path(download_directory, "root")
            for package_path in Path(download_directory).glob("*.deb"):
                subprocess.run(["dpkg", "-x", package_path, root_directory], check=True)
            root_directory.rename(INSTALL_DIRECTORY)


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {START_TIMEOUT_SECONDS} s waiting for {description}")
        time.sleep(0.05)


def list_mount_points() -> list[str]:
    """Reads the kernel's table, because a stat of a hung mount would block."""
    return [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]


@dataclass(frozen=True)
class MooseFs:
    """The processes of one file service on this host. Each has a name, and a directory of that name for its state."""

    state_directory: Path
    master_host: str = NAMESPACE_ADDRESS
    is_durable: bool = False
    """Acknowledge only what survives a power loss. Needs ext4, and slows commits from hundreds a second to tens."""
    round_trip_ms: float = 0
    """start_local adds this to every round trip between the mounts and the servers. Needs /dev/net/tun."""
    has_client_caches: bool = False
    """Mounts cache directory entries and attributes for a second, which is the default of mfsmount."""
    master_port: int = MASTER_PORT
    """The port to which mounts connect."""

    def start_local(self, chunkserver_count: int = 3, mount_count: int = 1, timeout_seconds: int = 30) -> list[Path]:
        """Starts a whole instance in a new network namespace, and returns the mount points."""
        install_packages()
        self._create_namespace()
        self.start_master()
        for index in range(chunkserver_count):
            self.start_chunkserver(index)
        wait_until(lambda: len(self._query_master("-SHD")) == chunkserver_count, "the chunkservers to register")
        if not (mount_count or self.is_durable):  # The caller's own mounts need ACCEPTANCE_NAME too.
            self.start_mount()
            self._stop_process("mount0")
        return [self.start_mount(index, timeout_seconds=timeout_seconds) for index in range(mount_count)]

    def start_master(self) -> None:
        directory = self._create_directory("master")
        if not any(directory.glob("metadata.mfs*")):
            shutil.copy(INSTALL_DIRECTORY / "var/lib/mfs/metadata.mfs.empty", directory / "metadata.mfs")
        (directory / "exports").write_text("* / rw,alldirs,admin,maproot=0:0\n")
        settings = {
            "EXPORTS_FILENAME": directory / "exports",
            "TOPOLOGY_FILENAME": "/dev/null",
            "CHANGELOG_SAVE_MODE": 2 if self.is_durable else 1,
            "ATIME_MODE": 4,
            # No new chunk goes to a server with twice the mean load, so a repeated write avoids a slow one.
            "CS_HEAVY_LOAD_THRESHOLD": 4,
            "CS_HEAVY_LOAD_RATIO_THRESHOLD": 2,
            "CS_HEAVY_LOAD_GRACE_PERIOD": 3,
            # With the defaults, deleted data occupies the chunkservers for many minutes.
            "CHUNKS_LOOP_MIN_TIME": 60,
            "CHUNKS_SOFT_DEL_LIMIT": 1000,
            "CHUNKS_HARD_DEL_LIMIT": 2500,
        }
        self._start_server("master", ["mfsmaster", "-a"], settings)  # -a replays the change log after a crash.
        wait_until(lambda: bool(self._query_master("-SIG")), "the master to accept connections")

    def start_chunkserver(self, index: int = 0, disk_directory: Path | None = None) -> None:
        name = f"chunkserver{index}"
        directory = self._create_directory(name)
        disk_directory = disk_directory or directory / "disk"
        disk_directory.mkdir(parents=True, exist_ok=True)
        if self.is_durable:
            # The chunkserver's own fsync runs after it acknowledges. New files inherit this synchronous-write flag.
            subprocess.run(["chattr", "+S", disk_directory], check=True)
        (directory / "disks").write_text(f"{disk_directory}\n")
        settings = {
            "MASTER_HOST": self.master_host,
            "MASTER_RECONNECTION_DELAY": 1,
            "CSSERV_LISTEN_PORT": FIRST_CHUNKSERVER_PORT + index,
            "HDD_CONF_FILENAME": directory / "disks",
            "HDD_FSYNC_BEFORE_CLOSE": int(self.is_durable),
            "HDD_TEST_SPEED": 0,  # Background scrubbing would count as bytes read.
        }
        self._start_server(name, ["mfschunkserver"], settings)

    def start_mount(
        self, index: int = 0, mount_point: Path | None = None, timeout_seconds: int = 30, source_address: str = ""
    ) -> Path:
        """Starts a client. Calls fail with EIO after timeout_seconds without a server."""
        name = f"mount{index}"
        directory = self._create_directory(name)
        self._stop_process(name)
        mount_point = mount_point or directory / "root"
        (directory / "mount_point").write_text(str(mount_point))
        mount_point.mkdir(parents=True, exist_ok=True)
        options = f"mfsnice=0,mfsallowoomkiller,mfstimeout={timeout_seconds},mfsport={self.master_port}"
        options += "" if self.has_client_caches else ",mfsattrcacheto=0,mfsdirentrycacheto=0"
        options += f",mfsbind={source_address}" if source_address else ""
        # Without nonempty, a file that was written to the bare mount point would prevent every later mount.
        command = ["mfsmount", "-f", "-H", self.master_host, str(mount_point), "-o", f"{options},nonempty"]
        process = self._start_process(name, command)
        wait_until(lambda: str(mount_point) in list_mount_points() or process.poll() is not None, "the mount")
        if process.returncode is not None:
            raise RuntimeError(f"mfsmount exited with code {process.returncode}; see {directory / 'log'}")
        self.run_tool("mfssettrashtime", "0", str(mount_point))
        if not self.is_durable and not (mount_point / ACCEPTANCE_NAME).exists():
            (mount_point / ACCEPTANCE_NAME).touch()
        return mount_point

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signals the process called name: "master", "chunkserver0", "mount1" and so on."""
        process = self._find_process(name)
        if process is None:
            raise ProcessLookupError(f"{name} is not running in {self.state_directory}")
        process.send_signal(signal_number)

    def stop(self) -> None:
        """Kills this host's processes and removes the mounts and the namespace. Keeps the data."""
        names = [path.parent.name for path in self.state_directory.glob("*/pid")]
        for name in sorted(names, reverse=True):
            self._stop_process(name)
        if self._namespace_path.exists():
            subprocess.run(["ip", "netns", "delete", self._namespace], check=True)

    def count_chunkservers(self) -> int:
        """Counts those that are connected to the master. The row of any other has no version and no sizes."""
        return sum(len(row) > 5 for row in self._query_master("-SCS"))

    def count_ready_disks(self) -> int:
        """Counts those whose chunkserver answers and has scanned their chunks."""
        return sum("ok" in row for row in self._query_master("-SHD"))

    def find_files_without_copy(self, paths: Collection[Path]) -> list[Path]:
        """Returns the files with a chunk that no connected chunkserver holds. Omits a file whose query fails."""

        def check_files(batch: Sequence[Path]) -> list[str]:
            command = self._wrap_command(["mfscheckfile", *map(str, batch)])
            output = subprocess.run(command, env=_build_environment(), capture_output=True, text=True).stdout
            return re.findall(r"^(.+):\n chunks with 0 copies:", output, re.MULTILINE)

        batches = [list(paths)[start : start + 200] for start in range(0, len(paths), 200)]
        with ThreadPoolExecutor(16) as pool:
            return [Path(name) for names in pool.map(check_files, batches) for name in names]

    def read_operation_counts(self) -> dict[str, int]:
        """Returns the master's counts over all mounts. They cover the current and the previous clock hour."""
        counts: Counter[str] = Counter()
        for row in self._query_master("-SMO", "-m", "2"):
            counts.update(dict(zip(OPERATION_NAMES, map(int, row[-len(OPERATION_NAMES) :]), strict=True)))
        return dict(counts)

    def read_changes(self) -> list[tuple[int, str]]:
        """Returns the Unix time and the operation of each line in the change logs of this host's master."""
        text = "".join(path.read_text("latin-1") for path in self.state_directory.glob("master/changelog.*.mfs"))
        return [(int(at), operation) for at, operation in re.findall(r"^\d+: (\d+)\|(\w+)", text, re.MULTILINE)]

    def read_byte_counts(self) -> dict[str, int]:
        """Returns the chunkservers' disk traffic over the last day, including replicas.

        replicated_bytes is the part of both other counts that rebalancing and repair caused.
        Chunkservers publish these counters once a minute, so this call waits for the next minute to start.
        """
        time.sleep(62 - time.time() % 60)
        counts = {"read_bytes": 0, "written_bytes": 0, "replicated_bytes": 0}
        for _, host, port, *_ in self._query_master("-SCS"):
            columns = ",".join(f"{host}:{port}:+{chart}" for chart in ("databytesr", "databytesw", "csrepin"))
            for _, _, *values in self._query_master("-SCC", "-c", "1440", "-d", columns):
                for name, value in zip(counts, map(int, values), strict=True):
                    counts[name] += 0 if value == MISSING_CHART_VALUE else value
        return counts

    def run_tool(self, *command: str) -> str:
        """Runs a MooseFS client tool such as mfssetgoal or mfssetquota, and returns its output."""
        return subprocess.check_output(self._wrap_command(command), env=_build_environment(), text=True)

    def build_client_command(self, command: Sequence[str]) -> list[str]:
        """Returns a command that can use MooseFS's client tools, as on a real client, and keeps its process id."""
        return self._wrap_command(["env", f"PATH={_build_environment()['PATH']}", *command])

    def enter_namespace(self) -> None:
        """Moves the calling thread, and so the threads and processes that it starts, into the network namespace."""
        with self._namespace_path.open() as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) != 0:
                raise OSError(ctypes.get_errno(), f"cannot enter {self._namespace_path}")

    @property
    def _namespace(self) -> str:
        return "moosefs-" + hashlib.sha256(bytes(self.state_directory.resolve())).hexdigest()[:12]

    @property
    def _namespace_path(self) -> Path:
        return Path("/run/netns", self._namespace)

    def _create_namespace(self) -> None:
        subprocess.run(["ip", "netns", "add", self._namespace], check=True)
        commands = _DELAYED_NETWORK_COMMANDS if self.round_trip_ms else _LOOPBACK_NETWORK_COMMANDS
        subprocess.run(["ip", "-n", self._namespace, "-batch", "-"], input=commands, text=True, check=True)
        if self.round_trip_ms:
            relay_path = Path(__file__).with_name("packet_delay.py")
            self._start_process("delay", [sys.executable, str(relay_path), "delay", str(self.round_trip_ms)])

    def _wrap_command(self, command: Sequence[str]) -> list[str]:
        # nsenter, unlike `ip netns exec`, leaves mounts visible to other processes.
        prefix = ["nsenter", f"--net={self._namespace_path}"] if self.master_host == NAMESPACE_ADDRESS else []
        return [*prefix, *command]

    def _query_master(self, *arguments: str) -> list[list[str]]:
        program = str(INSTALL_DIRECTORY / "usr/bin/mfscli")
        command = self._wrap_command([sys.executable, program, "-H", self.master_host, "-n", "-p", "-s", "|"])
        output = subprocess.run([*command, *arguments], capture_output=True, text=True).stdout
        return [line.split("|") for line in output.splitlines() if "|" in line]

    def _create_directory(self, name: str) -> Path:
        directory = self.state_directory.resolve() / name
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def _start_server(self, name: str, command: list[str], settings: dict[str, object]) -> None:
        directory = self._create_directory(name)
        self._stop_process(name)
        with (directory / f".{command[0]}.lock").open("a") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)  # A killed server holds it until its last thread has exited.
        user = getpass.getuser()
        settings = {
            "WORKING_USER": user,
            "WORKING_GROUP": user,
            "NICE_LEVEL": 0,
            "DISABLE_OOM_KILLER": 0,
            "DATA_PATH": directory,
            **settings,
        }
        (directory / "config").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        if self.is_durable:
            os.sync()
        self._start_process(name, [*command, "-f", "-c", str(directory / "config")])

    def _start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        directory = self._create_directory(name)
        with (directory / "log").open("ab") as log_file:
            process = subprocess.Popen(
                self._wrap_command(command),
                env=_build_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        (directory / "pid").write_text(str(process.pid))
        return process

    def _find_process(self, name: str) -> psutil.Process | None:
        """Identifies the process by its log file too, because its id may have been reused."""
        directory = self.state_directory.resolve() / name
        try:
            process_id = int((directory / "pid").read_text())
            if os.readlink(f"/proc/{process_id}/fd/2") == str(directory / "log"):
                return psutil.Process(process_id)
        except (FileNotFoundError, ValueError, psutil.NoSuchProcess):
            pass
        return None

    def _stop_process(self, name: str) -> None:
        if process := self._find_process(name):
            process.send_signal(signal.SIGKILL)
            wait_until(lambda: self._find_process(name) is None, f"{name} to exit")
        mount_record = self.state_directory / name / "mount_point"
        if mount_record.exists() and (mount_point := mount_record.read_text()) in list_mount_points():
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point], check=True)


@contextmanager
def run_local_moosefs(
    state_directory: Path, mount_count: int = 1, timeout_seconds: int = 30, has_client_caches: bool = False
) -> Iterator[tuple[MooseFs, list[Path]]]:
    """Yields a running instance with three chunkservers, and its mount points."""
    service = MooseFs(state_directory, has_client_caches=has_client_caches)
    try:
        yield service, service.start_local(mount_count=mount_count, timeout_seconds=timeout_seconds)
    finally:
        service.stop()


def build_mount_command(mount_point: Path, shared_path: Path, command: Sequence[str]) -> list[str]:
    """Returns a command that runs with mount_point in place of shared_path, and keeps its process id.

    Plans hold absolute paths, so processes on one machine need this to use separate mounts under one path.
    """
    script = 'mount --no-mtab --bind "$1" "$2" && shift 2 && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh", str(mount_point), str(shared_path), *command]


def _build_environment() -> dict[str, str]:
    program_directories = [str(INSTALL_DIRECTORY / name) for name in ("usr/sbin", "usr/bin", "bin")]
    library_directories = [str(path.parent) for path in INSTALL_DIRECTORY.rglob("libfuse3.so.3")]
    return {
        **os.environ,
        "PATH": os.pathsep.join([*program_directories, os.environ["PATH"]]),
        "LD_LIBRARY_PATH": os.pathsep.join(library_directories),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["install", "start", "stop", "master", "chunkserver", "mount", "counters"])
    parser.add_argument("state_directory", type=Path, nargs="?")
    parser.add_argument("--master", default=NAMESPACE_ADDRESS, metavar="HOST", help="the master's host")
    parser.add_argument("--master-port", type=int, default=MASTER_PORT, help="mount: the port of the master or a relay")
    parser.add_argument("--durable", action="store_true", help="survive power loss; pass to every server and mount")
    parser.add_argument("--chunkservers", type=int, default=3, help="start: number of chunkservers")
    parser.add_argument("--mounts", type=int, default=1, help="start: number of mounts")
    parser.add_argument("--disk", type=Path, help="chunkserver: data directory")
    parser.add_argument("--mount-point", type=Path, help="mount: directory to mount on")
    parser.add_argument("--client-caches", action="store_true", help="start, mount: keep the default client caches")
    parser.add_argument("--timeout", type=int, default=30, help="seconds until a call fails without a server")
    parser.add_argument("--bytes", action="store_true", help="counters: add byte counts (waits up to a minute)")
    args = parser.parse_args()
    install_packages()
    if args.action == "install":
        return
    if args.state_directory is None:
        parser.error(f"{args.action} needs state_directory")
    if args.action in ("chunkserver", "mount") and args.master == NAMESPACE_ADDRESS:
        parser.error(f"{args.action} needs --master")
    master_host = "localhost" if args.action == "master" else args.master
    service = MooseFs(
        args.state_directory,
        master_host,
        args.durable,
        has_client_caches=args.client_caches,
        master_port=args.master_port,
    )
    match args.action:
        case "start":
            print(*service.start_local(args.chunkservers, args.mounts, args.timeout), sep="\n")
        case "stop":
            service.stop()
        case "master":
            service.start_master()
        case "chunkserver":
            service.start_chunkserver(disk_directory=args.disk)
        case "mount":
            print(service.start_mount(mount_point=args.mount_point, timeout_seconds=args.timeout))
        case "counters":
            print(json.dumps(service.read_operation_counts() | (service.read_byte_counts() if args.bytes else {})))


if __name__ == "__main__":
    main()
