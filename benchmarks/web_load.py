"""Times the web UI of a real driver that runs one job of 100,000 tasks on 1,000 stub workers."""

import argparse
import contextlib
import shutil
import statistics
import tempfile
import time
import urllib.request
from pathlib import Path

from playwright.sync_api import sync_playwright

from benchmarks.driver_load import start_stub_workers, submit_synthetic_job
from tests.support.cluster import Cluster

JOB_ID = "large"
REQUEST_COUNT = 20


def measure_pages(url: str, screenshot_directory: Path | None) -> None:
    for path in ("api/cluster", "api/jobs", f"api/jobs/{JOB_ID}", "metrics"):
        milliseconds = []
        for _ in range(REQUEST_COUNT):
            started_at = time.perf_counter()
            size_bytes = len(urllib.request.urlopen(url.replace("?", f"{path}?")).read())
            milliseconds.append((time.perf_counter() - started_at) * 1000)
        median = statistics.median(milliseconds)
        print(f"/{path}: {size_bytes // 1000} kB, median {median:.0f} ms, maximum {max(milliseconds):.0f} ms")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for name, fragment in (("jobs", ""), ("job", f"#job/{JOB_ID}"), ("workers", "#workers")):
            page = browser.new_page(viewport={"width": 1360, "height": 1100})
            started_at = time.perf_counter()
            page.goto(url + fragment)
            page.wait_for_selector("main table")
            print(f"{name} page: visible after {(time.perf_counter() - started_at) * 1000:.0f} ms")
            if screenshot_directory:
                page.screenshot(path=screenshot_directory / f"{name}.png")
            page.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--screenshots", type=Path, metavar="DIR")
    parser.set_defaults(slots=4, task_seconds=4.0, buckets=8000, processes=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(Path(directory), log_level="warning"))
        cluster.start_driver("--web", "127.0.0.1:0")
        stack.callback(start_stub_workers(cluster, args, stack).clear)  # A stand-in exits when its pipe closes.
        cluster.wait_for_workers(args.workers)
        submit_synthetic_job(cluster, JOB_ID, args.tasks, args.buckets)
        while (status := cluster.client.get_job_status(JOB_ID, 1.0)) is None or (
            status.state != "failed" and status.committed_task_count < args.tasks // 5
        ):
            pass
        print(f"{status.state}: {status.committed_task_count} of {status.task_count} tasks committed")
        measure_pages(cluster.client.get_cluster_status().driver.web_url, args.screenshots)


if __name__ == "__main__":
    main()
