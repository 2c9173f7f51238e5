import os
import subprocess
import sys
import threading
import uuid
from collections import Counter
from pathlib import Path
from typing import Any

import duckdb
import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import partita
from partita.control import messages
from partita.model.plan import Plan
from partita.model.record import Record
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster
from tests.support.command import Workspace

PROGRAM = """
import sys, partita, url_rules
with partita.connect(sys.argv[1]) as session:
    session.create_function("normalize", url_rules.normalize)
    session.create_function("unused", lambda x: x, ["INT"], "INT")
    job = session.read_parquet("pages/*.parquet").select("normalize(url) AS url").write_parquet(
        "output", wait=False, resume=True
    )
    print(job.job_id)
"""


def test_scalar_function_is_a_deduplication_key(session: partita.Session, pages: partita.Dataset) -> None:
    divisor = 10

    def get_digit(url: str) -> int | None:
        return int(url.removeprefix("site")) % divisor or None

    session.create_function("get_digit", get_digit)
    query = """SELECT get_digit(nullif(url, 'site1')) AS digit, id FROM {0}
        QUALIFY row_number() OVER (PARTITION BY digit ORDER BY id) = 1 ORDER BY id"""
    rows = session.sql(query, pages).to_arrow().to_pydict()
    assert rows == {"digit": [None, *range(2, 10), 1], "id": [0, *range(2, 10), 11]}


def test_function_in_values(session: partita.Session) -> None:
    session.create_function("double_value", lambda value: 2 * value, ["INTEGER"], "INTEGER")
    query = "FROM (VALUES (double_value(1), 'a'), (NULL, 'b'), (double_value(2), NULL)) AS items(id, name) ORDER BY id"
    assert session.sql(query).to_arrow().to_pydict() == {"id": [2, 4, None], "name": ["a", None, "b"]}


def test_arrow_function_receives_nulls_and_plain_booleans(session: partita.Session, pages: partita.Dataset) -> None:
    def label_pages(is_new: pa.Array, urls: pa.Array) -> pa.Array:
        return pc.if_else(is_new, "new", pc.if_else(urls.is_null(), "none", "old"))

    session.create_function("label_pages", label_pages, ["BOOLEAN", "VARCHAR"], "VARCHAR", kind="arrow")
    labels = pages.select("label_pages(is_new, nullif(url, 'site1')) AS label").to_arrow()["label"].to_pylist()
    assert Counter(labels) == Counter(
        "new" if id % 3 == 0 else "none" if id % 700 == 1 else "old" for id in range(3000)
    )


def test_map_batches_adds_drops_and_retypes_rows(session: partita.Session, pages: partita.Dataset) -> None:
    def repeat_rows(batch: pa.RecordBatch) -> dict[str, list[object]]:
        ids = [id for id in batch["id"].to_pylist() for _ in range(id % 4)]
        return {"id": ids, "a list": [[id, None] for id in ids]}

    schema = pa.schema({"id": pa.int32(), "a list": pa.list_(pa.int64())})
    result = pages.map_batches(lambda batch: batch.filter(batch["is_new"])).map_batches(repeat_rows, schema)
    assert result.schema == {"id": "INTEGER", "a list": "BIGINT[]"}
    expected = [{"id": id, "a list": [id, None]} for id in range(0, 3000, 3) for _ in range(id % 4)]
    assert session.sql("FROM {0} ORDER BY id", result).to_arrow().to_pylist() == expected


@pytest.mark.parametrize("late_materialization", ["on", "off"])
def test_map_batches_between_deduplications(cluster: Cluster, workspace: Workspace, late_materialization: Any) -> None:
    """The function's rows are attached to the first row of each batch, which no rewrite may rely on."""
    options = {"buckets": 3, "task_size": 1, "broadcast_limit": 0, "late_materialization": late_materialization}
    with partita.connect(cluster.storage.directory, **options) as session:
        pages = session.read_parquet(workspace.directory / "pages" / "*.parquet")
        newest = session.sql("SELECT DISTINCT ON (url) * FROM {0} ORDER BY url, id DESC", pages)
        new_pages = newest.map_batches(lambda batch: batch.filter(batch["is_new"])).filter("id % 2 = 0")
        query = """SELECT mapped.id, original.url FROM {0} AS mapped JOIN {1} AS original USING (id)
            QUALIFY row_number() OVER (PARTITION BY mapped.text ORDER BY id) = 1 ORDER BY id"""
        rows = session.sql(query, new_pages, pages).to_arrow().to_pylist()
    first_ids = {id % 50: id for id in reversed(range(2300, 3000)) if id % 6 == 0}
    assert rows == [{"id": id, "url": f"site{id % 700}"} for id in sorted(first_ids.values())]


