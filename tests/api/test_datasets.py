import json
import subprocess
import sys
from pathlib import Path

import duckdb
import psutil
import pyarrow.parquet as pq
import pytest

import partita
from partita.client.background_cluster import is_running
from tests.support.cluster import Cluster
from tests.support.command import Workspace
from tests.support.oracle import assert_matches_duckdb

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_transformations_match_duckdb(session: partita.Session, pages: partita.Dataset, workspace: Workspace) -> None:
    session.execute("CREATE MACRO shout(text) AS upper(text) || '{mark}'", mark="'!")
    selected = pages.filter("is_new -- a comment").select("id", "shout(url) AS url -- another")
    result = session.sql(
        "SELECT url, max({0}.id) AS id, {'a': '{0}'} AS s FROM {0} WHERE id > {low} GROUP BY url; -- end",
        selected,
        low=5,
    )
    assert result.schema == {"url": "VARCHAR", "id": "BIGINT", "s": "STRUCT(a VARCHAR)"}
    result.write_parquet(workspace.output, compression="zstd", compression_level=1)
    expected = """COPY (
        SELECT upper(url) || '''!' AS url, max(id) AS id, {'a': '{0}'} AS s FROM '{data}/pages/*.parquet'
        WHERE is_new AND id > 5 GROUP BY 1) TO '{output}' (FORMAT parquet)"""
    assert assert_matches_duckdb(expected, workspace.output, {"data": str(workspace.directory)}) == 700


def test_count_and_to_arrow_leave_no_files(session: partita.Session, pages: partita.Dataset, cluster: Cluster) -> None:
    assert pages.filter("id < 0").count() == 0
    assert pages.limit(12).count() == 12
    sums = session.sql(
        "SELECT id % 40 AS k, sum(id + (1::BIGINT << 60)) AS total FROM {0} GROUP BY k ORDER BY k DESC", pages
    )
    expected = [{"k": k, "total": sum(id + 2**60 for id in range(k, 3000, 40))} for k in reversed(range(40))]
    assert sums.to_arrow().to_pylist() == expected
    assert sums.limit(3).to_arrow().to_pylist() == expected[:3]
    assert not list(Path(cluster.storage.directory).glob("scratch/*result-*"))


def test_to_arrow_returns_no_negative_uhugeint(session: partita.Session) -> None:
    values = [1, 2**127, None, 2**128 - 1]
    rows = ", ".join(f"({index}, TRY_CAST('{value}' AS UHUGEINT))" for index, value in enumerate(values))
    numbers = session.sql(f"FROM (VALUES {rows}) AS numbers(id, value)")
    assert numbers.to_arrow().sort_by("id")["value"].to_pylist() == values
    with pytest.raises(partita.UsageError, match=r'nested UHUGEINT .* of column "items"'):
        numbers.select("[value] AS items").to_arrow()


def test_to_arrow_keeps_values_that_parquet_would_change(pages: partita.Dataset, workspace: Workspace) -> None:
    values = [
        "to_microseconds(id - 2)",
        "[(id::HUGEINT << 70) + 1]",
        "{'a b': MAP {id: (id::UHUGEINT << 60) + 1}}",
        "'01:02:03+04'::TIMETZ",
        "union_value(a := to_microseconds(id))",
        "(id, to_microseconds(id))",
        "[id, 1]::INTEGER[2]",
        "'a'::ENUM('a', 'b')",
        "NULL",
    ]
    expressions = [f"CASE WHEN id > 0 THEN {value} END AS c{index}" for index, value in enumerate(values)]
    query = f"SELECT {', '.join(expressions)} FROM '{workspace.directory}/pages/*.parquet' WHERE id < 5"
    expected = duckdb.connect().sql(query).to_arrow_table()
    actual = pages.filter("id < 5").select(*expressions).to_arrow()
    assert actual.schema == expected.schema
    assert sorted(actual.to_pylist(), key=repr) == sorted(expected.to_pylist(), key=repr)


def test_reader_options_and_paths_stay_text(session: partita.Session, tmp_path: Path) -> None:
    path = tmp_path / "it's {0}.csv"
    path.write_text("1;a\n2;b\n")
    dataset = session.read_csv([path], delim=";", header=False, columns={"n": "INTEGER", "o'clock": "VARCHAR"})
    assert session.sql("FROM {0} ORDER BY n", dataset).to_arrow().to_pydict() == {"n": [1, 2], "o'clock": ["a", "b"]}


def test_repartitioned_dataset_is_written_bucketed(pages: partita.Dataset, workspace: Workspace) -> None:
    dataset = pages.repartition(5, hash_by="URL")
    assert "5 buckets" in dataset.explain()
    dataset.write_parquet(workspace.output)
    manifest = json.loads((workspace.output / "_manifest.json").read_text())
    assert [column["name"] for column in manifest["bucketing"]["columns"]] == ["url"]
    assert (len(manifest["files"]), manifest["row_count"]) == (5, 3000)


def test_copy_options_are_passed(pages: partita.Dataset, workspace: Workspace) -> None:
    pages.write_parquet(workspace.output, partition_by=["is_new"], compression="gzip", row_group_size=2048)
    files = list(workspace.output.glob("is_new=true/*.parquet"))
    assert {pq.read_metadata(file).row_group(0).column(0).compression for file in files} == {"GZIP"}


