"""Concurrent jobs on the real file service share their reads and key scans, and stay independent."""

import json
import os
from pathlib import Path

import pytest

from tests.moosefs.cluster import NODE_NAMES, MooseFsCluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tools.chaos import workload

SITE_CUSTOMIZATION = "from partita.model import thresholds; thresholds.VALUE_CHECK_BYTES = 1"
"""Samples like a large job. Otherwise each job's value check reads the whole input again, bypassing the read cache."""
DELAY_CHECKS = "; from partita.execution.scan import late_writes; late_writes.REPORT_SECONDS = 20"


def run_concurrent_jobs(cluster: MooseFsCluster, tmp_path: Path) -> tuple[list[dict], float]:
    """Checks the outputs of three jobs beside a failing one. Returns the reports, and the bytes read per input byte."""
    for name in NODE_NAMES[1:]:
        cluster.nodes[name].kill()
    data_directory, script = cluster.root / "data", workload.SCRIPTS["clean"]
    failing_script = script.replace("strlen(text) >= 200", "text::INTEGER >= 200")
    scripts = {"failing": failing_script, "a": script, "b": script, "c": script}
    for index, (job_id, text) in enumerate(scripts.items()):
        (path := tmp_path / f"{job_id}.sql").write_text(text)
        variables = f"--var=data={data_directory}", f"--var=output={cluster.root / job_id}"
        options = "--detach", f"--job-id={job_id}", "--late-materialization=on", f"--task-size={index + 1}MB"
        result = cluster.run_command("run", str(path), *variables, *options)
        assert result.returncode == 0, result.stderr
    for name in NODE_NAMES[1:]:
        cluster.start_node(name)

    reports = [json.loads(cluster.run_command("wait", job_id, "--json").stdout) for job_id in scripts]
    assert [report["state"] for report in reports] == ["failed", "committed", "committed", "committed"]
    expected_digest = workload.read_expected_digests(data_directory)["clean"]
    assert [workload.compute_output_digest(cluster.root / job_id) for job_id in "abc"] == [expected_digest] * 3
    input_bytes = sum(path.stat().st_size for path in data_directory.glob("pages/*.parquet"))
    return reports, sum(report["input_bytes"] for report in reports) / input_bytes


@pytest.mark.parametrize("crawl_directory", [(96, 500)], indirect=True)
def test_three_jobs_share_their_reads_while_a_fourth_fails(
    cluster: MooseFsCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    reports, read_ratio = run_concurrent_jobs(cluster, tmp_path)
    stages = [stage for report in reports for stage in report["stages"] if stage["name"] == "stage0"]
    assert sum(stage["input_row_count"] > 0 for stage in stages) == 1
    # The ratio is about 1.35. It is 1.7 if tasks ignore which worker holds their input, and 3.1 without a cache.
    assert 1 < read_ratio < 1.6


@pytest.mark.parametrize("crawl_directory", [(96, 500)], indirect=True)
def test_jobs_share_the_scan_of_a_job_that_fails_before_its_check(
    cluster: MooseFsCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION + DELAY_CHECKS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    reports, _ = run_concurrent_jobs(cluster, tmp_path)
    stages = [stage for report in reports for stage in report["stages"] if stage["name"] == "stage0"]
    assert sum(stage["input_row_count"] > 0 for stage in stages) == 1


@mark_known_issue("up to VALUE_CHECK_BYTES, each job's value check reads the whole input, bypassing the read cache")
def test_three_jobs_read_a_small_input_less_than_twice_with_default_thresholds(
    cluster: MooseFsCluster, tmp_path: Path
) -> None:
    _, read_ratio = run_concurrent_jobs(cluster, tmp_path)
    assert read_ratio > 1
    with expect_known_issue():
        assert read_ratio < 2
