"""The pages in headless Chromium. Each test leaves a screenshot in its temporary directory."""

import getpass
import json
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from partita.model.job import Cancellation, Failure, Resumption
from partita.model.status import AttemptStatus, BucketSummary, JobStatus, SkewAction
from partita.storage.reports import write_status
from tests.support.cluster import Cluster
from tests.support.command import Workspace, run_command
from tests.support.jobs import create_job

CHROMIUM_PATH = shutil.which("chromium")
pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not installed (apt-get install chromium)")
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH)


@pytest.fixture
def page(browser: Browser, web_cluster: Any, tmp_path: Path) -> Iterator[Page]:
    """Fails the test on a script error, a blocked resource or a request to another origin."""
    page = browser.new_page(viewport={"width": 1360, "height": 800})
    problems: list[object] = []
    page.on("pageerror", lambda error: problems.append(error))
    page.on("console", lambda message: "Content Security Policy" in message.text and problems.append(message))
    page.on(
        "request",
        lambda request: (
            request.is_navigation_request()
            or request.url.startswith(page.url.partition("?")[0])
            or problems.append(request)
        ),
    )
    yield page
    page.screenshot(path=tmp_path / "page.png", full_page=True)
    page.close()
    assert not problems


def test_job_page_shows_stages_retries_buckets_and_the_ledger(page: Page, web_cluster: Any) -> None:
    page.goto(web_cluster.url)
    page.get_by_role("link", name=web_cluster.committed_job_id).click()
    expect(page.locator("h1 .badge")).to_have_text("committed")
    assert page.locator("#stage-graph .stage.complete").count() >= 3
    assert page.locator("#timeline .failed").count() == page.locator("#timeline .retry").count() == 1
    assert page.locator("svg.buckets rect").count() == 7
    expect(page.locator("section", has_text="Row ledger")).to_contain_text("3,000")
    expect(page.locator("#script")).to_contain_text("QUALIFY row_number()")


def test_users_text_stays_text(page: Page, web_cluster: Any) -> None:
    page.goto(web_cluster.url)
    expect(page.locator("table")).to_contain_text(web_cluster.markup)
    assert page.locator("img").count() == 0
    page.get_by_role("link", name=web_cluster.failed_job_id).click()
    expect(page.locator("section.notice pre").first).to_contain_text(f"{web_cluster.markup}site0")
    expect(page.locator("section.notice h3")).to_contain_text("Log of task")
    expect(page.locator("#script")).to_contain_text(web_cluster.markup)
    assert page.locator("img").count() == 0 and page.title().startswith(f"{web_cluster.failed_job_id} (failed)")


def test_workers_page_and_unknown_job(page: Page, web_cluster: Any) -> None:
    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    expect(page.locator("h1 .badge")).to_have_text("committed")
    page.goto(f"{web_cluster.url}#job/missing")
    expect(page.get_by_role("alert")).to_contain_text("no job has the id 'missing'")
    expect(page.locator("main")).to_be_empty()
    page.get_by_role("link", name="Workers").click()
    expect(page.locator("tbody .badge")).to_have_text("active")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_unanswered_request_is_reported_and_repeated(page: Page, web_cluster: Any) -> None:
    page.clock.install()
    page.route("**/api/cluster?*", lambda route: None, times=1)
    with page.expect_request("**/api/cluster?*"):
        page.goto(web_cluster.url)
    page.clock.pause_at(time.time() + 3600)
    expect(page.get_by_role("alert")).to_contain_text("timed out")
    page.clock.resume()
    expect(page.locator("h1")).to_have_text("Jobs")


def test_job_of_an_earlier_driver_is_read_from_storage(page: Page, web_cluster: Any) -> None:
    job_id = web_cluster.committed_job_id
    page.route(f"**/api/jobs/{job_id}?*", lambda route: route.fulfill(json={"now": 0, "status": None, "timeline": []}))
    page.goto(f"{web_cluster.url}#job/{job_id}")
    expect(page.locator("section", has_text="Row ledger")).to_contain_text("3,000")


def test_largest_response_is_drawn_and_updated(page: Page, web_cluster: Any) -> None:
    """The scheduler bounds a timeline at 3,000 attempts and a histogram at 256 values, whatever the job's size."""
    path = f"api/jobs/{web_cluster.committed_job_id}"
    job = page.request.get(web_cluster.url.replace("?", f"{path}?")).json()
    kinds = {0: ("speculative", "committed"), 1: ("first", "failed"), 2: ("retry", "committed")}
    attempts = [
        AttemptStatus("stage1", f"t{i}", f"a{i}", "w", *kinds.get(i % 97, ("first", "committed")), i, i + 60 + i % 45)
        for i in range(3000)
    ]
    sizes = tuple(40_000 if index == 99 else 900 + index * 37 % 200 for index in range(256))
    buckets = BucketSummary(8000, 1000, 40_000, sizes, (SkewAction("hot_key", 0xABC, 39_000, "divided", 12),))
    job["status"]["stages"][-1] |= {"state": "running", "progress": 0.4, "remaining_seconds": 4000}
    job["status"]["stages"][-1]["buckets"] = json.loads(msgspec.json.encode(buckets))
    job["status"] |= {"state": "running", "started_at": 0, "task_count": 100_000, "attempt_count": 100_000}
    job |= {"now": 3200, "timeline": [msgspec.structs.asdict(attempt) for attempt in attempts]}
    page.route(f"**/{path}?*", lambda route: route.fulfill(json=job))

    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    expect(page.locator("#timeline rect")).to_have_count(3000)
    for text in ("3,000 of 100,000 attempts", "hot key with hash 00000abc", "rows divided", "1h06m left"):
        expect(page.locator("main")).to_contain_text(text)
    job["status"] |= {"state": "stalled", "stall_reason": "storage is unreachable"}
    expect(page.locator("section.notice")).to_contain_text("storage is unreachable")


