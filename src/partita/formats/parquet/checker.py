"""Finds the damaged pages of a Parquet file, and the values that its source's schema would change."""

from collections.abc import Collection, Mapping

import pyarrow as pa
import pyarrow.parquet as pq
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.reader_sql import format_path_list
from partita.files.streams import open_stream
from partita.formats.parquet.calendar import FIRST_COMMON_VALUES, list_early_dates, list_legacy_types
from partita.formats.parquet.durations import list_duration_fields, select_used_durations
from partita.formats.schema_drift import Difference, DriftChecker
from partita.ir.quoting import quote_identifier
from partita.model.identifiers import fold_case

_BATCH_ROW_COUNT = 1024


class ParquetChecker(DriftChecker):
    schema_origin = "of the job"
    default_remedy = "Pass union_by_name = true, or select only the columns that the job needs."

    def check_file(self, path: str, decompressed_path: str | None = None) -> bool:
        call = self._format_own_call(path, {})
        fields = self._bind_fields(call)
        stores_key = self._check_hive_keys(path, call, fields)
        has_legacy_dates = self._check_calendar(path, call, fields)
        return self._check_values(call, fields) and not stores_key and not has_legacy_dates

    def check_client_file(self, path: str) -> None:
        if used_names := self._list_used_names():
            _verify_page_checksums(path, used_names)
            fields = list_duration_fields(path, _read_stored_schema(path))
            self.duration_fields += select_used_durations(fields, self._source)
        if used_names or self._list_used_keys(path):
            self.check_file(path)

    def check_stored_keys(self, path: str) -> bool:
        return not self._check_hive_keys(path, self._format_own_call(path, {}))

    def _check_calendar(self, path: str, call: str, fields: Mapping[str, DuckDBPyType]) -> bool:
        """Returns whether the file has used dates in Spark's legacy calendar."""

        def list_dates(type_ids: Collection[str]) -> list[tuple[tuple[str, ...], str]]:
            return [
                item
                for name, sql_type in fields.items()
                for item in list_early_dates(
                    f"file.{quote_identifier(name)}", (name,), sql_type, type_ids, self._is_used
                )
            ]

        if not list_dates(FIRST_COMMON_VALUES):
            return False
        sql = f"SELECT key, value FROM parquet_kv_metadata({format_path_list([path])})"
        if not (dates := list_dates(list_legacy_types(dict(self._connection.execute(sql).fetchall())))):
            return False
        select_list = ", ".join(f"any_value({value_sql})" for _, value_sql in dates)
        (values,) = self._connection.execute(f"SELECT {select_list} FROM {call} AS file").fetchall()
        for (field_path, _), value in zip(dates, values, strict=True):
            if value is not None:
                raise ValueError(
                    f'column "{".".join(field_path)}" would be read as {value}, but Spark wrote the file in its legacy '
                    "calendar, in which that is another date. Rewrite it with spark.sql.parquet."
                    "datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED."
                )
        return True

    def _list_differences(self, fields: Mapping[str, DuckDBPyType]) -> list[Difference]:
        return [] if self._source.table_path else super()._list_differences(fields)  # A table's log decides its types.


def _read_stored_schema(path: str) -> bytes | None:
    """Returns None for a file without rows, and for one whose footer only DuckDB can parse."""
    try:
        with open_stream(path) as stream:
            metadata = pq.read_metadata(stream)
    except (OSError, pa.ArrowException) as error:
        if isinstance(error, OSError) and error.errno:
            raise
        return None
    return (metadata.metadata or {}).get(b"ARROW:schema") if metadata.num_rows else None


def _verify_page_checksums(path: str, column_names: set[str]) -> None:
    """column_names are in lower case. Any other error of PyArrow proves no damage, since DuckDB reads more files."""
    try:
        with open_stream(path) as stream:
            file = pq.ParquetFile(stream, page_checksum_verification=True, buffer_size=1 << 20, pre_buffer=False)
            names = [name for name in file.schema_arrow.names if fold_case(name) in column_names]
            for _ in file.iter_batches(_BATCH_ROW_COUNT, columns=names):
                pass
    except (OSError, pa.ArrowException) as error:
        if "CRC" in str(error) or "GZip" in str(error):
            raise ValueError(f"a page fails its checksum ({error}). Restore the file.") from error
        if isinstance(error, OSError) and error.errno:
            raise
