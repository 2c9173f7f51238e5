"""The pages in headless Chromium. Each test leaves a screenshot in its temporary directory."""

import getpass
import json
import os
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

import partita
from partita.model.job import Cancellation, Failure, Resumption
from partita.model.status import AttemptStatus, BucketSummary, JobStatus, SkewAction
from partita.storage.reports import write_status
from tests.support.cluster import Cluster, wait_until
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


def write_pages(directory, file_count=4):
    """30% of the rows have one URL, and the others are distinct. A tenth of the rows have status 404."""
    directory.mkdir(exist_ok=True)
    for index in range(file_count):
        if not (path := directory / f"{index}.parquet").exists():
            ids = range(index * 5000, (index + 1) * 5000)
            urls = ["<b>hot</b>" if page_id % 10 < 3 else f"site/{page_id}" for page_id in ids]
            statuses = [404 if page_id % 10 == 9 else 200 for page_id in ids]
            pq.write_table(pa.table({"page_id": ids, "url": urls, "status": statuses}), path)
    return f"'{directory}/*.parquet'"


def run_script(cluster, directory, script, *arguments):
    (directory / "job.sql").write_text(script)
    result = run_command("run", directory / "job.sql", "--storage", cluster.storage.directory, "--json", *arguments)
    return json.loads(result.stdout)["job_id"]


def format_deduplication(directory):
    newest = (
        f"FROM {write_pages(directory / 'pages')} QUALIFY row_number() OVER (PARTITION BY url ORDER BY page_id) = 1"
    )
    return f"COPY (FROM ({newest}) WHERE status = 200) TO '{directory}/output' (FORMAT parquet)"


def find_section(page, title):
    return page.locator("section", has=page.get_by_role("heading", name=title))


@pytest.fixture(scope="module")
def idle_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("idle")) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.start_worker()
        cluster.wait_for_workers(1)
        yield cluster


def open_job(page, cluster, job_id):
    page.goto(f"{cluster.get_status().driver.web_url}#job/{job_id}")


def test_job_page_shows_the_hot_key_and_the_rows_of_each_step(page, idle_cluster, tmp_path):
    open_job(page, idle_cluster, run_script(idle_cluster, tmp_path, format_deduplication(tmp_path)))
    handling = re.compile(r"reduced to \d before the exchange")
    expect(find_section(page, "Hot keys").locator("td")).to_have_text(
        ["stage0", "url", "'<b>hot</b>'", "6,000", handling]
    )
    for name, counts in {"top 1 per key: url": ["14,001"], "filter: ": ["14,001", "12,001", "2,000 (14.3%)"]}.items():
        expect(find_section(page, "Rows by step").locator("tr", has_text=name).locator("td")).to_contain_text(counts)


def test_job_page_says_that_hot_keys_omit_reused_files(page, web_cluster):
    def add_reused_files(route):
        content = route.fetch().json()
        content["status"]["reused_file_count"] = 7
        route.fulfill(json=content)

    page.route(f"**/api/jobs/{web_cluster.committed_job_id}?*", add_reused_files)
    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    expect(find_section(page, "Hot keys")).to_contain_text("do not count the keys of 7 files")


def test_on_a_shared_cluster_only_the_owner_can_read_a_hot_key_value(page, tmp_path):
    with Cluster(tmp_path) as cluster:
        storage = Path(cluster.storage.directory)
        storage.chmod(0o2770)
        cluster.start_driver("--web", "127.0.0.1:0", "--state-limit", "0")
        cluster.start_worker()
        cluster.wait_for_workers(1)
        job_id = run_script(cluster, tmp_path, format_deduplication(tmp_path))
        with page.expect_response("**/records?*") as response:
            open_job(page, cluster, job_id)
        expect(find_section(page, "Hot keys").locator("td")).to_contain_text(["url", "hash ", "6,000"])
        assert "<b>hot" not in response.value.text()
        assert "url = '<b>hot</b>'" in run_command("status", job_id, "--storage", storage).stdout
        paths = [path for path in (storage / "jobs" / job_id).iterdir() if b"<b>hot" in path.read_bytes()]
        assert [(path.name, path.stat().st_mode & 0o777) for path in paths] == [("hot-keys", 0o620)]


def test_job_page_shows_a_refresh_and_why_it_reused_nothing(page, idle_cluster, tmp_path):
    script = f"COPY (FROM {write_pages(tmp_path / 'pages')}) TO '{tmp_path}/table' (FORMAT parquet)"
    run_script(idle_cluster, tmp_path, script, "--output-format", "delta")
    write_pages(tmp_path / "pages", file_count=5)
    open_job(page, idle_cluster, run_script(idle_cluster, tmp_path, script, "--output-format", "delta", "--overwrite"))
    expect(find_section(page, "Delta table")).to_contain_text("Version1Rows25,000Reused20,000Added5,000Deleted0")
    job_id = run_script(idle_cluster, tmp_path, script, "--output-format", "delta", "--overwrite", "--full-refresh")
    open_job(page, idle_cluster, job_id)
    expect(find_section(page, "Delta table")).to_contain_text("No row was reused, because a full refresh was requested")


