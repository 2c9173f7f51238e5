from pathlib import Path

import pytest

from tests.planner.tables import write_tables


@pytest.fixture(scope="session")
def table_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("tables")
    write_tables(directory)
    return directory
