"""A refusal of S3 ends a job with its cause, an outage stalls it, and unusual keys do neither."""

import json
import os

import botocore.session
import pytest

from partita.files.s3 import client, revocable_requests
from partita.storage.delta.request_log import RequestLog
from partita.storage.posix import PosixStorage
from tests.object_store.cases.test_commit import ENTRY_WRITE, assert_committed_once, submit_append
from tests.support import object_store
from tests.support.cluster import Cluster, wait_until
from tests.support.command import finish_command, run_command, start_command, write_pages
from tests.support.delta import assert_table_equals
from tests.support.object_store import BUCKET, get_key, put_object, read_object


def count_rows(source, directory, exit_code=0):
    return run_command("sql", f"SELECT count(*) AS n FROM {source}", "--slots=1", cwd=directory, exit_code=exit_code)


@pytest.fixture
def query(tmp_path):
    write_pages(tmp_path / "pages.parquet", 0)
    return f"FROM '{tmp_path}/pages.parquet'"


def test_refused_head_request_gets_its_cause_from_a_read(url, proxy):
    proxy.add_fault("HEAD|GET", 400, float("inf"))
    with pytest.raises(PermissionError, match="400, InvalidRequest"):
        client.read_info(f"{url}/pages.parquet")


def test_head_request_with_status_400_is_an_outage_if_a_read_succeeds(url, proxy):
    put_object(f"{url}/pages.parquet", b"content")
    proxy.add_fault("HEAD", 400)
    with pytest.raises(OSError, match=r"the object store is unavailable \(400\)"):
        client.read_info(f"{url}/pages.parquet")


@pytest.mark.parametrize("code", ["ThrottlingException", "KMS.ThrottlingException", "RequestTimeoutException"])
def test_transient_code_with_status_400_is_an_outage(url, proxy, monkeypatch, code):
    monkeypatch.setitem(object_store._ERROR_CODES, 400, code)
    proxy.add_fault("", 400, float("inf"))
    with pytest.raises(OSError, match=rf"the object store is unavailable \(400, {code}\)"):
        client.read_info(f"{url}/pages.parquet")


def test_job_commits_after_throttling_with_status_400(query, url, proxy, tmp_path, monkeypatch):
    monkeypatch.setitem(object_store._ERROR_CODES, 400, "ThrottlingException")
    put_object(f"{url}/pages.parquet", (tmp_path / "pages.parquet").read_bytes())
    (tmp_path / "job.sql").write_text(f"COPY (FROM '{url}/pages.parquet') TO '{url}/table' (FORMAT parquet)")
    faults = [proxy.add_fault(item, 400) for item in ("GET .*/pages.parquet", "PUT .*/part-", r"POST .*/0+\.json")]
    run_command("run", "job.sql", "--slots=1", "--output-format=delta", cwd=tmp_path)
    assert not any(fault.count for fault in faults)
    assert_table_equals(f"{url}/table", query)


@pytest.mark.parametrize("pattern", ["HEAD", r"POST .*\?uploadId"])
def test_silent_server_fails_a_write_after_one_timeout(url, proxy, tmp_path, monkeypatch, pattern):
    for module, name in ((client, "_READ_TIMEOUT_SECONDS"), (revocable_requests, "_TIMEOUT_SECONDS")):
        monkeypatch.setattr(module, name, 1)
        monkeypatch.setattr(module, "_create_client", module._create_client.__wrapped__)
    monkeypatch.setattr(client, "_MAX_RETRY_SECONDS", 0.5)
    monkeypatch.setattr(client, "_CLEANUP_SECONDS", 60)
    monkeypatch.setattr(client, "_last_timeout", client._LastTimeout())
    monkeypatch.setattr(revocable_requests, "_MAX_ATTEMPT_COUNT", 1)
    write, abort = (proxy.add_fault(item, "pause", float("inf")) for item in (pattern, "DELETE"))
    with pytest.raises(OSError, match="the object store is unavailable"):
        RequestLog(PosixStorage(tmp_path), "request", "").write_object(f"{url}/entry", b"content", None)
    assert (write.match_count, abort.match_count) == (1, 0)