def test_mistakes_are_reported_before_a_job_runs(
    session: partita.Session, pages: partita.Dataset, cluster: Cluster
) -> None:
    with pytest.raises(partita.PlanningError, match='"ulr" not found'):
        pages.filter("ulr = 'a'")
    with pytest.raises(partita.PlanningError, match="the columns are id, url"):
        pages.repartition(hash_by="ulr")
    with pytest.raises(partita.UsageError, match=r"no value for \{page\}, and does not use the given pages"):
        session.sql("FROM {page}", pages=pages)
    with pytest.raises(partita.UsageError, match="2 statements"):
        session.sql("SELECT 1; SELECT 2")
    with (
        partita.connect(cluster.storage.directory) as other_session,
        pytest.raises(partita.UsageError, match="another session"),
    ):
        other_session.sql("FROM {0}", pages)
    session.execute("CREATE MACRO f(x) AS x")
    with pytest.raises(partita.UsageError, match="already defined"):
        session.execute("CREATE MACRO F(x) AS x + 1")
    with pytest.raises(partita.UsageError, match="bucket count is 0"):
        partita.connect(cluster.storage.directory, buckets=0)


def test_job_handle_waits_cancels_and_resumes(workspace: Workspace, tmp_path: Path) -> None:
    script, variables = workspace.script.read_text(), {"data": workspace.directory, "output": workspace.output}
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.wait_for_workers(0)
        with partita.connect(cluster.storage.directory) as session:
            job = session.submit(script, variables)
            statuses: list[partita.JobStatus] = []
            with pytest.raises(TimeoutError):
                job.wait(timeout=0.2, on_progress=statuses.append)
            assert statuses[-1].job_id == job.job_id and job.get_status().committed_task_count == 0
            assert session.get_job(job.job_id).cancel()
            with pytest.raises(partita.JobCancelledError):
                job.wait()

            job = session.submit(script, variables)
            workspace.output.write_text("in the way")
            cluster.start_worker()
            with pytest.raises(partita.JobFailedError, match="cannot publish"):
                job.wait()
            workspace.output.unlink()
            job.resume()
            assert job.wait().output_row_count == 700 and not job.cancel()
    workspace.assert_output_is_exact()


def test_local_session_runs_several_jobs_and_leaves_no_process(workspace: Workspace) -> None:
    earlier_children = set(psutil.Process().children())
    with partita.connect(slots=1) as session:
        pages = session.read_parquet(workspace.directory / "pages" / "*.parquet")
        assert pages.count() == 3000
        job = pages.write_parquet(workspace.output, job_id="night")
        assert job.get_status().state == job.wait().state == "committed"
        assert pages.write_parquet(workspace.output, job_id="night").wait().output_row_count == 3000
        unfinished_job = pages.write_parquet(workspace.directory / "other", wait=False)
        assert unfinished_job.cancel()
    assert not any(map(is_running, set(psutil.Process().children()) - earlier_children))
    assert unfinished_job.get_status().state == "cancelled" and not workspace.list_local_storage()


def test_to_arrow_refuses_a_dataset_whose_input_has_new_types(session: partita.Session, tmp_path: Path) -> None:
    path = str(tmp_path / "values.parquet")
    duckdb.sql("SELECT 1 AS value").write_parquet(path)
    dataset = session.read_parquet(path).filter("value > 0")
    duckdb.sql("SELECT 1.5::DOUBLE AS value").write_parquet(path)
    with pytest.raises(partita.PlanningError, match="define the dataset again"):
        dataset.to_arrow()
    assert session.read_parquet(path).to_arrow().to_pylist() == [{"value": 1.5}]


def test_examples_run(tmp_path: Path) -> None:
    def run_example(name: str, *arguments: object) -> str:
        return subprocess.check_output([sys.executable, EXAMPLES / name, *map(str, arguments)], text=True)

    data, output = tmp_path / "data", tmp_path / "output"
    run_example("generate_crawl.py", data, "--files", 2, "--rows-per-file", 500, "--processes", 1)
    run_example("clean.py", data, output, "--slots", 1)
    assert assert_matches_duckdb((EXAMPLES / "clean.sql").read_text(), output, {"data": str(data)})
    assert "site1.example.org" in run_example("classify.py", data, "--slots", 1)


@pytest.fixture
def batch_directories(tmp_path: Path) -> list[Path]:
    directories = [tmp_path / "first", tmp_path / "second"]
    for directory in directories:
        directory.mkdir()
        duckdb.sql(f"COPY (SELECT '{directory.name}' AS name) TO '{directory}/batch.parquet'")
    return directories


@pytest.mark.parametrize("query", ["FROM read_parquet('*.parquet')", "FROM 'batch.parquet'", "FROM batch_view"])
def test_relative_path_is_refused_in_another_working_directory(session, batch_directories, monkeypatch, query):
    datasets = []
    for directory in batch_directories:
        monkeypatch.chdir(directory)
        session.execute("CREATE VIEW batch_view AS FROM 'batch.parquet'")
        datasets.append(session.sql(query).filter("name <> ''"))
    with pytest.raises(partita.UsageError, match=r"working directory .*first"):
        session.sql("FROM {1} UNION ALL FROM {0}", *datasets).to_arrow()
    assert datasets[1].to_arrow()[0].to_pylist() == ["second"]
    names = datasets[0].select("upper(name)")
    monkeypatch.chdir(batch_directories[0])
    assert names.to_arrow()[0].to_pylist() == ["FIRST"]


def test_absolute_path_is_read_in_another_working_directory(session, batch_directories, monkeypatch):
    dataset = session.read_parquet(batch_directories[0] / "batch.parquet").map_batches(lambda batch: batch)
    monkeypatch.chdir(batch_directories[1])
    session.sql("FROM {0} UNION ALL FROM 'batch.parquet'", dataset).write_parquet("output")
    assert sorted(pq.read_table("output")[0].to_pylist()) == ["first", "second"]


def test_explain_plans_for_the_cluster_of_the_session(session, pages):
    def double_id(value: int) -> int:
        return 2 * value

    session.create_function("double_id", double_id, version="1", cache=True)
    plan = pages.select("double_id(id)").explain()
    assert "cache" in plan and "without its cache" not in plan
