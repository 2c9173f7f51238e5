import random
from pathlib import Path
from unittest import mock

import duckdb
import pytest

from partita.model.errors import PermanentTaskError
from tests.fuzz.case import Query
from tests.fuzz.catalog import CatalogGenerator, load_functions
from tests.fuzz.comparison import describe_difference
from tests.fuzz.differential import DifferentialCheck
from tests.fuzz.expressions import UNGUARDED
from tests.fuzz.generators import GENERATOR_NAMES, SEEDS_PER_DATASET
from tests.fuzz.scaling import find_definitions

# Every other seed must match.
REFUSED_SEEDS = {
    "scalars": {0, 10, 12},
    "aggregates": {3},
    "windows": {17},
    "joins": {0, 7, 12, 18},
    "outputs": {1},
    "nesting": {8, 17},
    "recursions": {1, 2, 11, 16, 20},
    "variables": {6},
}
DATA_ERROR_SEEDS = {"recursions": {15}}
SEED_COUNTS = {"orders": 8, "anchors": 8, "pipelines": 8, "variables": 8, "groups": 4}


@pytest.mark.parametrize("generator_name", GENERATOR_NAMES)
def test_random_queries_match_duckdb(tmp_path: Path, generator_name: str) -> None:
    check = DifferentialCheck(generator_name, 0, tmp_path)
    for seed in range(SEED_COUNTS.get(generator_name, SEEDS_PER_DATASET)):
        outcome = check.check_seed(seed)
        is_known_refusal = outcome.status.startswith("refused") and seed in REFUSED_SEEDS.get(generator_name, ())
        expected_status = "data_error" if seed in DATA_ERROR_SEEDS.get(generator_name, ()) else "matched"
        assert outcome.status == expected_status or is_known_refusal, (
            f"{seed=}: {outcome.detail}\n{outcome.reproduction}"
        )


@pytest.mark.parametrize(
    ("generator_name", "seed"),
    [
        pytest.param("joins", 58500976, id="a subquery's error() in a TRY"),
        pytest.param("nesting", 58600010, id="a deferred error in a TRY"),
        pytest.param("parquet", 79102189, id="selected pages in DuckDB with filename"),
        pytest.param("outputs", 920045, id="a summary below the projection of a fetch"),
        pytest.param("scripts", 200296, id="a selected value that another aggregate reads in a divided step"),
    ],
)
def test_seed_that_found_a_fault_matches_duckdb(tmp_path: Path, generator_name: str, seed: int) -> None:
    outcome = DifferentialCheck(generator_name, seed // SEEDS_PER_DATASET, tmp_path).check_seed(seed)
    assert outcome.status == "matched", outcome.detail


def test_csv_refusal_needs_a_contradicting_option(tmp_path: Path) -> None:
    seed = 10222
    check = DifferentialCheck("text", seed // SEEDS_PER_DATASET, tmp_path)
    assert check.check_seed(seed).status == "lossy_input"
    with mock.patch("tests.fuzz.files.FileGenerator._contradicts_dialect", return_value=False):
        assert check.check_seed(seed).status == "failed"


def test_refusal_of_doubled_backslashes_is_lossy_input(tmp_path: Path) -> None:
    seed = 140100583
    assert DifferentialCheck("text", seed // SEEDS_PER_DATASET, tmp_path).check_seed(seed).status == "lossy_input"


@pytest.mark.parametrize("row", ['"a",b', r'"a",b\\c', r'"a\\b","c\d"', r'"a\\b","c""d"'])
def test_refusal_of_doubled_backslashes_needs_them_in_the_file(tmp_path, monkeypatch, row):
    (path := tmp_path / "input.csv").write_text(f"x,y\n{row}\n")
    check = DifferentialCheck("text", 0, tmp_path)
    message = f"input file {path} is unusable: the backslashes of its quoted values are all doubled"
    monkeypatch.setattr(check, "_generate_valid_query", lambda _: Query("", f"FROM read_csv('{path}')"))
    monkeypatch.setattr(check, "_run_job", mock.Mock(side_effect=PermanentTaskError(message)))
    assert check.check_seed(1).status == "failed"


@pytest.mark.parametrize(
    ("expected", "files", "difference"),
    [
        ("VALUES (1), (2)", ["VALUES (1)", "VALUES (2::BIGINT)"], "the columns of 1.parquet"),
        ("VALUES (1), (1), (2)", ["VALUES (1), (2)", "VALUES (2)"], "1 missing rows"),
        ("VALUES (1), (2)", ["VALUES (2)", "VALUES (1)"], "2 missing rows"),
        ("SELECT INTERVAL 1 MONTH AS a", ["SELECT INTERVAL 30 DAY AS a"], "1 missing rows"),
        ("SELECT ['NULL'] AS a", ["SELECT [NULL::VARCHAR] AS a"], "1 missing rows"),
    ],
)
def test_comparison_detects_a_difference(tmp_path: Path, expected: str, files: list[str], difference: str) -> None:
    with duckdb.connect() as connection:
        connection.execute(f"COPY ({expected}) TO '{tmp_path}/expected' (FORMAT parquet)")
        for index, rows in enumerate(files):
            connection.execute(f"COPY ({rows}) TO '{tmp_path}/{index}.parquet'")
        query = Query("", expected, is_ordered=True, is_exact=True)
        assert describe_difference(connection, query, tmp_path / "expected", tmp_path).startswith(difference)


def test_every_aggregate_and_window_function_gets_valid_arguments(tmp_path: Path) -> None:
    functions = {name: overloads for name, overloads in load_functions().items() if overloads[0].kind != "scalar"}
    with duckdb.connect(config={"threads": 1}) as connection:
        generator = CatalogGenerator(connection, tmp_path, random.Random(0))
        uncalled_names = [name for name, overloads in functions.items() if not generator.find_call(overloads)]
    assert uncalled_names == ["combine_aggr", "variant_group_object"]  # They need an exported state, and unique keys.


def test_patching_a_missing_constant_is_an_error() -> None:
    with pytest.raises(LookupError, match="_ABSENT_BYTES"):
        find_definitions(("_ABSENT_BYTES",))


@pytest.mark.parametrize(("value", "status"), [("1", "failed"), ("x", "data_error")])
@pytest.mark.parametrize("is_in_setup", [False, True])
def test_cast_error_is_tolerated_only_if_duckdb_fails_without_its_optimizer(
    tmp_path, monkeypatch, value, status, is_in_setup
):
    check = DifferentialCheck("joins", 0, tmp_path)
    sql = f"SELECT id FROM (SELECT 1 AS id, {UNGUARDED}(text::INTEGER) FROM (VALUES ('{value}')) t(text))"
    query = Query(f"CREATE TABLE ids AS {sql};", "FROM ids") if is_in_setup else Query("", sql)
    monkeypatch.setattr(check, "_generate_valid_query", lambda _: query)
    monkeypatch.setattr(check, "_run_job", mock.Mock(side_effect=PermanentTaskError("Conversion Error")))
    assert check.check_seed(1).status == status
