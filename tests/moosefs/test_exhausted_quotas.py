"""A job can end when it has used up a quota, although MooseFS counts each hard link against it."""

import re

import pytest

from partita.client.errors import OutcomeUnknownError
from partita.client.job import JobClient
from partita.model.job import Failure
from partita.storage.mount import initialize_storage
from partita.storage.reserve import write_reserved_decisions
from tests.support.jobs import create_job
from tests.support.known_issues import mark_known_issue
from tools.moosefs import get_skip_reason, run_local_moosefs

QUOTA_OPTIONS = {"inodes": "-I", "length": "-L"}
pytestmark = pytest.mark.skipif(bool(get_skip_reason()), reason=get_skip_reason() or "")


@pytest.fixture(scope="module")
def moosefs(tmp_path_factory):
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs")) as (service, paths):
        yield service, paths[0]


@pytest.fixture
def create_limited_job(moosefs, tmp_path):
    def create_limited_job(quota_name, usage_share):
        (directory := root / tmp_path.name).mkdir()
        write_reserved_decisions(storage := initialize_storage(directory / "storage"))
        store = create_job(storage, "job", directory / "output")
        usage = int(re.search(rf"{quota_name} *\| *(\d+)", service.run_tool("mfsgetquota", str(directory)))[1])
        service.run_tool("mfssetquota", QUOTA_OPTIONS[quota_name], str(int(usage * usage_share)), str(directory))
        return JobClient.open(storage, store.job_id)

    service, root = moosefs
    return create_limited_job


@pytest.mark.parametrize("quota_name", QUOTA_OPTIONS)
def test_job_fails_and_is_cancelled_at_its_quota(create_limited_job, quota_name):
    job = create_limited_job(quota_name, 1)
    assert job.store.commit_latest_decision(Failure("stalled", 1.0)).state == "failed"
    assert job.cancel() == "cancelled"


@mark_known_issue("no reserved file makes room for the link", raises=OutcomeUnknownError)
@pytest.mark.parametrize("quota_name", QUOTA_OPTIONS)
def test_job_is_cancelled_far_beyond_its_quota(create_limited_job, quota_name):
    assert create_limited_job(quota_name, 0.01).cancel() == "cancelled"


def test_refused_cancellation_names_the_remedy(create_limited_job):
    with pytest.raises(OutcomeUnknownError, match="raise the quota"):
        create_limited_job("length", 0.01).cancel()
