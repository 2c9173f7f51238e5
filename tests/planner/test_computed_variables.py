"""A variable that the job computes acts as a constant in join keys, guards and regular expressions."""

import pytest

from partita.duckdb_adapter.variables import substitute_variables
from partita.model.settings import JobSettings
from tests.planner.tables import build_script, scale_sources
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

SETUP = """CREATE TABLE measured AS FROM languages;
SET VARIABLE step = (SELECT max(weight)::BIGINT FROM measured);
SET VARIABLE pattern = (SELECT string_agg(language, '|' ORDER BY weight) || '|' || chr(0) FROM measured);
SET VARIABLE missing = (SELECT max(language) FROM measured WHERE weight > 9);
"""
STEP = "getvariable('step')"


@pytest.fixture
def run_query(table_directory, tmp_path):
    def run(sql):
        variables = {"data": str(table_directory), "output": str(tmp_path / "output")}
        script = substitute_variables(build_script(SETUP + sql), variables)
        plan = run_script(script, JobSettings(task_size_bytes=4000), seed=1).plan
        assert assert_matches_duckdb(script, tmp_path / "output")
        return plan

    return run


@pytest.mark.parametrize(
    "rows",
    [
        f"pages p JOIN hosts h ON p.id = h.id + {STEP}",
        f"pages p FULL JOIN hosts h ON p.id - {STEP} = h.id * {STEP}",
        f"pages p RIGHT JOIN hosts h ON p.id + {STEP} = h.id",
        f"pages p, hosts h WHERE p.id - {STEP} = h.id * {STEP}",
        f"pages p ASOF JOIN (SELECT id, host_id FROM hosts) h ON p.host_id = h.host_id AND p.id >= h.id * {STEP}",
        f"pages p WHERE EXISTS (FROM hosts h WHERE h.id + {STEP} = p.id)",
    ],
)
def test_operand_with_a_variable_is_a_join_key(run_query, monkeypatch, rows):
    scale_sources(monkeypatch, lambda source: None if "languages" in source.description else 10**12)
    run_query(f"SELECT p.id FROM {rows}")


@pytest.mark.parametrize("bound", [f"{STEP} - 4", "(SELECT min(weight) - 1 FROM measured)"])
@pytest.mark.parametrize("other_input", ["", ", range(2) r(n), range(3) s(m) WHERE n = m AND m = h.id % 2"])
def test_filter_with_a_scalar_guards_the_cast_of_a_join_key(run_query, bound, other_input):
    table = f"CREATE TABLE checked AS SELECT id, code FROM pages WHERE meta.depth > {bound}"
    run_query(f"{table};\nSELECT c.id, name FROM checked c JOIN hosts h ON code::INTEGER = h.id{other_input}")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM pages WHERE NOT regexp_matches(language, '^(' || getvariable('pattern') || ')$')",
        "SELECT id, regexp_replace(language, getvariable('pattern'), '_') AS replaced FROM pages",
        "SELECT id, regexp_extract(language, getvariable('missing')) AS extracted FROM pages",
        "SELECT count(*) FROM pages WHERE regexp_matches(code, getvariable('pattern')) AND getvariable('pattern') = ''",
    ],
)
def test_variable_is_a_constant_pattern(run_query, query):
    plan = run_query(query)
    assert [stage for stage in plan.stages if "regexp_" in stage.sql and "__partita_constant_" in stage.sql]


def test_padded_variable_is_no_constant_pattern(run_query):
    patterns = "(SELECT id, getvariable('pattern') AS pattern FROM hosts)"
    run_query(f"SELECT id, regexp_matches(language, pattern) AS is_match FROM pages LEFT JOIN {patterns} USING (id)")


def test_variable_may_be_the_subject_of_between(run_query):
    step = f"{STEP}::BIGINT"
    run_query(f"SELECT id, {step} NOT BETWEEN 0 AND id AS is_outside FROM pages WHERE {step} BETWEEN host_id AND 9")


@pytest.mark.parametrize("rows", ["pages p WHERE", "pages p, hosts h WHERE h.id = p.id + {0}::INTEGER AND"])
def test_condition_on_a_variable_guards_its_cast(run_query, rows):
    query = f"SELECT count(*) FROM {rows} {{0}} SIMILAR TO '[0-9]+' AND p.id = {{0}}::INTEGER"
    run_query(query.format("getvariable('pattern')"))


@pytest.mark.parametrize("kind", ["LEFT", "ANTI"])
def test_comparison_of_two_variables_is_not_evaluated_without_a_matching_key(run_query, kind):
    condition = f"getvariable('pattern')::INTEGER = {STEP} AND p.id + {STEP} = h.id"
    rows = f"pages p {kind} JOIN (SELECT id + 1000000 AS id FROM hosts) h ON {condition}"
    run_query(f"SELECT count(p.id) AS row_count FROM {rows}")


@pytest.fixture
def prices_path(tmp_path):
    (path := tmp_path / "prices.csv").write_text("id,price\n1,2.50\n2,1.25\n")
    return path


@pytest.mark.parametrize(
    "query",
    [
        "SELECT price::INTEGER AS price, {step} AS step FROM '{path}'",
        "SELECT price::VARCHAR AS price FROM '{path}' WHERE id < {step}",
        "SELECT price * 2 AS price FROM '{path}' WHERE {step} IS NULL OR id = 1",
        "SELECT price::VARCHAR AS price FROM '{path}' WHERE {step} > 0",
        "SELECT price::VARCHAR AS price FROM '{path}' WHERE {step} IS NULL OR id < {step}",
    ],
)
def test_variable_acts_as_a_constant_beside_a_cast_of_a_csv_column(run_query, prices_path, query):
    run_query(query.format(step=STEP, path=prices_path))
