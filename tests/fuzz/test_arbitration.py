"""The arbitration accepts an output only if plain DuckDB can return it."""

import duckdb
import pytest

from tests.fuzz.arbitration import is_internal_error_of_file, matches_other_row_order, matches_simpler_plan
from tests.fuzz.case import Query


def write_value(path, text, type_name="DOUBLE"):
    path.parent.mkdir(parents=True, exist_ok=True)
    duckdb.execute(f"COPY (SELECT '{text}'::{type_name} AS x) TO '{path}' (FORMAT parquet)")


@pytest.mark.parametrize(("actual", "is_accepted"), [("nan", True), ("-inf", False), ("1", False)])
def test_other_row_order_explains_only_special_values_that_duckdb_returns(tmp_path, actual, is_accepted):
    query = Query("", "", reordered_forms=tuple(f"SELECT '{text}'::DOUBLE AS x" for text in ("1", "nan")))
    write_value(tmp_path / "expected", "inf")
    write_value(tmp_path / "actual/0.parquet", actual)
    assert matches_other_row_order(query, tmp_path / "expected", tmp_path / "actual", tmp_path) == is_accepted
    write_value(tmp_path / "actual/0.parquet", actual, "FLOAT")
    assert not matches_other_row_order(query, tmp_path / "expected", tmp_path / "actual", tmp_path)


@pytest.mark.parametrize(("actual", "is_accepted"), [("-0.0", True), ("1", False)])
def test_simpler_plan_explains_only_the_right_value(tmp_path, actual, is_accepted):
    sql = "SELECT arg_max([v], k)[1] AS x FROM (VALUES ('-0.0'::DOUBLE, 2), (1, 1)) t(v, k)"
    write_value(tmp_path / "actual/0/0.parquet", actual)
    assert matches_simpler_plan(Query("", sql, is_exact=True), tmp_path / "actual", tmp_path) == is_accepted


def test_internal_error_on_a_readable_file_is_unexplained(tmp_path):
    write_value(tmp_path / "0.parquet", "1")
    assert not is_internal_error_of_file(f"DuckDB failed on input file {tmp_path}/0.parquet: INTERNAL Error: x")