def test_job_page_warns_of_missing_rows_and_lists_each_output(page, idle_cluster, tmp_path):
    pages = write_pages(tmp_path / "pages")
    script = f"COPY (FROM {pages}) TO '{tmp_path}/sample' (FORMAT parquet)"
    open_job(page, idle_cluster, run_script(idle_cluster, tmp_path, script, "--sample-files", "50%"))
    expect(find_section(page, "The output is a sample")).to_contain_text(" of the 4 files")
    (tmp_path / "pages/3.parquet").write_text("truncated")
    script = ";".join(
        f"COPY (FROM {pages} WHERE status = {status}) TO '{tmp_path}/output/{name}' (FORMAT parquet)"
        for name, status in (("kept", 200), ("rejected", 404))
    )
    open_job(page, idle_cluster, run_script(idle_cluster, tmp_path, script, "--max-bad-files", 1))
    expect(find_section(page, "Bad input files skipped: 1")).to_contain_text("pages/3.parquet")
    expect(find_section(page, "Outputs").locator("td")).to_contain_text(["kept", "13,500", "rejected", "1,500"])


def test_job_behind_a_busy_slot_is_waiting_and_function_errors_are_shown(page, idle_cluster, tmp_path):
    def fail_when_released(value: int) -> int:
        (tmp_path / "started").touch()
        while not (tmp_path / "released").exists():
            time.sleep(0.02)
        raise ValueError(value)

    with partita.connect(idle_cluster.storage.directory) as session:
        session.create_function("fail_when_released", fail_when_released, on_error="null")
        rows = session.sql("SELECT fail_when_released(i) AS value FROM (VALUES (1), (2), (3)) t(i)")
        rows.write_parquet(tmp_path / "first", job_id="blocking", wait=False)
        try:
            wait_until((tmp_path / "started").exists, "the first job has the slot")
            job = idle_cluster.submit_script(
                f"COPY (SELECT 1 AS id) TO '{tmp_path}/second' (FORMAT parquet)", priority=-1
            )
            open_job(page, idle_cluster, job.job_id)
            expect(find_section(page, "Waiting for a slot")).to_be_visible()
            assert idle_cluster.get_job_status(job).stages[0].slot_wait_seconds > 0
        finally:
            (tmp_path / "released").touch()
    expect(find_section(page, "Waiting for a slot")).to_be_hidden()
    open_job(page, idle_cluster, "blocking")
    expect(find_section(page, "Function errors")).to_contain_text("3 function calls failed")


def test_focus_search_and_the_connection_notice_survive_changes(page, tmp_path):
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        job = cluster.submit_script(f"COPY (SELECT 1 AS id) TO '{tmp_path}/first' (FORMAT parquet)")
        page.goto(cluster.get_status().driver.web_url)
        page.get_by_role("searchbox").fill(getpass.getuser())
        link = page.get_by_role("link", name=job.job_id)
        link.focus()
        later_job = cluster.submit_script(f"COPY (SELECT 1 AS id) TO '{tmp_path}/second' (FORMAT parquet)")
        expect(page.locator("tbody a")).to_have_text([later_job.job_id, job.job_id])
        expect(link).to_be_focused()
        link.press("Enter")
        expect(page.locator("h1")).to_contain_text(job.job_id)
        page.go_back()
        expect(page.get_by_role("searchbox")).to_have_value(getpass.getuser())
        page.set_viewport_size({"width": 1360, "height": 300})
        link.click()
        page.locator("#script").scroll_into_view_if_needed()
        driver.kill()
        expect(page.get_by_role("alert")).to_be_in_viewport()
        expect(page.locator("header")).not_to_be_in_viewport()


def test_keyboard_reaches_each_attempt_and_panel(page, web_cluster):
    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    page.get_by_text("Attempts as a table").press("Enter")
    for _ in range(2):
        page.wait_for_event("requestfinished")
    expect(page.locator("details tr", has_text="retry")).to_be_visible()
    assert page.locator("section:has(table):not([tabindex]), pre:not([tabindex]), .graph:not([tabindex])").count() == 0


def read_seconds(locator):
    amounts = re.findall(r"([\d.]+)([hms])", locator.inner_text())
    return sum(float(amount) * {"h": 3600, "m": 60, "s": 1}[unit] for amount, unit in amounts)


