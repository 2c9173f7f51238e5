"""A name that a later refresh could not handle is refused when the table is created."""

import duckdb
import pytest

from partita.model.errors import PlanningError
from partita.model.plan import ROW_GROUP_ID_COLUMN


def test_input_column_cannot_replace_the_origin_of_a_row(crawl):
    path = crawl.directory / "reserved.parquet"
    duckdb.execute(f"COPY (SELECT *, 7::UBIGINT AS {ROW_GROUP_ID_COLUMN} FROM {crawl.source}) TO '{path}'")
    with pytest.raises(PlanningError, match="named like one of Partita's own"):
        crawl.plan_job(f"SELECT id, text, {ROW_GROUP_ID_COLUMN}::BIGINT AS group_id FROM '{path}'")


@pytest.mark.parametrize("name", ["is spam?", "a=b", "a/b"])
def test_partition_column_needs_a_hive_key(crawl, name):
    with pytest.raises(PlanningError, match="no hive key"):
        crawl.plan_job(f'SELECT id, part AS "{name}" FROM {crawl.source}', options=f', PARTITION_BY ("{name}")')
