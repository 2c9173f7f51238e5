"""Pins one dialect and one schema for a call of read_csv, from the starts of its first files."""

import dataclasses
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import islice

from msgspec.structs import replace

from partita.duckdb_adapter.error_texts import PATH_ERRNOS
from partita.duckdb_adapter.reader_options import LISTING_OPTIONS
from partita.duckdb_adapter.reader_sql import format_type_struct
from partita.formats.csv.chunks import CHUNK_BYTES
from partita.formats.csv.detection import detect_dialect, extend_union
from partita.formats.csv.dialect import Dialect, format_dialect_options
from partita.formats.csv.layout import check_delimiter, find_layout
from partita.formats.csv.options import CONVERSION_OPTIONS, StatedOptions
from partita.formats.csv.quoting import check_quoting, detect_later_quoting, has_doubled_quotes
from partita.formats.csv.reader import CsvReader
from partita.formats.csv.sniffer import FORMAT_OPTIONS, detect_types, find_ambiguous_columns, list_typed_names
from partita.formats.schema import ResolvedSchema, bind_schema
from partita.ir.quoting import quote_string
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.identifiers import fold_case
from partita.model.plan import RefusedField

_DEFAULT_FILE_COUNT = 10
_DEFAULT_ROW_COUNT = 20_480
_MIN_ROW_COUNT = 2048
"""Of each file. All three are DuckDB's."""
_MAX_BAD_FILE_COUNT = 32
_BATCH_BYTES = 4 * CHUNK_BYTES


def resolve_csv_schema(stated: StatedOptions, paths: Sequence[str]) -> ResolvedSchema:
    """Leaves bad files to the snapshot, which reports or skips them. Raises PlanningError if no file is usable."""
    sampler = _Sampler(stated, paths)
    dialect = sampler.detect_dialect()
    options = stated.select_texts(*CONVERSION_OPTIONS, *LISTING_OPTIONS - {"union_by_name"}, "columns")
    reasons: dict[str, str] = {}
    if not dialect.header_names:  # No file has a record.
        dialect = replace(dialect, header_names=("",) * max(len(stated.names), 1))
        columns = ", ".join(f"{quote_string(name)}: 'VARCHAR'" for name in stated.names or ["column0"])
        options.setdefault("columns", f"{{{columns}}}")
    elif stated.detects:
        result = detect_types(stated, dialect, sampler.read_batches(dialect))
        if unknown_names := list_typed_names(stated, result.columns) - {
            fold_case(item.name) for item in result.columns
        }:
            raise PlanningError(f'the read_csv option types names "{min(unknown_names)}", which is no column')
        options.setdefault("columns", format_type_struct(result.columns))
        options |= {FORMAT_OPTIONS[sql_type]: quote_string(text) for sql_type, text in result.formats.items()}
        reasons = find_ambiguous_columns(stated, dialect, result, partial(sampler.read_batches, dialect))
    schema = bind_schema(stated.connection, "csv", paths, paths[:1], options | {"auto_detect": "false"})
    refused_fields = tuple(
        RefusedField((fold_case(name),), f'column "{name}" is ambiguous: {reason}') for name, reason in reasons.items()
    )
    options = format_dialect_options(dialect) | schema.options | stated.select_texts("types")
    return dataclasses.replace(schema, options=options, refused_fields=schema.refused_fields + refused_fields)