@pytest.mark.parametrize("expression", ["'same'", "text", "id % 2 = 0"])
def test_map_batches_sees_every_row_of_a_repetitive_column(pages: partita.Dataset, expression: str) -> None:
    """Parquet dictionaries and constants reach the function as compressed vectors."""
    values = pages.select(f"{expression} AS value")
    doubled = values.map_batches(lambda batch: pa.Table.from_batches([batch, batch]))
    assert Counter(doubled.to_arrow()["value"].to_pylist()) == Counter(values.to_arrow()["value"].to_pylist() * 2)


def test_map_batches_receives_sums_as_numbers(session: partita.Session, pages: partita.Dataset) -> None:
    totals = session.sql("SELECT -sum(id) AS total FROM {0} GROUP BY is_new", pages)
    doubled = totals.map_batches(lambda batch: {"total": [2 * total for total in batch["total"].to_pylist()]})
    assert sum(doubled.to_arrow()["total"].to_pylist()) == -2 * sum(range(3000))


def test_map_batches_keeps_an_order(session: partita.Session, pages: partita.Dataset) -> None:
    def repeat_rows(batch):
        return {"id": [id * 10 + index for id in batch["id"].to_pylist() for index in range(id % 3)]}

    mapped = session.sql("SELECT id FROM {0} ORDER BY url DESC, id", pages).map_batches(repeat_rows)
    ids = sorted(range(3000), key=lambda id: (f"site{id % 700}", -id), reverse=True)
    expected = repeat_rows(pa.record_batch({"id": ids}))["id"]
    assert mapped.to_arrow()["id"].to_pylist() == expected
    assert mapped.limit(7).to_arrow()["id"].to_pylist() == expected[:7]


ARGUMENT_EXPRESSIONS = [
    "id::UHUGEINT",
    "map(['a'], [-id::HUGEINT])",
    "to_json('a' || id)",
    "md5(id::VARCHAR)::UUID",
    "[{'key': md5(id::VARCHAR)::UUID, 'flags': [id > 1, NULL]::BOOLEAN[2], 'data': to_json(id)}, NULL]",
    "encode(url)",
]
UNION_EXPRESSION = "union_value(flag := id > 1)::UNION(flag BOOLEAN, name VARCHAR)"


@pytest.mark.parametrize(
    "expression", [*ARGUMENT_EXPRESSIONS, UNION_EXPRESSION, "('01:00:0' || id)::TIMETZ", "id::BIT"]
)
def test_arrow_function_receives_the_arrays_of_plain_duckdb(session, workspace, expression) -> None:
    def describe_values(array):
        return pa.array([f"{array.type.id} {value!r}" for value in array.to_pylist()])

    values = f"SELECT id, if(id > 0, {expression}, NULL) AS v FROM '{workspace.directory}/pages/*.parquet' WHERE id < 3"
    query, type_name = f"SELECT describe_values(v) FROM ({values}) ORDER BY id", session.sql(values).schema["v"]
    session.create_function("describe_values", describe_values, [type_name], "VARCHAR", kind="arrow")
    with duckdb.connect() as connection:
        types = [connection.sqltype(type_name)], connection.sqltype("VARCHAR")
        connection.create_function("describe_values", describe_values, *types, type="arrow", null_handling="special")
        assert session.sql(query).to_arrow()[0].to_pylist() == [row[0] for row in connection.sql(query).fetchall()]