def test_job_page_shows_the_remaining_time_and_where_time_goes_until_it_stalls(page, tmp_path):
    task_count, task_seconds = 500, 0.4

    def sleep_and_return(value: int) -> int:
        time.sleep(task_seconds)
        return value

    for index in range(task_count):
        pq.write_table(pa.table({"id": [index]}), tmp_path / f"{index}.parquet")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver("--web", "127.0.0.1:0")
        worker = cluster.start_worker()
        cluster.wait_for_workers(1)
        with partita.connect(cluster.storage.directory, task_size=1) as session:
            session.create_function("sleep_and_return", sleep_and_return)
            rows = session.read_parquet(tmp_path / "*.parquet").select("sleep_and_return(id) AS id")
            job = rows.write_parquet(tmp_path / "output", wait=False)
            wait_until(lambda: any(stage.output_row_count for stage in job.get_status().stages[1:]), "a task commits")
            open_job(page, cluster, job.job_id)
            remaining = page.locator("dl div", has_text="Remaining").locator("dd")
            remaining_seconds = wait_until(lambda: read_seconds(remaining), "the page shows an estimate")
            stage = job.get_status().stages[-1]
            min_seconds = (task_count - stage.committed_task_count) * task_seconds
            assert min_seconds / 2 <= remaining_seconds <= task_count * stage.wall_seconds
            worker.kill()
            expect(page.locator("h1 .badge")).to_have_text("stalled")
            expect(remaining).to_have_text("\N{EN DASH}")
            expect(page.locator("#stage-graph")).not_to_contain_text("left")
            cells = page.locator("table", has_text="Storage wait").locator("td").all()[-4:-1]
            cpu_seconds, core_wait_seconds, storage_wait_seconds = map(read_seconds, cells)
            assert cpu_seconds > 0 and core_wait_seconds + storage_wait_seconds >= task_seconds / 2
            output = run_command("status", job.job_id, "--storage", cluster.storage.directory).stdout
            assert re.search(r"STORAGE WAIT +SLOT WAIT\nsnapshot0( +\S+s){4}\nstage0( +\S+s){4}", output)


def test_rows_of_each_step_are_exact_after_a_retry(page, web_cluster):
    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    output_counts = find_section(page, "Rows by step").locator("td:nth-child(4)")
    expect(output_counts.first).to_have_text("3,000")
    expect(output_counts.last).to_have_text("700")


def test_redraw_keeps_the_horizontal_scroll_offset(page, web_cluster):
    page.set_viewport_size({"width": 500, "height": 800})
    page.goto(f"{web_cluster.url}#job/{web_cluster.committed_job_id}")
    page.locator(".graph").evaluate("graph => graph.scrollLeft = 50")
    for _ in range(2):
        page.wait_for_event("requestfinished")
    assert page.locator(".graph").evaluate("graph => graph.scrollLeft") == 50


def test_step_that_keeps_a_few_rows_does_not_show_a_total_loss(page, idle_cluster, tmp_path):
    script = f"COPY (FROM {write_pages(tmp_path / 'pages')} WHERE page_id % 5000 = 7) TO '{tmp_path}/output'"
    open_job(page, idle_cluster, run_script(idle_cluster, tmp_path, f"{script} (FORMAT parquet)"))
    expect(find_section(page, "Rows by step")).to_contain_text("19,996 (99.98%)")


def test_jobs_page_reports_hung_storage_and_lists_the_known_jobs(page, tmp_path):
    with Cluster(tmp_path) as cluster:
        store = create_job(cluster.storage, "old", tmp_path / "old-output")
        store.commit_latest_decision(Failure("the cause"))
        # Opening a FIFO for reading blocks, like a call on a hung mount.
        os.mkfifo(cluster.storage.resolve_path(f"{store.record_directory}/status-1"))
        cluster.start_driver("--web", "127.0.0.1:0")
        cluster.wait_for_workers(0)
        job = cluster.submit_script(format_deduplication(tmp_path))
        page.goto(cluster.get_status().driver.web_url)
        expect(page.locator("p.stalled")).to_contain_text(
            "This list may be incomplete: storage has not listed its jobs"
        )
        expect(page.get_by_role("link", name=job.job_id)).to_be_visible()


def test_job_with_an_unknown_outcome_is_shown(page: Page, tmp_path: Path) -> None:
    workspace = Workspace(tmp_path)
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver(crash_point="publish_after_rename")
        cluster.start_worker()
        run_command(*workspace.get_arguments("--storage", cluster.storage.directory, "--job-id=night", "--detach"))
        driver.wait_for_crash_point()
        shutil.rmtree(workspace.output)
        cluster.start_driver("--web", "127.0.0.1:0")
        run_command("wait", "night", "--storage", cluster.storage.directory, exit_code=5)
        page.goto(cluster.get_status().driver.web_url)
        expect(page.locator("tbody .badge")).to_have_text("unknown")
        page.get_by_role("link", name="night").click()
        expect(page.locator("h1 .badge")).to_have_text("unknown")
        expect(page.locator("section.notice pre").first).to_contain_text("has no readable record")