def test_all_jobs_are_searchable_at_the_same_address_after_a_restart(page: Page, tmp_path: Path) -> None:
    workspace, environment = Workspace(tmp_path), {"PARTITA_STORAGE": str(tmp_path / "storage")}
    start_arguments = ("cluster", "start", "--slots", 1, "--json")
    long_job_id = "x" * 128
    try:
        url = json.loads(run_command(*start_arguments, environment=environment).stdout)["web_url"]
        for job_id in ("nightly", long_job_id):
            run_command(*workspace.get_arguments("--job-id", job_id, "--overwrite"), environment=environment)
        run_command("cluster", "stop", environment=environment)
        assert json.loads(run_command(*start_arguments, environment=environment).stdout)["web_url"] == url
        page.goto(url)
        expect(page.locator("tbody a")).to_have_text([long_job_id, "nightly"])
        expect(page.locator("tbody td:nth-child(2)")).to_have_text([getpass.getuser()] * 2)
        expect(page.locator("th").last).to_be_in_viewport(ratio=1)
        page.screenshot(path=tmp_path / "jobs.png")
        page.get_by_role("searchbox").fill("NIGHTLY committed")
        expect(page.locator("tbody a")).to_have_text(["nightly"])
        expect(page.get_by_role("searchbox")).to_be_focused()
    finally:
        run_command("cluster", "stop", environment=environment)


def test_lost_worker_is_listed_and_counted_but_a_drained_one_is_not(page: Page, tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        killed_worker, drained_worker = cluster.start_worker(), cluster.start_worker()
        cluster.wait_for_workers(2)
        page.goto(cluster.get_status().driver.web_url)
        page.locator("h1").select_text()
        killed_worker.kill()
        drained_worker.process.terminate()
        cluster.wait_for_workers(0)
        expect(page.locator("dl")).to_contain_text("0 1 lost")
        assert page.evaluate("getSelection().toString()") == "Jobs"
        page.get_by_role("link", name="1 lost").click()
        row_pattern = rf"-{killed_worker.process.pid}-.*lost.*\d\d:\d\d:\d\d [A-Z]+.*connection closed"
        expect(page.locator("tbody tr")).to_have_text(re.compile(row_pattern))
        page.get_by_role("link", name="Metrics").click()
        for sample in ('partita_workers{state="lost"} 1.0', "partita_slots 0.0"):
            expect(page.locator("body")).to_contain_text(sample)
        assert run_command("status", "--storage", cluster.storage.directory).stdout.count("was lost at") == 1


def test_resumed_job_of_an_earlier_driver_stays_current(page: Page, tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        store = create_job(cluster.storage, "old", tmp_path / "output")
        for decision in (Failure("first"), Resumption(), Failure("second", store.read_spec().submitted_at + 7230)):
            store.commit_latest_decision(decision)
        write_status(store, store.read_history(), JobStatus("old", "failed", output_row_count=55, wall_seconds=3))
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        page.goto(f"{cluster.get_status().driver.web_url}#job/old")
        for text in ("Total time2h00m", "Runs2", "Latest run3.0s", "Output rows\N{EN DASH}"):
            expect(page.locator("dl")).to_contain_text(text)
        store.commit_latest_decision(Cancellation())
        expect(page.locator("h1 .badge")).to_have_text("cancelled")


def test_stage_table_shows_the_wait_for_a_slot(page: Page, tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        job = cluster.submit_script(f"COPY (SELECT 1 AS id) TO '{tmp_path}/output' (FORMAT parquet)")
        page.goto(f"{cluster.get_status().driver.web_url}#job/{job.job_id}")
        expect(page.locator("h1 .badge")).to_have_text("stalled")
        waited_seconds = cluster.get_job_status(job).wall_seconds
        cluster.start_worker()
        stage = cluster.wait_for_report(job).stages[0]
        assert stage.slot_wait_seconds >= waited_seconds > 0 and 0 <= stage.off_cpu_seconds <= stage.wall_seconds
        cell = page.locator("table", has_text="Slot wait").locator("td").last
        expect(cell).to_have_text(re.compile(r"^[1-9].*s$"))