@pytest.mark.parametrize("expression", [*ARGUMENT_EXPRESSIONS, UNION_EXPRESSION])
def test_identity_functions_change_no_value(session, pages, expression) -> None:
    values = pages.filter("id = 2").select(f"{expression} AS v")
    session.create_function("identity", lambda array: array, [values.schema["v"]], values.schema["v"], kind="arrow")
    results = values.select("identity(v) AS v")
    if expression != UNION_EXPRESSION:  # map_batches refuses it.
        results = results.map_batches(lambda batch: batch)
    assert results.to_arrow() == values.to_arrow()


def test_map_batches_refuses_to_change_or_drop_columns(session, pages, tmp_path) -> None:
    with pytest.raises(partita.PlanningError, match="cannot receive the column times"):
        pages.select("['01:00:00+02'::TIMETZ] AS times").map_batches(lambda batch: batch)
    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{tmp_path}/rows.parquet'")
    mapped = session.read_parquet(tmp_path / "rows.parquet").map_batches(lambda batch: batch)
    duckdb.execute(f"COPY (SELECT 1 AS id, 2 AS score) TO '{tmp_path}/rows.parquet'")
    with pytest.raises(partita.PlanningError, match="columns of this query have changed"):
        mapped.write_parquet(tmp_path / "mapped")


def test_function_is_captured_at_submission(session, pages) -> None:
    def is_kept(id: int) -> bool:
        return id < threshold

    threshold = 100
    session.create_function("is_kept", is_kept)
    datasets = pages.filter("is_kept(id)"), pages.map_batches(lambda rows: rows.filter(pc.less(rows["id"], threshold)))
    assert [dataset.count() for dataset in datasets] == [100, 100]
    threshold = 900
    assert [dataset.count() for dataset in datasets] == [900, 900]
    session.create_function("is_kept", is_kept)


@pytest.mark.parametrize("is_local", [True, False])
def test_failed_job_with_functions_resumes_only_on_request(cluster, workspace, tmp_path, is_local) -> None:
    model_path = tmp_path / "model.txt"

    def get_version(id: int) -> str:
        version = model_path.read_text()
        if (version, id) == ("old", 2999):
            raise ValueError("the old model fails")
        return version

    def write_versions(version, name, **options):
        model_path.write_text(version)
        job = pages.select("get_version(id)").write_parquet(tmp_path / name, **options)
        return job.job_id, duckdb.sql(f"SELECT DISTINCT * FROM '{tmp_path / name}/*.parquet'").fetchall()

    options = {"slots": 1} if is_local else {"storage": cluster.storage.directory}
    with partita.connect(task_size=1, **options) as session:
        session.create_function("get_version", get_version)
        pages = session.read_parquet(workspace.directory / "pages" / "*.parquet")
        for name, job_id in (("unnamed", None), ("named", "scores")):
            with pytest.raises(partita.JobFailedError, match="the old model fails"):
                write_versions("old", name, job_id=job_id)
        assert write_versions("new", "unnamed")[1] == [("new",)]
        with pytest.raises(partita.UsageError, match="Pass resume=True"):
            write_versions("new", "named", job_id="scores")
        assert write_versions("new", "named", job_id="scores", resume=True)[0] == "scores"


@pytest.mark.parametrize("is_local", [True, False])
def test_retry_resumes_a_failed_job_whose_functions_have_versions(cluster, tmp_path, is_local) -> None:
    outage_path = tmp_path / "outage"

    def double_value(value: int) -> int:
        if outage_path.exists():
            raise ValueError("the service is down")
        return 2 * value

    with partita.connect(**{"slots": 1} if is_local else {"storage": cluster.storage.directory}) as session:
        session.create_function("double_value", double_value, version="1")
        values = session.sql("SELECT double_value(range) FROM range(3)")
        outage_path.touch()
        with pytest.raises(partita.JobFailedError, match="the service is down"):
            values.write_parquet(tmp_path / "output", job_id="versioned")
        outage_path.unlink()
        values.write_parquet(tmp_path / "output", job_id="versioned")
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet' ORDER BY 1").fetchall() == [(0,), (2,), (4,)]


