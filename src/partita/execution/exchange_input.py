"""An exchange as the input relation of a stage."""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial

import pyarrow as pa

from partita.execution.arrow.batches import concatenate_batches, group_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.fingerprint import Digests, checksum_exchange_rows, checksum_rows, digest_rows
from partita.execution.arrow.string_views import apply_view_types, is_text_field
from partita.execution.context import TaskContext
from partita.execution.exchange.format import ROUTING_KEY_FIELD, get_routing_keys
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.ledger import ScanCheck, check_equal, checksum_batches
from partita.execution.narrow_query import IndexedRelation, NarrowResult
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.session import Session
from partita.execution.spill import ValueFile
from partita.model import thresholds
from partita.model.errors import IntegrityError
from partita.model.ledger import RowSetChecksum
from partita.model.plan import ALL_KEYS, Column, Exchange, ExchangeInput, FetchInput, KeyRange, NarrowQuery
from partita.model.task import ExchangeFile


def open_exchange(
    exchange: Exchange,
    files: Sequence[ExchangeFile],
    key_range: KeyRange,
    session: Session,
    context: TaskContext,
    reader_count: int = 1,
) -> ExchangeReader:
    schema = session.get_cursor("stage").get_transport(exchange.columns).schema.insert(0, ROUTING_KEY_FIELD)
    return ExchangeReader(files, key_range, schema, context, session.tail_cache, reader_count)


def open_input(item: ExchangeInput | FetchInput, pipeline: Pipeline) -> ExchangeReader:
    exchange, files = pipeline.plan.exchanges[item.exchange_index], pipeline.task.exchange_files[item.relation]
    key_range = ALL_KEYS if item.is_broadcast else pipeline.task.key_range
    reader = open_exchange(exchange, files, key_range, pipeline.session, pipeline.context, len(pipeline.stage.inputs))
    return pipeline.stack.enter_context(reader)


def define_constant_macros(item: ExchangeInput, reader: ExchangeReader, cursor: Cursor) -> None:
    """The macros belong to the database, so every cursor sees them. Hexadecimal text can hold a NUL character."""
    for macro_name, column_name in item.constant_macros:
        texts = [text for batch in reader.read_batches(ALL_KEYS) for text in batch[column_name].to_pylist()]
        (text,) = texts or [None]  # A filter on the variable may have removed its row.
        value = "NULL" if text is None else f"system.main.decode(system.main.unhex('{text.encode().hex()}'))"
        cursor.connection.execute(f"CREATE OR REPLACE MACRO {macro_name}() AS CAST({value} AS VARCHAR)")