def test_planning_waits_for_an_outage(query, url, proxy, tmp_path):
    put_object(f"{url}/pages.parquet", (tmp_path / "pages.parquet").read_bytes())
    (tmp_path / "job.sql").write_text(f"COPY (FROM '{url}/*.parquet') TO 'output' (FORMAT parquet)")
    fault = proxy.add_fault("list-type", 503, 15)
    assert "planning is stalled" in run_command("run", "job.sql", "--slots=1", cwd=tmp_path).stderr
    assert fault.count == 0 and (tmp_path / "output/_manifest.json").exists()


def test_interrupt_ends_planning_that_waits_for_an_outage(query, url, proxy, tmp_path):
    put_object(f"{url}/pages.parquet", (tmp_path / "pages.parquet").read_bytes())
    (tmp_path / "job.sql").write_text(f"COPY (FROM '{url}/*.parquet') TO 'output' (FORMAT parquet)")
    fault = proxy.add_fault("GET .*/pages.parquet", 503, 30)
    process = start_command("run", "job.sql", "--slots=1", cwd=tmp_path)
    wait_until(lambda: fault.match_count >= 2, "the planner reads the input")
    process.terminate()
    assert finish_command(process).exit_code == 130
    assert not (tmp_path / "output").exists()


def test_key_with_a_control_character_affects_only_the_globs_that_match_it(query, url, tmp_path):
    content = (tmp_path / "pages.parquet").read_bytes()
    put_object(f"{url}/pages/0.parquet", content)
    expected = count_rows(f"'{url}/pages/*.parquet'", tmp_path).stdout
    server = botocore.session.Session().create_client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    server.put_object(Bucket=BUCKET, Key=f"{get_key(url)}/pages/Icon\r", Body=b"")
    for pattern in ("pages/*.parquet", "**/*.parquet", "pages/"):
        assert count_rows(f"read_parquet('{url}/{pattern}')", tmp_path).stdout == expected
    server.put_object(Bucket=BUCKET, Key=f"{get_key(url)}/pages/tab\t.parquet", Body=content)
    assert "tab\t.parquet is unreadable: its key" in count_rows(f"'{url}/pages/*.parquet'", tmp_path, 1).stderr


def test_log_may_name_its_files_with_the_scheme_of_hadoop(query, url, tmp_path):
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{url}/table' (FORMAT parquet)")
    run_command("run", "job.sql", "--slots=1", "--output-format=delta", cwd=tmp_path)
    entry_path = f"_delta_log/{0:020}.json"
    actions = [json.loads(line) for line in read_object(f"{url}/table/{entry_path}").splitlines()]
    for action in (action["add"] for action in actions if "add" in action):
        action["path"] = f"{url.replace('s3:', 's3a:')}/table/{action['path']}"
    put_object(f"{url}/clone/{entry_path}", "\n".join(map(json.dumps, actions[1:])).encode())
    assert count_rows(f"delta_scan('{url}/clone')", tmp_path).stdout == count_rows(f"({query})", tmp_path).stdout


def test_server_that_is_silent_from_the_entry_on_stalls_the_job(query, url, proxy, tmp_path):
    """With the default timeouts and retries. The first error arrives after about 66 s."""
    entry_write = proxy.add_fault(ENTRY_WRITE, "pause")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        job = submit_append(cluster, query, url)
        wait_until(entry_write.reached.is_set, "the driver sends the entry")
        outage = proxy.add_fault("", "pause", float("inf"))
        reason = wait_until(lambda: cluster.get_job_status(job).stall_reason, "the job stalls", timeout=100)
        assert "the object store is unavailable" in reason
        outage.released.set()
        entry_write.released.set()
        assert_committed_once(cluster, job, query, url)
