"""DuckDB reads an Arrow duration as an integer, so all files of a reader must agree on its unit."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PartitaError, PlanningError
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster
from tests.support.text_input import run_query

ERROR_PATTERN = r"is a duration in ms in \S+/ms\.parquet, but in us in \S+/us\.parquet"


@pytest.fixture(autouse=True)
def write_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for unit, value in (("ms", 1000), ("us", 1_000_000)):
        durations = pa.array([value], pa.duration(unit))
        columns = {
            "id": [1],
            "elapsed" if unit == "ms" else "Elapsed": durations,
            "timeout": pa.array([5], pa.duration("s")),
            "request": pa.StructArray.from_arrays([pa.array([2]), durations], ["id", "elapsed"]),
            "retries": pa.ListArray.from_arrays([0, 1], durations),
            "steps": pa.MapArray.from_arrays([0, 1], pa.array(["a"]), durations),
            "delays": pa.array([[(1, 2)]], pa.map_(pa.duration("s"), pa.duration("ns"))),
        }
        Path(f"unit={unit}").mkdir()
        pq.write_table(pa.table(columns), f"unit={unit}/{unit}.parquet")


@pytest.mark.parametrize("options", ["", ", union_by_name = true"])
@pytest.mark.parametrize("expression", ["*", "elapsed", "request.elapsed", "request", "retries[1]", "steps"])
def test_different_units_fail_the_job(expression, options):
    with pytest.raises(PartitaError, match=ERROR_PATTERN):
        run_query(f"SELECT {expression} FROM read_parquet('unit=*/*.parquet'{options})")


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT id, request.id AS request_id, timeout, delays FROM 'unit=*/*.parquet'", [(1, 2, 5, {1: 2})] * 2),
        ("SELECT count(*) FROM 'unit=*/*.parquet'", [(2,)]),
        ("SELECT elapsed FROM 'unit=*/*.parquet' WHERE unit = 'ms'", [(1000,)]),
        ("SELECT elapsed * 1000 FROM '*/ms.parquet' UNION SELECT elapsed FROM '*/us.parquet'", [(1_000_000,)]),
    ],
)
def test_units_that_are_not_mixed_are_accepted(query, expected):
    assert run_query(query) == expected


def test_unit_of_a_file_without_rows_is_ignored():
    pq.write_table(pq.ParquetFile("unit=us/us.parquet").read()[:0], "unit=us/us.parquet")
    assert run_query("SELECT elapsed FROM 'unit=*/*.parquet'") == [(1000,)]


def test_variable_is_refused_unless_its_filter_excludes_a_unit():
    setup = "SET VARIABLE longest = (SELECT max(elapsed) FROM 'unit=*/*.parquet' {});"
    with pytest.raises(PlanningError, match=ERROR_PATTERN):
        run_query("SELECT getvariable('longest')", setup.format(""))
    assert run_query("SELECT getvariable('longest')", setup.format("WHERE unit = 'ms'")) == [(1000,)]


def test_file_catalog_of_an_earlier_job_hides_no_unit(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    script = f"COPY (SELECT {{0}} FROM 'unit=*/*.parquet') TO '{tmp_path}/{{0}}' (FORMAT parquet)"
    cluster.run_request(JobRequest(script.format("id"), JobSettings()))
    with pytest.raises(PartitaError, match=ERROR_PATTERN):
        cluster.run_request(JobRequest(script.format("elapsed"), JobSettings()))


@pytest.mark.parametrize("operator", ["UNION", "INTERSECT"])
def test_variable_may_read_each_unit_with_its_own_filter(operator):
    rows = "FROM 'unit=*/*.parquet' WHERE unit ="
    query = f"SELECT elapsed * 1000 {rows} 'ms' {operator} SELECT elapsed {rows} 'us'"
    assert run_query("SELECT getvariable('elapsed')", f"SET VARIABLE elapsed = ({query});") == [(1_000_000,)]


@pytest.mark.parametrize("condition", ["unit != 'xs'", "true"])
def test_variable_is_refused_if_one_of_its_scans_has_both_units(condition):
    shutil.copytree("unit=ms", "unit=xs")
    scans = [f"(SELECT elapsed FROM 'unit=*/*.parquet' WHERE {item})" for item in ("unit = 'xs'", condition)]
    with pytest.raises(PlanningError, match="is a duration in"):
        run_query("SELECT 1", f"SET VARIABLE total = (SELECT count(*) FROM {' JOIN '.join(scans)} USING (elapsed));")
