"""MinIO and a fault-injecting proxy. They and all their clients run in a network namespace with only loopback."""

import http.client
import http.server
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import psutil

from tests.support.cluster import TIMEOUT_SECONDS, wait_until

BUCKET = "bucket"
ACCESS_KEY = "dummy-access-key"
SECRET_KEY = "dummy-secret-key"
SERVER_PORT = 22000
PROXY_PORT = 22001
NAMESPACE_VARIABLE = "PARTITA_TEST_NAMESPACE"
CLIENT_ENVIRONMENT = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{PROXY_PORT}",
    "AWS_ACCESS_KEY_ID": ACCESS_KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
STORAGE_OPTIONS = {name: value for name, value in CLIENT_ENVIRONMENT.items() if "EC2" not in name}
STORAGE_OPTIONS |= {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{SERVER_PORT}", "AWS_ALLOW_HTTP": "true"}
"""For deltalake and Polars. They bypass the proxy, which needs the GIL that deltalake holds during a request."""
CLEAN_SCRIPT_PATH = Path(__file__).parents[2] / "examples/clean.sql"
_ERROR_CODES = {
    400: "InvalidRequest",
    403: "AccessDenied",
    409: "ConditionalRequestConflict",
    500: "InternalError",
    503: "SlowDown",
}


def find_minio() -> str | None:
    return shutil.which("minio", path=Path(__file__).parents[2] / "build/minio/bin") or shutil.which("minio")


def get_skip_reason() -> str | None:
    if find_minio() is None:
        return "MinIO is missing: run `micromamba create --prefix build/minio --channel conda-forge minio-server`"
    if not (shutil.which("unshare") and shutil.which("ip")):
        return "a loopback-only network namespace needs the programs unshare and ip"
    if run_in_namespace(["true"]).returncode:
        return "this user may not create a network namespace"
    return None


def run_in_namespace(command: Sequence[str], **options) -> subprocess.CompletedProcess[str]:
    """The command inherits no AWS or proxy setting."""
    environment = {name: value for name, value in os.environ.items() if not re.search(r"(?i)^aws_|_proxy$", name)}
    user_options = ["--map-root-user"] if os.geteuid() else []
    prefix = ["unshare", "--net", *user_options, "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    environment |= CLIENT_ENVIRONMENT | {NAMESPACE_VARIABLE: "1"}
    return subprocess.run([*prefix, *command], env=environment, text=True, **{"capture_output": True, **options})


def is_in_namespace() -> bool:
    active_names = [name for name, status in psutil.net_if_stats().items() if status.isup]
    return NAMESPACE_VARIABLE in os.environ and active_names == ["lo"]


@contextmanager
def start_minio(directory: Path, launcher: Sequence[str] = ()) -> Iterator[subprocess.Popen]:
    def is_ready() -> bool:
        assert process.poll() is None, (directory / "log").read_text()
        with suppress(OSError):
            connection = http.client.HTTPConnection("127.0.0.1", SERVER_PORT)
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    assert is_in_namespace()
    (directory / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
    environment = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(directory)}
    environment |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    command = ["setpriv", "--pdeathsig=KILL", *launcher, find_minio(), "server", f"--address=127.0.0.1:{SERVER_PORT}"]
    with (directory / "log").open("w") as log:
        process = subprocess.Popen(
            [*command, directory / "data"], env=environment | {"PATH": os.defpath}, stdout=log, stderr=log
        )
    try:
        wait_until(is_ready, "MinIO is ready")
        yield process
    finally:
        process.kill()
        process.wait()


class Request(NamedTuple):
    method: str
    path: str
    headers: dict[str, str]
    response_bytes: int


@dataclass
class Fault:
    pattern: str
    """Searched in "METHOD PATH RANGE"."""
    action: int | str
    """An HTTP status that replaces the request, or lose_reply, truncate, pause, ignore_condition or deny_deletion."""
    count: float = 1
    period: int = 1
    """Every period-th matching request has the fault."""
    match_count: int = 0
    reached: threading.Event = field(default_factory=threading.Event)
    released: threading.Event = field(default_factory=threading.Event)
    """A paused request waits for it, and is then forwarded even if its client has gone."""
    finished: threading.Event = field(default_factory=threading.Event)


class FaultProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self) -> None:
        assert is_in_namespace()
        super().__init__(("127.0.0.1", PROXY_PORT), _Handler)
        self._lock = threading.Lock()
        self.faults: list[Fault] = []
        self.reset()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def reset(self) -> None:
        for fault in self.faults:
            fault.released.set()
        self.faults = []
        self.requests: list[Request] = []
        self.delay_seconds = 0.0
        self.server_header: str | None = None

    def add_fault(self, pattern: str, action: int | str, count: float = 1, period: int = 1) -> Fault:
        self.faults.append(fault := Fault(pattern, action, count, period))
        return fault

    def take_fault(self, request_line: str) -> Fault | None:
        with self._lock:
            for fault in (item for item in self.faults if item.count and re.search(item.pattern, request_line)):
                fault.match_count += 1
                if fault.match_count % fault.period == 0:
                    fault.count -= 1
                    return fault
        return None

    def handle_error(self, request, client_address) -> None:
        """Tests kill clients."""


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FaultProxy

    def setup(self) -> None:
        super().setup()
        self._upstream = http.client.HTTPConnection("127.0.0.1", SERVER_PORT, timeout=TIMEOUT_SECONDS)

    def log_message(self, *_) -> None:
        pass

    def handle_request(self) -> None:
        body = self.rfile.read(byte_count := int(self.headers.get("Content-Length", 0)))
        if len(body) < byte_count:
            raise ConnectionAbortedError
        fault = self.server.take_fault(f"{self.command} {self.path} {self.headers.get('Range', '')}") or Fault("", "")
        fault.reached.set()
        if fault.action == "pause":
            fault.released.wait()
        time.sleep(self.server.delay_seconds)
        status, headers, content = self._get_response(fault.action, body)
        request_headers = {name.lower(): value for name, value in self.headers.items()}
        self.server.requests.append(Request(self.command, self.path, request_headers, len(content)))
        fault.finished.set()
        self.close_connection |= fault.action in ("lose_reply", "truncate")
        if fault.action == "lose_reply":
            return
        if self.command != "HEAD":
            headers["content-length"] = str(len(content))
        headers["server"] = self.server.server_header or headers.get("server", "MinIO")
        self.send_response_only(status)
        for name in headers.keys() - {"transfer-encoding"}:
            self.send_header(name, headers[name])
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if fault.action == "truncate" else content)

    def _get_response(self, action: int | str, body: bytes) -> tuple[int, dict[str, str], bytes]:
        if isinstance(action, int):  # S3 also quotes the access key in some errors.
            content = f"<Error><Code>{_ERROR_CODES[action]}</Code><AWSAccessKeyId>{ACCESS_KEY}</AWSAccessKeyId></Error>"
            return action, {"content-length": "0"}, b"" if self.command == "HEAD" else content.encode()
        if action == "deny_deletion":  # DeleteObjects reports the error of each key with status 200.
            error = re.findall(rb"<Key>.*?</Key>", body)[0] + b"<Code>AccessDenied</Code><Message>Denied</Message>"
            return 200, {}, b"<DeleteResult><Error>%b</Error></DeleteResult>" % error
        if action == "ignore_condition":  # For the completion of an upload.
            return 200, {}, b"<CompleteMultipartUploadResult><ETag>0</ETag></CompleteMultipartUploadResult>"
        self._upstream.request(self.command, self.path, body or None, dict(self.headers))
        response = self._upstream.getresponse()
        return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request


