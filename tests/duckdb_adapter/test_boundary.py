"""The import contracts say who may import DuckDB. This checks that those modules use only its public interface."""

import re
from pathlib import Path

import partita

INTERNALS = re.compile(
    r"duckdb\._[a-z]|\b_duckdb\b|(connection|database)\._[a-z]|json_(de)?serialize_|"
    r"ArrowScanSource|PRAGMA |SET (en|dis)able|"
    r'"(Binder|Conversion|IO|Invalid|Invalid Input|Out of Memory) Error'
)


def test_only_the_adapter_names_private_interfaces_and_error_texts():
    root = Path(partita.__file__).parent
    paths = [path.relative_to(root) for path in root.rglob("*.py") if INTERNALS.search(path.read_text())]
    assert paths and not [path for path in paths if path.parts[0] != "duckdb_adapter"]
