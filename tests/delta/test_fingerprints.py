"""Which changes of a script keep the retained runs of its scans."""

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.model.version import RESULT_VERSION
from partita.planner.planner import plan_job

NEWEST = "QUALIFY row_number() OVER (PARTITION BY url_decode(url) ORDER BY id DESC) = 1"


def list_retentions(crawl, query):
    script = parse_script(f"COPY ({query}) TO '{crawl.table_path}' (FORMAT parquet)")
    plan = plan_job(script, JobSettings(table=TableOptions()), has_state_directory=True).plan
    return [stage.retention for stage in plan.stages if stage.description.startswith("scan")]


def test_result_version_was_reviewed_for_this_engine():
    """Increment RESULT_VERSION if the new DuckDB changes any function's result, including that of hash()."""
    assert (duckdb.__version__, RESULT_VERSION) == ("2.0.1", 4)


@pytest.mark.parametrize(
    "template",
    [
        "FROM {source} WHERE id > {0}",
        "FROM {source} AS alias{0} WHERE id > {0} AND part = 1 {newest}",
        "FROM {source} WHERE length(nfc_normalize(text)) / strlen(text) BETWEEN 0 AND {0} {newest}",
        "FROM {source} WHERE date_diff('day', DATE '2000-01-01' + id::INTEGER, now()) <> {0} {newest}",
        "FROM {source} ANTI JOIN (VALUES ({0})) AS t(id) USING (id) {newest}",
        "FROM (FROM {source} UNION ALL FROM {source}) WHERE id > {0} {newest}",
        "FROM (FROM {source} {newest}) WHERE id > {0} QUALIFY rank() OVER (PARTITION BY md5(text) ORDER BY id) = 1",
        "SELECT part, avg(strlen(text)) AS length FROM {source} GROUP BY part HAVING count(*) > {0}",
        "SELECT part, avg(strlen(text)) AS length FROM {source} WHERE id > {0} GROUP BY part",
    ],
)
def test_refresh_with_another_constant_has_the_scans_of_the_first_night(crawl, template):
    first_query, second_query = (template.format(value, source=crawl.source, newest=NEWEST) for value in (1, 2))
    expected = list_retentions(crawl, first_query)
    crawl.run_job(first_query)
    *actual, table_retention = list_retentions(crawl, second_query)
    assert actual == expected and all([*actual, table_retention])


def test_scans_with_other_filters_have_other_fingerprints(crawl):
    conditions = ("true", "part = 1", "part = 2", "part <> 1", "id = 1")
    retentions = [list_retentions(crawl, f"FROM {crawl.source} WHERE {text} {NEWEST}")[0] for text in conditions]
    assert len(set(retentions)) == len(conditions)
