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
