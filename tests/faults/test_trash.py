"""The workers empty the trash while the driver's own removals make no progress."""

import os
import sys

from tests.faults.test_busy_driver import RUN_MODULE
from tests.storage.test_trash import create_discarded_directory
from tests.support.cluster import Cluster, wait_until

WITHOUT_OWN_REMOVALS = """
from partita.driver import coordinator, removal_orders
coordinator._TRASH_POLL_SECONDS = 3600
coordinator.ROUND_SECONDS = removal_orders.ROUND_SECONDS = 0.2
"""


def test_remaining_worker_removes_the_files_of_a_paused_one(cluster: Cluster) -> None:
    cluster.python_command = [sys.executable, "-c", WITHOUT_OWN_REMOVALS + RUN_MODULE]
    cluster.start_driver()
    cluster.python_command = [sys.executable]
    workers = [cluster.start_worker() for _ in range(2)]
    cluster.wait_for_workers(2)
    workers[0].pause()
    directory = create_discarded_directory(cluster.storage, [f"{index}.exchange" for index in range(20)])
    wait_until(lambda: not os.listdir(directory), "the workers remove the files")
    workers[0].resume()