def test_files_are_stored_with_the_job_and_identify_it(workspace, tmp_path) -> None:
    model_path = tmp_path / "model.txt"

    def get_version(id: int) -> str:
        return Path(partita.get_file_path("model.txt")).read_text()

    def submit_version(version):
        model_path.write_text(version)
        return pages.select("get_version(id) AS version").write_parquet(workspace.output, wait=False, resume=True)

    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        with partita.connect(cluster.storage.directory) as session:
            with pytest.raises(partita.UsageError, match="cannot read the function's file"):
                session.create_function("get_version", get_version, files=[model_path])
            model_path.touch()
            session.create_function("get_version", get_version, files=[model_path])
            pages = session.read_parquet(workspace.directory / "pages" / "*.parquet")
            old_job, new_job = submit_version("old"), submit_version("new")
            assert old_job.cancel()
            model_path.unlink()
            cluster.start_worker()
            new_job.wait()
            assert session.read_parquet(workspace.output / "*.parquet").filter("version = 'new'").count() == 3000


def test_function_errors_name_their_cause(session: partita.Session, pages: partita.Dataset) -> None:
    session.create_function("parse_number", lambda url: int(url), ["VARCHAR"], "INTEGER")
    with pytest.raises(partita.JobFailedError, match="ValueError: invalid literal for int"):
        pages.select("parse_number(url)").to_arrow()
    with pytest.raises(partita.JobFailedError, match=r"returned columns \['id'\], expected"):
        pages.map_batches(lambda batch: batch.select(["id"])).count()
    session.create_function("drop_first", lambda urls: urls[1:], ["VARCHAR"], "VARCHAR", kind="arrow")
    with pytest.raises(partita.JobFailedError, match=r"returned \d+ values for \d+ rows"):
        pages.select("drop_first(url)").to_arrow()
    with pytest.raises(partita.UsageError, match="Pass parameter_types"):
        session.create_function("untyped", lambda url: url)
    lock = threading.Lock()
    lock.acquire()
    with pytest.raises(partita.UsageError, match="cannot be sent to workers"):
        session.create_function("locked", lambda url: lock.locked(), ["VARCHAR"], "BOOLEAN")
    with pytest.raises(partita.PlanningError, match="already exists"):
        session.create_function("lower", lambda url: url, ["VARCHAR"], "VARCHAR")


def test_executor_keeps_a_loaded_model_for_all_its_tasks(session: partita.Session, pages: partita.Dataset) -> None:
    models: dict[str, str] = {}

    def get_model_id(url: str) -> str:
        return models.setdefault("model", f"{os.getpid()} {uuid.uuid4()}")

    session.create_function("get_model_id", get_model_id)
    model_ids = set(pages.select("get_model_id(url)").to_arrow()[0].to_pylist())
    # Three tasks run on two executors, so one of them runs several.
    assert len(model_ids) == len({model_id.split()[0] for model_id in model_ids}) <= 2


def test_code_of_a_local_module_is_stored_and_identifies_the_job(workspace: Workspace, tmp_path: Path) -> None:
    (tmp_path / "program.py").write_text(PROGRAM)

    def submit_program(suffix: str) -> str:
        (tmp_path / "url_rules.py").write_text(
            f"SUFFIX = {suffix!r}\ndef normalize(url: str) -> str:\n return url + SUFFIX"
        )
        command = [sys.executable, "-B", "program.py", cluster.storage.directory]
        return subprocess.check_output(command, cwd=tmp_path, text=True).strip()

    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.wait_for_workers(0)
        old_job_id = submit_program("-old")
        assert submit_program("-old") == old_job_id
        new_job_id = submit_program("-new")
        assert new_job_id != old_job_id
        assert [item.name for item in JobStore(cluster.storage, new_job_id).read_plan().functions] == ["normalize"]
        (tmp_path / "url_rules.py").unlink()
        with partita.connect(cluster.storage.directory) as session:
            session.get_job(old_job_id).cancel()
            cluster.start_worker()
            session.get_job(new_job_id).wait()
            assert session.read_parquet(workspace.output / "*.parquet").filter("url LIKE '%-new'").count() == 3000


def test_no_control_message_can_hold_code() -> None:
    def list_record_types(*types: object) -> set[str]:
        return set(msgspec.json.schema_components(types)[1])

    message_types = [
        value for value in vars(messages).values() if isinstance(value, type) and issubclass(value, Record)
    ]
    assert "PythonFunction" in list_record_types(Plan) - list_record_types(*message_types)
    assert "Assignment" in list_record_types(*message_types)
