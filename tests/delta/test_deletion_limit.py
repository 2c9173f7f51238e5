"""--max-deleted-rows does not count the rows that a refresh only writes again."""

import pytest

from partita.model.errors import PlanningError


@pytest.fixture
def crawl_with_foreign_file(crawl):
    """Another job has appended tonight's 900 rows, so their file has no identities."""
    crawl.run_job()
    crawl.write_pages("o", "range(2000, 3000)")
    crawl.plan_job(f"{crawl.query} AND id >= 2000", append=True).commit()
    return crawl


def test_rows_of_a_replaced_file_are_not_deleted(crawl_with_foreign_file):
    change = crawl_with_foreign_file.run_job(max_deleted_percent=0)
    assert (change.operation, change.reused_row_count, change.row_count) == ("refresh", 1800, 2700)


@pytest.mark.parametrize("condition", ["id < 2900", "id >= 100"], ids=["replaced file", "compared file"])
def test_deleted_rows_beside_replaced_ones_count(crawl_with_foreign_file, condition):
    with pytest.raises(PlanningError, match="would delete 90 of the 2,700 rows"):
        crawl_with_foreign_file.run_job(f"{crawl_with_foreign_file.query} AND {condition}", max_deleted_percent=3)
