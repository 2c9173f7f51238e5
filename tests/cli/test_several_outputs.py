import json
from pathlib import Path

import pytest

from tests.support.command import run_command, write_pages
from tests.support.oracle import assert_same_output, run_in_duckdb

SCRIPT = """
CREATE VIEW pages AS SELECT *, row_number() OVER (PARTITION BY url ORDER BY id DESC) AS rank FROM 'pages/*.parquet';
COPY (FROM pages WHERE rank = 1) TO 'output/kept' (FORMAT parquet, COMPRESSION zstd);
COPY (SELECT id, is_new FROM pages WHERE rank > 1) TO 'output/rejected rows.parquet' (FORMAT parquet);
CREATE VIEW counts AS SELECT rank, count(*) AS page_count FROM pages GROUP BY rank;
COPY counts TO 'output/statistics' (FORMAT parquet);
COPY (SELECT url FROM pages WHERE id < 0) TO 'output/empty' (FORMAT parquet);
"""
RUN = ("run", "job.sql", "--slots=2", "--task-size=1")


@pytest.fixture(autouse=True)
def write_script(workspace, monkeypatch):
    monkeypatch.chdir(workspace.directory)
    workspace.script.write_text(SCRIPT)


def assert_outputs_match_duckdb():
    Path("expected").mkdir()
    run_in_duckdb(Path("job.sql").read_text().replace("output/", "expected/"))
    for path in Path("expected").iterdir():
        assert_same_output(path, Path("output", path.name))


def test_outputs_are_reported_verified_and_read():
    assert run_command("explain", "job.sql").stdout.count(f"output: {Path.cwd()}/output/") == 4
    assert "  kept: 700 rows" in run_command(*RUN, "--report=report.json").stdout
    assert_outputs_match_duckdb()
    report = json.loads(Path("report.json").read_text())
    row_counts = {name: member["row_count"] for name, member in report["members"].items()}
    assert row_counts == {"kept": 700, "rejected rows.parquet": 2300, "statistics": 5, "empty": 0}
    assert report["output_row_count"] == 3005
    run_command("verify", "output")

    Path("next.sql").write_text("COPY (FROM 'output/kept/*.parquet') TO 'next' (FORMAT parquet)")
    assert ": 700 rows" in run_command("run", "next.sql", "--slots=1").stdout
    kept_path = next(Path("output/kept").glob("*.parquet"))
    kept_path.rename(kept_path.with_name("other.parquet"))
    assert "is missing" in run_command("explain", "next.sql", exit_code=3).stderr
    run_command("verify", "output", exit_code=1)
    run_command("verify", "output/kept", exit_code=1)
    run_command("verify", "output/empty")


def test_overwrite_replaces_all_outputs_and_nothing_else(workspace):
    run_command(*RUN)
    assert "--overwrite" in run_command(*RUN, exit_code=3).stderr
    Path("output/kept/notes.txt").touch()
    assert "kept/notes.txt" in run_command(*RUN, "--overwrite", exit_code=3).stderr
    Path("output/kept/notes.txt").unlink()
    Path("fewer.sql").write_text(SCRIPT.partition("CREATE VIEW counts")[0])
    assert "already holds empty" in run_command("run", "fewer.sql", "--overwrite", exit_code=3).stderr

    write_pages(Path("pages/3.parquet"), 3000)
    run_command(*RUN, "--overwrite")
    assert_outputs_match_duckdb()
    run_command("verify", "output")
    assert workspace.list_local_storage() == []


def test_one_output_is_partitioned(workspace):
    workspace.script.write_text(SCRIPT.replace(".parquet' (FORMAT parquet", ".parquet' (PARTITION_BY is_new"))
    run_command(*RUN)
    assert_outputs_match_duckdb()
    run_command("verify", "output/rejected rows.parquet")
