"""The checks that each input file passes before a query reads it."""

from abc import ABC, abstractmethod
from collections.abc import Mapping

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.formats.hive import StoredKeyError, format_key_mismatch, parse_partitions
from partita.ir.quoting import quote_identifier
from partita.model.duration_units import DurationField
from partita.model.identifiers import fold_case
from partita.model.plan import Source

EXAMPLE_LENGTH = 60
"""Of a value in an error message."""


class FileChecker(ABC):
    """Checks files of one source. Its methods raise ValueError for a defect, and OSError if storage fails."""

    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        self.duration_fields: list[DurationField] = []
        """Of the files that have passed check_client_file, which the caller must compare."""
        self._connection = connection
        self._source = source

    @abstractmethod
    def check_file(self, path: str, decompressed_path: str | None = None) -> bool:
        """Returns whether the file's schema alone shows that reading it with the source's changes no used value.

        The caller has verified the compressed stream of a text file, and may pass a local copy of its content.
        """

    @abstractmethod
    def check_client_file(self, path: str) -> None:
        """Checks a file of SET VARIABLE, also for the damage that a task would find, since no task reads it."""

    @abstractmethod
    def check_stored_keys(self, path: str) -> bool:
        """Makes only the check of check_file that raises StoredKeyError, and reads no more than that needs.

        Returns whether the file's schema alone shows that it stores no used hive key.
        """

    def _check_hive_keys(self, path: str, stored_call: str, fields: Mapping[str, DuckDBPyType] | None = None) -> bool:
        """stored_call reads path without its hive keys, and has fields. Returns whether those include a used key."""
        if not (keys := self._list_used_keys(path)):
            return False
        types = {fold_case(name): str(item) for name, item in (fields or self._bind_fields(stored_call)).items()}
        stored_keys = [key for key in keys if fold_case(key) in types]
        for key in stored_keys:
            name, condition = quote_identifier(key), format_key_mismatch(key, keys[key], types[fold_case(key)])
            sql = f"SELECT {name}::VARCHAR FROM {stored_call} WHERE {condition} LIMIT 1"
            for (value,) in self._connection.execute(sql).fetchall():
                raise StoredKeyError(
                    f'column "{key}" holds {value[:EXAMPLE_LENGTH]!r}, which the directory {key}={keys[key]} would '
                    "replace. Pass hive_partitioning = false to read the stored values."
                )
        return bool(stored_keys)

    def _bind_fields(self, call: str) -> dict[str, DuckDBPyType]:
        relation = self._connection.sql(f"FROM {call}")
        return dict(zip(relation.columns, relation.types, strict=True))

    def _list_used_keys(self, path: str) -> dict[str, str]:
        """Returns the hive keys of path that can affect the result. In a Delta table, the log decides their values."""
        source = self._source
        if source.table_path or source.options.get("hive_partitioning") != "true":
            return {}
        return {key: value for key, value in parse_partitions(path).items() if source.field_usage.includes([key])}

    def _list_used_names(self) -> set[str]:
        """Returns the lower-case names of the stored columns that can affect the result."""
        source, paths = self._source, self._source.field_usage.paths
        names = {fold_case(column.name) for column in source.columns} if paths is None else {path[0] for path in paths}
        return names - set(map(fold_case, source.generated_column_names))
