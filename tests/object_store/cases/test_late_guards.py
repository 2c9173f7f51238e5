"""The delayed write of a guard file does not reach a table that was created again."""

import pytest

from partita.storage.delta import log
from tests.object_store.cases.test_commit import WRITE_PATTERN, submit_append
from tests.object_store.cases.test_ended_jobs import assert_request_spares_a_new_table
from tests.support.cluster import Cluster, wait_until
from tests.support.command import write_pages
from tests.support.object_store import read_object


@pytest.mark.parametrize("name", [log.GUARD_NAME, log.GLOB_GUARD_PATH])
def test_guard_of_an_ended_job_spares_a_new_table(tmp_path, url, proxy, name):
    write_pages(path := tmp_path / "pages.parquet", 0)
    fault = proxy.add_fault(WRITE_PATTERN.format(name), "pause")
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver()
        cluster.start_worker()
        job = submit_append(cluster, query := f"FROM '{path}'", url)
        wait_until(fault.reached.is_set, f"the driver writes {name}")
        driver.kill()
        cluster.start_driver()
        assert cluster.wait_for_job(job).state == "committed"
    assert read_object(f"{url}/{name}") == log.GUARD_CONTENT
    assert_request_spares_a_new_table(fault, query, url, 1)
