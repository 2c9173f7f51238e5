import secrets

import pytest

from tests.support.object_store import BUCKET, FaultProxy, is_in_namespace, start_minio

collect_ignore = [] if is_in_namespace() else ["cases"]


@pytest.fixture(scope="session")
def running_proxy(tmp_path_factory):
    with start_minio(tmp_path_factory.mktemp("minio")), FaultProxy() as proxy:
        yield proxy
        proxy.shutdown()


@pytest.fixture
def proxy(running_proxy):
    yield running_proxy
    running_proxy.reset()


@pytest.fixture
def url(proxy):
    """An empty prefix."""
    return f"s3://{BUCKET}/{secrets.token_hex(4)}"
