"""Concurrent jobs on the real file service share their reads and key scans, and stay independent."""

import json
from pathlib import Path

from tests.moosefs.cluster import NODE_NAMES, MooseFsCluster
from tools.chaos import workload


def test_three_jobs_read_the_input_less_than_twice_while_a_fourth_fails(
    cluster: MooseFsCluster, tmp_path: Path
) -> None:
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
    stages = [stage for report in reports for stage in report["stages"] if stage["name"] == "stage0"]
    assert sum(stage["input_row_count"] > 0 for stage in stages) == 1
    input_bytes = sum(path.stat().st_size for path in data_directory.glob("pages/*.parquet"))
    assert input_bytes < sum(report["input_bytes"] for report in reports) < 2 * input_bytes
