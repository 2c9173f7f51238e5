import duckdb
import pytest

from partita.duckdb_adapter.binder import Binder


@pytest.fixture
def binder():
    with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as connection:
        yield Binder(connection)
