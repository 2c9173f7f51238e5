import json
import time

import duckdb

from tests.support.cluster import Cluster, list_manifests
from tests.support.command import run_command, write_pages

FILTERED_SCRIPT = """
COPY (
  FROM (FROM '{data}/wide/*.parquet' QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1)
  WHERE strlen(text) >= 3200
) TO '{output}' (FORMAT parquet);
"""


def run_job(workspace, *arguments):
    return json.loads(run_command(*workspace.get_arguments("--json", *arguments)).stdout)


def count_dropped_rows(report):
    steps = [step for stage in report["stages"] for step in stage["steps"] if step["input_row_counts"]]
    return sum(step["input_row_counts"][0] - step["output_row_count"] for step in steps)


def test_start_time_survives_a_takeover(workspace):
    with Cluster(workspace.directory) as cluster:
        driver = cluster.start_driver(crash_point="staging_before_manifest:kill")
        cluster.start_worker()
        job = cluster.submit_script(
            workspace.script.read_text().format(data=workspace.directory, output=workspace.output)
        )
        driver.wait_for_crash_point()
        first_task_start = min(manifest.started_at for manifest in list_manifests(job))
        restarted_at = time.time()
        cluster.start_driver()
        report = cluster.wait_for_report(job)
    assert report.state == "committed"
    assert job.read_spec().submitted_at <= report.started_at <= first_task_start
    assert report.wall_seconds > restarted_at - first_task_start


def test_resumed_job_starts_at_its_resumption(workspace, cluster):
    workspace.script.write_text("COPY (SELECT error(url) FROM '{data}/pages/*.parquet') TO '{output}' (FORMAT parquet)")
    cluster.start_worker()
    options = ("--storage", cluster.storage.directory, "--json")
    run_command(*workspace.get_arguments("--job-id=job", *options), exit_code=1)
    resumed_at = time.time()
    report = json.loads(run_command("resume", "job", *options, exit_code=1).stdout)
    assert report["recovered_task_count"] > 0 and report["started_at"] >= resumed_at


def test_steps_count_the_rows_that_a_retained_run_had_dropped(workspace, cluster):
    workspace.script.write_text(workspace.script.read_text().replace("BY url", "BY least(id, 700)"))
    cluster.start_worker()
    reports = [run_job(workspace, "--storage", cluster.storage.directory, "--overwrite") for _ in range(2)]
    assert [report["reused_file_count"] for report in reports] == [0, 3]
    assert [count_dropped_rows(report) for report in reports] == [3000 - 701] * 2


def test_rows_out_of_a_stage_exclude_a_tables_rejected_rows(workspace):
    workspace.script.write_text(FILTERED_SCRIPT)
    (workspace.directory / "wide").mkdir()
    duckdb.connect().execute(
        "COPY (SELECT id, url, repeat(md5(id::VARCHAR), 90 + id % 50) AS text "
        f"FROM '{workspace.directory}/pages/*.parquet') TO '{workspace.directory}/wide/0.parquet'"
    )
    report = run_job(workspace, "--slots=1", "--output-format=delta")
    assert any(workspace.output.rglob("rejected*"))
    last_stage = [stage for stage in report["stages"] if stage["kind"] == "query"][-1]
    assert last_stage["output_row_count"] == report["output_row_count"] == 560


def test_internal_routing_key_is_no_hot_key(workspace):
    workspace.script.write_text(
        """
        CREATE VIEW pages AS SELECT id, url, is_new FROM '{data}/pages/*.parquet'
          QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1;
        COPY (FROM pages WHERE is_new) TO '{output}/new' (FORMAT parquet);
        COPY (SELECT is_new, count(*) AS row_count FROM pages GROUP BY is_new) TO '{output}/counts' (FORMAT parquet);
        """
    )
    report = run_job(workspace, "--slots=1")
    assert [key for stage in report["stages"] for key in stage["hot_keys"]] == []


def test_stale_positions_of_a_refresh_are_not_presented_as_its_deletions(workspace):
    options = ("--slots=1", "--output-format=delta", "--overwrite")
    run_job(workspace, *options)
    write_pages(workspace.directory / "pages/3.parquet", 3000, 100)
    for expected_deleted_row_count in (100, 0):
        report = run_job(workspace, *options)
        assert report["table"]["deleted_row_count"] == expected_deleted_row_count
        steps = [step for stage in report["stages"] for step in stage["steps"]]
        assert [step["output_row_count"] for step in steps if "with earlier deletions" in step["name"]] == [100]
