import asyncio
import time
from unittest import mock

from partita.driver.active_driver import ActiveDriver
from partita.driver.selector import WorkerThrottlingSelector
from partita.model.job import EpochRecord, JobHistory
from partita.model.status import JobStatus
from partita.scheduler.commands import FailJob
from partita.scheduler.config import SchedulerConfig
from partita.storage.garbage_collection import collect_garbage
from partita.storage.mount import initialize_storage
from tests.support.jobs import create_job


def test_failure_is_dated_by_the_corrected_clock(tmp_path):
    storage = initialize_storage(tmp_path / "storage")
    create_job(storage, "job", tmp_path / "output")

    async def fail_job():
        with mock.patch("time.time", return_value=time.time() - 8 * 86_400):
            epoch = EpochRecord(1, "driver", "127.0.0.1", 0)
            driver = ActiveDriver(storage, epoch, SchedulerConfig(), WorkerThrottlingSelector())
        command = FailJob("job", JobHistory(), "no worker", driver.get_time(), JobStatus("job", "running"))
        driver._run_storage_command(command, uses_subprocess=False)

    asyncio.run(fail_job())
    assert collect_garbage(storage, time.time()).resumable_job_ids == ["job"]
