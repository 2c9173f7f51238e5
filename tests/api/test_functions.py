import os
import subprocess
import sys
import threading
import uuid
from collections import Counter
from pathlib import Path
from typing import Any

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
    job = session.read_parquet("pages/*.parquet").select("normalize(url) AS url").write_parquet("output", wait=False)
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


def test_map_batches_ends_an_order(session: partita.Session, pages: partita.Dataset) -> None:
    """Its rows would otherwise be sorted by the keys of the first row of their batch."""
    assert "ORDER BY" not in session.sql("FROM {0} ORDER BY url", pages).map_batches(lambda batch: batch).explain()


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


def test_function_of_another_python_version_fails_the_job(
    session: partita.Session, pages: partita.Dataset, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in ("partita.duckdb_adapter.functions", "partita.api.python_functions"):
        monkeypatch.setattr(f"{module}.PYTHON_VERSION", "3.0")
    session.create_function("get_length", lambda url: len(url), ["VARCHAR"], "INTEGER")
    with pytest.raises(partita.JobFailedError, match=r"submitted from Python 3\.0"):
        pages.select("get_length(url)").to_arrow()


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
