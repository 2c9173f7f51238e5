"""--max-deleted-rows counts the rows of a file that a refresh removes without comparing them."""

import pytest

from partita.model.errors import PlanningError


def test_added_rows_do_not_offset_the_deletion_of_appended_rows(crawl):
    crawl.run_job()
    crawl.write_pages("o", "range(2000, 3000)")
    crawl.plan_job(f"{crawl.query} AND id >= 2000", append=True).commit()
    crawl.write_pages("o", "range(3000, 4000)")
    with pytest.raises(PlanningError, match="would delete 900 of the 2,700 rows"):
        crawl.run_job(max_deleted_percent=5)


def test_refresh_that_reuses_no_row_counts_the_decrease_of_the_row_count(crawl):
    crawl.run_job()
    for name in "mn":
        (crawl.directory / f"pages-{name}.parquet").unlink()
    crawl.write_pages("o", "range(200, 2000)")
    with pytest.raises(PlanningError, match="refresh would delete 180 of the 1,800 rows"):
        crawl.run_job(max_deleted_percent=5)
    assert crawl.run_job(max_deleted_percent=10).row_count == 1620