class ExchangeSlice:
    """The rows of a reader in one key range. DuckDB may scan them any number of times, and may stop a scan early."""

    def __init__(
        self,
        reader: ExchangeReader,
        columns: tuple[Column, ...],
        key_range: KeyRange,
        cache_limit_bytes: int,
        value_files: Mapping[str, ValueFile],
    ) -> None:
        """A slice of at most cache_limit_bytes is read from storage only once."""
        self.columns = columns
        self.value_files = value_files
        """By column name. The batches hold references to these files in place of the values."""
        self._reader = reader
        self._key_range = key_range
        self.estimated_row_count = reader.estimate_row_count(key_range)
        self.size_bytes = reader.estimate_size(key_range)
        is_narrow = self.size_bytes <= thresholds.NARROW_ROW_BYTES * self.estimated_row_count
        text_names = {field.name for field in reader.schema if is_text_field(field)}
        self._view_names = set() if is_narrow or value_files else text_names
        """String views are combined and selected without a copy of their text."""
        self._group_bytes = thresholds.NARROW_BLOCK_GROUP_BYTES if is_narrow else thresholds.WIDE_BLOCK_GROUP_BYTES
        if not is_narrow and (value_files or any(map(pa.types.is_nested, reader.schema.types))):
            self._group_bytes = 0
        self._should_cache = self.size_bytes <= cache_limit_bytes
        self._cached_batches: list[pa.RecordBatch] | None = None
        self._narrow_result: NarrowResult | None = None
        self._checksum: RowSetChecksum | None = None
        self.is_view_exhausted = False

    def define_view(self, cursor: Cursor, relation: str, row_weight: float, checks_sequence: bool) -> None:
        """DuckDB's estimate of the row count is multiplied by row_weight."""
        row_count, schema = round(self.estimated_row_count * row_weight), self._build_schema(cursor, self.columns)
        cursor.define_stream_view(
            relation, self.columns, self.read_batches, row_count, schema, checks_sequence, self._check_view
        )

    def apply_narrow_query(self, query: NarrowQuery, relation: str, pipeline: Pipeline, batch_row_count: int) -> None:
        """Restricts or extends the rows of read_batches. Its columns are spilled, because they can be of any size."""
        cursor, names = pipeline.session.get_cursor("narrow"), {name: name for name in self._reader.schema.names}
        schema = self._build_schema(cursor, self.columns)
        output_names = [*names, *(column.name for column in query.columns)]
        rows = IndexedRelation(
            relation, self.columns, schema, self.estimated_row_count, self._digest_batches, names, output_names
        )
        self._narrow_result = NarrowResult(query, rows, cursor, pipeline, None, batch_row_count * bool(query.columns))
        self.estimated_row_count = self._narrow_result.checksum.row_count
        self.columns += query.columns

    def read_batches(self) -> Batches:
        batches = self._read_all_batches()
        return self._narrow_result.join_rows(batches) if self._narrow_result else batches

    def get_scan_check(self) -> ScanCheck:
        names = [ROUTING_KEY_FIELD.name, *(column.name for column in self.columns)]
        if result := self._narrow_result:
            report = partial(check_equal, "joining a narrow query to its exchange gave", expected=result.checksum)
            return report, lambda rows: checksum_rows(rows.select(names))
        if self.value_files or self._cached_batches is not None:  # They have been checksummed.
            return self._check_row_count, lambda rows: RowSetChecksum(len(rows))
        return self._record_scan, lambda rows: checksum_exchange_rows(rows.select(names))

    def finish(self) -> RowSetChecksum:
        """Returns the checksum of the stored rows, which it reads if no scan was complete. Releases the cache."""
        if self._checksum is None:
            deque(self._digest_batches(), 0)
        self._cached_batches = self._narrow_result = None
        self.value_files = {}
        assert self._checksum is not None
        return self._checksum

    def _check_view(self, batches: Iterable[pa.RecordBatch]) -> Batches:
        yield from checksum_batches(batches, *self.get_scan_check())
        self.is_view_exhausted = True

    def _check_row_count(self, checksum: RowSetChecksum) -> None:
        check_equal("the cached rows of an exchange are", checksum.row_count, (self._checksum or checksum).row_count)

    def _record_scan(self, checksum: RowSetChecksum) -> None:
        self._checksum = self._checksum or checksum
        check_equal("reading an exchange again gave", checksum, self._checksum)

    def _digest_batches(self) -> Iterator[tuple[pa.Table, Digests]]:
        """Without value files, these digests also give the checksum of the stored rows."""
        checksum = RowSetChecksum()
        for batch in self._read_all_batches():
            checksum += checksum_exchange_rows(batch, digests := digest_rows(batch))
            yield pa.Table.from_batches([batch]), digests
        if not self.value_files:
            self._record_scan(checksum)

    def _read_all_batches(self) -> Batches:
        """Yields the same rows in the same order every time."""
        if self._cached_batches is not None:
            yield from self._cached_batches
            return
        groups = group_batches(self._reader.read_batches(self._key_range), self._group_bytes)
        batches: Batches = (concatenate_batches(group, self._view_names) for group in groups)
        if self.value_files:
            batches = checksum_batches(batches, self._record_scan, measure=checksum_exchange_rows)
        for column_name, file in self.value_files.items():
            batches = file.store_values(batches, column_name)
        cached_batches = []
        for batch in batches:
            if (keys := get_routing_keys(batch)).min() < self._key_range.start or keys.max() >= self._key_range.end:
                raise IntegrityError(f"an exchange returned rows outside {self._key_range}")
            if self._should_cache:
                cached_batches.append(batch)
            yield batch
        if self._should_cache:
            self._cached_batches = cached_batches

    def _build_schema(self, cursor: Cursor, columns: tuple[Column, ...]) -> pa.Schema:
        return apply_view_types(cursor.get_transport(columns).schema, self._view_names)
