"""AWS_* variables and bucket policies as users and other programs leave them."""

import http.server
import ssl
import subprocess
import threading

import pytest

from partita.files.s3 import revocable_requests
from partita.model.object_version import ObjectVersion
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.object_store import ACCESS_KEY, CLIENT_ENVIRONMENT, put_object

ENDPOINT = CLIENT_ENVIRONMENT["AWS_ENDPOINT_URL"]
CLOSED_ENDPOINT = "http://127.0.0.1:24001"


@pytest.fixture
def run_job(tmp_path, url):
    write_pages(path := tmp_path / "pages.parquet", 0)
    put_object(f"{url}/pages.parquet", path.read_bytes())

    def run_job(environment, exit_code=0, query=f"FROM '{url}/pages.parquet'"):
        (script := tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{url}/table' (FORMAT parquet)")
        arguments = ("run", script, "--slots=1", "--output-format=delta")
        return run_command(*arguments, environment=environment, cwd=tmp_path, exit_code=exit_code)

    return run_job


@pytest.mark.parametrize(
    "environment",
    [
        {"AWS_ENDPOINT": CLOSED_ENDPOINT},
        {"AWS_ENDPOINT_URL_S3": ""},
        {"AWS_CONDITIONAL_PUT": "disabled"},
        {"AWS_PROFILE": "absent"},
        {"AWS_CA_BUNDLE": "", "SSL_CERT_FILE": "/absent"},
    ],
    ids=lambda environment: next(iter(environment)),
)
def test_table_is_committed_conditionally_to_the_checked_server(run_job, tmp_path, url, proxy, environment):
    run_job(environment)
    (completion,) = (item for item in proxy.requests if item.method == "POST" and "0000.json?uploadId" in item.path)
    assert completion.headers["if-none-match"] == "*"
    assert not [item for item in proxy.requests if item.method == "PUT" and item.path.endswith("0000.json")]
    assert assert_table_equals(f"{url}/table", f"FROM '{tmp_path}/pages.parquet'")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("AWS_ACCESS_KEY_ID", f"{ACCESS_KEY}\r"),
        ("AWS_SESSION_TOKEN", "dummy-token\n"),
        ("AWS_REGION", "us-east-1\r"),
        ("AWS_ENDPOINT_URL", f"{ENDPOINT}0"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:port"),
    ],
)
def test_invalid_variable_is_named_without_its_value(run_job, name, value):
    message = run_job({name: value}, exit_code=3).stderr
    assert name in message and "dummy" not in message


def test_requests_are_signed_for_a_region_that_is_no_host_name(run_job, url, proxy):
    proxy.reset()
    run_job({"AWS_REGION": "my_region"})
    uploads = [item for item in proxy.requests if "uploadId" in item.path]
    assert {item.headers["authorization"].split("/")[2] for item in uploads} == {"my_region"}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_REGION", "my_region")
        patch.setattr(revocable_requests, "_create_client", revocable_requests._create_client.__wrapped__)
        assert "%2Fmy_region%2F" in revocable_requests.sign_deletion(f"{url}/key", 1).signed_url


def test_listing_function_in_the_query_is_refused_as_for_a_local_path(run_job, url):
    assert "outside SET VARIABLE" in run_job({}, exit_code=3, query=f"FROM glob('{url}/*')").stderr


def test_denied_deletion_is_no_outage(url, proxy, tmp_path):
    write_pages(path := tmp_path / "pages.parquet", 0)
    (script := tmp_path / "job.sql").write_text(f"COPY (FROM '{path}') TO '{url}' (FORMAT parquet)")
    proxy.add_fault(r"POST .*\?delete", "deny_deletion", float("inf"))
    arguments = ("run", script, "--output-format=delta", "--overwrite", "--full-refresh")
    run_command(*arguments, "--slots=1", cwd=tmp_path)
    with Cluster(tmp_path) as cluster:  # The job cannot remove its ticket.
        cluster.start_driver()
        cluster.start_worker()
        wait_until(cluster.get_status, "the driver is ready")
        run_command(*arguments, "--storage", cluster.storage.directory)
    assert "access is denied" in run_command("vacuum", url, "--retention=0", exit_code=2).stderr
    assert assert_table_equals(url, f"FROM '{path}'")


def test_commit_requests_trust_the_certificates_of_ssl_cert_file(tmp_path, monkeypatch):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_DELETE(self):
            methods.append(self.command)
            self.send_error(404)

        do_HEAD = do_DELETE

    methods, certificate_path, key_path = [], tmp_path / "certificate.pem", tmp_path / "key.pem"
    options = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(["openssl", "req", *options, "-out", certificate_path, "-keyout", key_path], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
        monkeypatch.setattr(revocable_requests, "_create_client", revocable_requests._create_client.__wrapped__)
        deletion = revocable_requests.sign_deletion("s3://bucket/key", 60)
        revocable_requests.send_deletion(deletion, ObjectVersion(0, "tag"))
        server.shutdown()
    assert methods == ["HEAD", "DELETE"]