def connect_to_server():
    """Returns an obstore client that bypasses the proxy."""
    from obstore.store import S3Store

    assert is_in_namespace()
    return S3Store(BUCKET, endpoint=f"http://127.0.0.1:{SERVER_PORT}", client_options={"allow_http": True})


def get_key(url: str) -> str:
    return url.removeprefix(f"s3://{BUCKET}/")


def put_object(url: str, content: bytes) -> None:
    connect_to_server().put(get_key(url), content)


def list_objects(url: str) -> list[str]:
    """Returns the keys below url, relative to it."""
    return [item["path"][len(get_key(url)) + 1 :] for item in connect_to_server().list(get_key(url)).collect()]


def read_object(url: str) -> bytes:
    return bytes(connect_to_server().get(get_key(url)).bytes())


def delete_object(url: str) -> None:
    connect_to_server().delete(get_key(url))


def assert_no_credentials(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        assert not any(key.encode() in path.read_bytes() for key in (ACCESS_KEY, SECRET_KEY)), path


def generate_crawl(directory: Path, file_count: int = 3) -> None:
    options = [f"--files={file_count}", "--rows-per-file=3000", "--processes=1"]
    subprocess.run([sys.executable, CLEAN_SCRIPT_PATH.with_name("generate_crawl.py"), directory, *options], check=True)


def upload_directory(directory: Path, url: str) -> None:
    client = connect_to_server()
    for path in filter(Path.is_file, directory.rglob("*")):
        client.put(f"{get_key(url)}/{path.relative_to(directory)}", path)