class _Sampler:
    def __init__(self, stated: StatedOptions, paths: Sequence[str]) -> None:
        self._stated = stated
        self._paths = paths
        file_count = stated.evaluate("files_to_sniff", "BIGINT") or _DEFAULT_FILE_COUNT
        self._file_count = len(paths) if stated.is_union or file_count < 0 else file_count
        row_count: int = stated.evaluate("sample_size", "BIGINT") or _DEFAULT_ROW_COUNT
        self._row_count = max(row_count, _MIN_ROW_COUNT) if row_count > 0 else sys.maxsize
        self._errors: dict[str, str] = {}
        """By the path of a bad file."""

    def detect_dialect(self) -> Dialect:
        """Uses the first file that has rows, and for a union several columns. The result may lack header_names."""
        stated, dialects = self._stated, list[tuple[bool, Dialect]]()
        base = stated.build_dialect()
        for path in self._iterate_paths():
            with self._record_error(path):
                if found := detect_dialect(path, stated, base):
                    dialect, has_rows = found
                    dialects.append((has_rows and bool(dialect.delim or not stated.is_union), dialect))
            if dialects and (dialects[-1][0] or len(dialects) == _DEFAULT_FILE_COUNT):
                break
        if not dialects:
            self._raise_first_error()
            return base
        dialect = max(dialects, key=lambda item: item[0])[1]
        if stated.detects_quoting and dialect.escape == '"':
            dialect = detect_later_quoting(self._open_readers(dialect), dialect)
        if dialect.match_by == "union":
            dialect = replace(dialect, header_names=())
            for path in self._iterate_paths():
                with self._record_error(path):
                    dialect = extend_union(path, stated, dialect)
        dialect = self._order_columns(dialect) if dialect.match_by == "name" else dialect
        return self._confirm_quoting(dialect) if stated.detects_quoting else dialect

    def read_batches(self, dialect: Dialect) -> Iterator[bytes]:
        """Yields the sampled rows. Only a union has batches of several files. The last batch may be empty."""
        batch, file_count = bytearray(), 0
        for path in self._iterate_paths():
            with self._record_error(path):
                reader = CsvReader(path, dialect)
                if self._stated.checks_delimiter:
                    check_delimiter(reader.head, dialect)
                for index, rows in enumerate(self._read_rows(reader)):
                    if len(batch) >= _BATCH_BYTES or (batch and not index and not self._stated.is_union):
                        yield bytes(batch)
                        batch.clear()
                    batch += rows
                file_count += bool(reader.head.records)
            if file_count == self._file_count:
                break
        if not file_count and not batch:
            self._raise_first_error()
        yield bytes(batch)

    def _confirm_quoting(self, dialect: Dialect) -> Dialect:
        """Records a proof of the detected quoting, and the small files that contradict it."""
        paths = list(islice(self._iterate_paths(), _DEFAULT_FILE_COUNT))
        for path in paths if dialect.escape == '"' else ():
            with self._record_error(path):
                if not dialect.has_doubled_quotes and has_doubled_quotes(CsvReader(path, dialect)):
                    dialect = replace(dialect, has_doubled_quotes=True)
        for path in paths:
            with self._record_error(path):
                if (reader := CsvReader(path, dialect)).is_head_whole:  # The snapshot checks larger files.
                    check_quoting(reader, dialect)
        return dialect

    def _order_columns(self, dialect: Dialect) -> Dialect:
        """Follows the first header, as DuckDB does, even if detection used a later file."""
        for path in self._paths[:_MAX_BAD_FILE_COUNT]:
            with self._record_error(path):
                if (head := CsvReader(path, dialect).head).records:
                    pairs = zip(find_layout(head, dialect).field_indexes, dialect.header_names, strict=True)
                    return replace(dialect, header_names=tuple(name for _, name in sorted(pairs)))
        return dialect

    def _open_readers(self, dialect: Dialect) -> Iterator[CsvReader]:
        for path in islice(self._iterate_paths(), _DEFAULT_FILE_COUNT):
            with self._record_error(path):
                yield CsvReader(path, dialect)

    def _read_rows(self, reader: CsvReader) -> Iterator[bytes]:
        remaining_count = self._row_count
        for piece in reader.read_pieces():
            ends = list(islice(reader.head.grammar.iterate_row_ends(piece), remaining_count))
            yield piece[: ends[-1]] if ends else b""
            if not (remaining_count := remaining_count - len(ends)):
                break

    def _iterate_paths(self) -> Iterator[str]:
        """Stops after many bad files, which suggest a wrong option."""
        for index, path in enumerate(self._paths):
            if index == _MAX_BAD_FILE_COUNT and self._errors.keys() >= set(self._paths[:index]):
                break
            if path not in self._errors:
                yield path

    @contextmanager
    def _record_error(self, path: str) -> Iterator[None]:
        try:
            yield
        except ValueError as error:
            self._errors[path] = str(error)
        except OSError as error:
            if error.errno and error.errno not in PATH_ERRNOS:
                raise StorageUnavailableError(f"cannot read {path}: {error.strerror}") from error
            self._errors[path] = error.strerror or str(error)

    def _raise_first_error(self) -> None:
        for path, message in self._errors.items():
            raise PlanningError(f"input file {path} is unusable: {message}")
