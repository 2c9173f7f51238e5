"""A source as the input relation of a stage: scanned by DuckDB, or read as a stream of Arrow batches."""

import itertools
import resource
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa

from partita.duckdb_adapter.profile import read_probes
from partita.execution.arrow.batches import concatenate_batches, distribute_indexes
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.fingerprint import attach_digests, checksum_exchange_rows, digest_rows, get_digests
from partita.execution.arrow.string_views import apply_view_types, copy_views, gather_rows
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.sorting import merge_files
from partita.execution.ledger import ScanCheck, check_equal, checksum_batches
from partita.execution.parquet.text_annotations import annotate_text
from partita.execution.pipeline import Pipeline
from partita.execution.scan.decoder import Decoder
from partita.execution.scan.decoding_check import check_decoded_rows
from partita.execution.scan.deleted_rows import checksum_positions, list_live_positions, predict_checksum
from partita.execution.scan.fetch import fetch_rows
from partita.execution.scan.generated_rows import GeneratedRows
from partita.execution.scan.parquet_input import ParquetInput
from partita.execution.scan.read_ahead import ReadAhead
from partita.execution.scan.row_request import RowGroup
from partita.execution.scan.snapshot import verify_unchanged
from partita.execution.table.file_reader import TableFileReader
from partita.execution.table.row_fetch import fetch_table_rows
from partita.execution.value_check import checksum_query
from partita.files.parallel import run_parallel
from partita.formats.file_format import ROW_NUMBER
from partita.formats.registry import get_format
from partita.formats.scan_sql import (
    ROW_INDEX_BITS,
    build_scan_sql,
    is_whole_file,
    list_partial_file_boundaries,
)
from partita.ir.quoting import quote_identifier
from partita.model import thresholds
from partita.model.ledger import RowSetChecksum
from partita.model.plan import (
    ALL_KEYS,
    POSITION_COLUMN,
    ROW_GROUP_ID_COLUMN,
    BucketedInput,
    Column,
    FetchInput,
    KeyRange,
    ScanInput,
    Stage,
)
from partita.model.task import FileSplit

_GROUP_BYTES = 64
"""What an aggregate holds for each group, beside its values."""
_TEXT_COST_RATIO = 8
"""Parsing a stored byte of CSV or JSON again costs this much more than checking one of Parquet."""
_DROPPED_BATCH_COUNT = 16
_MAX_REPARSED_FOOTER_BYTES = 1 << 20
"""Each query parses the footer twice, at about 20 MB/s. So the row groups of a file with a larger one form one unit."""
_POSITION = Column(POSITION_COLUMN, "UBIGINT")


class SourceRelation:
    def __init__(
        self,
        stage_input: ScanInput | BucketedInput | FetchInput,
        splits: Sequence[FileSplit],
        pipeline: Pipeline,
        positions: ExchangeReader | None = None,
    ) -> None:
        """Checks that the files are unchanged, and opens them. positions is the exchange of a FetchInput."""
        plan, session, context, stack = pipeline.plan, pipeline.session, pipeline.context, pipeline.stack
        self.name = stage_input.relation
        self._pipeline = pipeline
        self._input = stage_input
        self._source = plan.sources[stage_input.source_index]
        self._positions = positions
        self._scan_row_checksums: list[RowSetChecksum] = []
        """Of each complete read_batches of the current query."""
        self._filter_row_checksums: list[RowSetChecksum] = []
        self._dropped_rows: list[pa.RecordBatch] = []
        self._session = session
        self._context = context
        self._budget = context.budget
        source_columns = {column.name: column for column in self._source.columns}
        self._stored_columns = tuple(source_columns[n] for n in stage_input.column_names if n in source_columns)
        leading_columns: tuple[Column, ...] = (_POSITION,)
        if ROW_GROUP_ID_COLUMN in stage_input.column_names:
            leading_columns += (Column(ROW_GROUP_ID_COLUMN, "UBIGINT"),)
        if isinstance(stage_input, FetchInput):
            leading_columns = plan.exchanges[stage_input.exchange_index].columns
        self.columns = (*leading_columns, *self._stored_columns)
        """The columns of read_batches."""
        scans_table = self._source.is_replaced_table and isinstance(stage_input, ScanInput)
        self.column_indexes = {
            column.name: pipeline.passthrough_indexes.get(column.name, 2**32 + index)
            for index, column in enumerate(self.columns if scans_table else self._stored_columns)
        }
        """Of the columns that the attached digests cover."""
        widths = self._source.estimated_column_widths
        self._view_names = {
            name for name in stage_input.column_names if widths.get(name, 0) >= thresholds.MIN_VIEW_VALUE_BYTES
        }
        self._has_deleted_rows = any(
            split.file.table_file and split.file.table_file.deletion_vector for split in splits
        )
        """DuckDB's reader would return them."""
        self._filter: tuple[SourceRelation, str] | None = None
        if isinstance(stage_input, ScanInput) and stage_input.position_filter:
            scan = ScanInput(self.name, stage_input.source_index, stage_input.position_filter.column_names)
            relation = SourceRelation(scan, splits, pipeline)
            self._filter = None if relation.is_streamed else (relation, stage_input.position_filter.sql)
        self._version_ids = {split.first_routing_key: split.file.version_id for split in splits}
        self._read_ahead = ReadAhead(context)
        self._row_groups: list[RowGroup] = []
        self._generated_rows: GeneratedRows | None = None
        self._listed_splits = splits
        self._key_range = positions.key_range if positions else ALL_KEYS
        self.omitted_row_count = 0
        """The rows of the finished queries of a scan that deletion vectors and the sample of row groups exclude."""
        self.written_positions: np.ndarray | None = None
        """The positions that a fetch omits."""
        if (sample := self._source.row_group_sample) is not None:
            splits = [
                msgspec.structs.replace(split, row_group_start=index, row_group_end=index + 1)
                for split in splits
                for index in range(split.row_group_start, split.row_group_end)
                if sample.includes(split.first_routing_key + index)
            ]
        self._splits = self._open_parquet(splits, stack) if self._source.has_row_groups else splits
        if self._source.is_text:
            self._open_text(splits)
        self.split_row_count = sum(row_group.row_count for row_group in self._row_groups)
        if self._source.is_replaced_table:
            self.split_row_count = sum(split.file.row_groups.row_count for split in splits)
        self.row_bytes = self._source.estimate_row_width(stage_input.column_names)
        self.max_row_bytes = max(
            [self.row_bytes, *(item.estimate_row_sizes(context).max() for item in self._row_groups)]
        )
        """The mean size of a row in the row group with the widest rows."""

    @property
    def is_streamed(self) -> bool:
        """Whether a query reads read_batches. DuckDB's own reader decodes a whole vector, whatever its size."""
        if not isinstance(self._input, ScanInput) or not self._row_groups:
            return isinstance(self._input, FetchInput) or self._source.is_replaced_table
        is_lossless = self._session.get_cursor("stage").get_transport(self.columns).is_lossless
        is_too_wide = is_lossless and not self._budget.can_hold_vector(self.max_row_bytes)
        return self._input.is_streamed or self._has_deleted_rows or is_too_wide

    def select_range(self, key_range: KeyRange) -> None:
        """Restricts define_view, read_batches and finish_query to the keys of one query."""
        self._key_range = key_range

    def list_units(self) -> list[tuple[int, float]]:
        """Returns the routing key and the decoded bytes of each row group, or none if a query must read them all."""
        if isinstance(self._input, BucketedInput) or self.written_positions is not None:
            return []
        footer_bytes = max((len(item.file.footer.content) for item in self._row_groups), default=0)
        if footer_bytes > _MAX_REPARSED_FOOTER_BYTES and not self._pipeline.stage.function_names:
            return [(item.first_routing_key + item.row_group_start, self._count_bytes(item)) for item in self._splits]
        return [
            (item.first_routing_key + i, item.file.row_group_row_counts[i] * self.row_bytes or item.file.size_bytes)
            for item in self._splits
            for i in range(item.row_group_start, item.row_group_end)
        ]

    def define_view(self, cursor: Cursor) -> None:
        if self.is_streamed:
            schema = apply_view_types(cursor.get_transport(self.columns).schema, self._view_names)
            row_count, checks = self.split_row_count, (self._pipeline.checks_sequence, self._check_view)
            cursor.define_stream_view(self.name, self.columns, self.read_batches, row_count, schema, *checks)
        else:
            self.define_scan_view(cursor, self._key_range)

    def divide_scan(self, stage: Stage, key_range: KeyRange, broadcast_bytes: int) -> list[KeyRange]:
        """Gives each branch of a large scan its own query, because DuckDB cannot spill an aggregate over UNION ALL."""
        size_bytes = self.row_bytes * self.split_row_count
        if (
            not isinstance(self._input, ScanInput)
            or stage.is_row_wise
            or self.is_streamed  # It has no branches.
            or size_bytes + _GROUP_BYTES * self.split_row_count <= self._budget.query_input_bytes
            or size_bytes < thresholds.MIN_SCAN_TO_BROADCAST_RATIO * broadcast_bytes
        ):
            return [key_range]
        boundaries = [key_range.start, *list_partial_file_boundaries(self._splits), key_range.end]
        return list(itertools.starmap(KeyRange, itertools.pairwise(boundaries)))

    def define_scan_view(self, cursor: Cursor, key_range: KeyRange) -> None:
        keys = key_range if isinstance(self._input, ScanInput) else ALL_KEYS
        splits = _clip_splits(self._splits, keys)
        if self._source.generator_name:
            self._generated_rows = GeneratedRows(self._source, splits, self._pipeline)
            self._generated_rows.define_view(cursor, self.name, self._input.column_names)
            return
        constants = dict.fromkeys(self._list_constant_columns(), "''")
        source = msgspec.structs.replace(self._source, column_expressions=self._source.column_expressions | constants)
        struct_names = [column.name for column in self._stored_columns if column.type.startswith("STRUCT")]
        for row_group in self._row_groups:
            if keys.start <= row_group.routing_key < keys.end:
                row_group.file.counts_progress = True
                row_group.file.schedule_row_group(row_group.index, [*struct_names, *constants])
        for name in constants:  # DuckDB interprets the statistics itself.
            rows = build_scan_sql(self._source, [name], splits)
            nulls = checksum_query(cursor, f"({rows}) WHERE {quote_identifier(name)} IS NULL")
            check_equal(f'the NULLs in column "{name}" of {source.description} are', nulls.row_count, 0)
        query = build_scan_sql(source, self._input.column_names, splits, self._version_ids)
        if isinstance(self._input, BucketedInput):
            bounds = f"{key_range.start} AND {key_range.end - 1}"
            query = f"SELECT * FROM ({query}) WHERE ({self._input.routing_key}) BETWEEN {bounds}"
        cursor.define_view(self.name, query)

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yields rows in transport encoding and source order, with their digests. Wide text is in string views."""
        if isinstance(self._input, FetchInput):
            return self.fetch_rows(self._read_positions(), self._input.position_column)
        if self._source.is_replaced_table:
            reader = TableFileReader(self._source.description, self._pipeline)
            return reader.scan_files(_clip_splits(self._splits, self._key_range), self.columns, self.column_indexes)
        return self.fetch_rows(map(self._add_row_group_ids, self._list_positions()), POSITION_COLUMN)

    def get_scan_check(self) -> ScanCheck:
        if positions := self._positions:
            return self._scan_row_checksums.append, lambda rows: checksum_exchange_rows(
                rows.select(positions.schema.names)
            )
        return self._scan_row_checksums.append, lambda rows: checksum_positions(rows.select([POSITION_COLUMN]))

    def fetch_rows(self, positions: Iterator[pa.RecordBatch], position_column: str) -> Iterator[pa.RecordBatch]:
        if not self._stored_columns:
            return positions
        if self._source.is_replaced_table and isinstance(self._input, FetchInput):
            scan = ScanInput(self.name, self._input.source_index, self._input.column_names)
            return fetch_table_rows(
                positions,
                self._input,
                self._pipeline,
                lambda rows, split, pipeline: SourceRelation(scan, [split], pipeline).fetch_rows(rows, POSITION_COLUMN),
            )
        decoder = Decoder(
            self._session, self._source, self._stored_columns, self._view_names, self.column_indexes, self._context
        )
        row_groups = {row_group.routing_key: row_group for row_group in self._row_groups}
        batches = fetch_rows(positions, position_column, row_groups, decoder, self._read_ahead)
        columns = (Column(position_column, "UBIGINT"), *self._stored_columns)
        return (
            attach_digests(batch, decoder.digests.get_digests(batch[position_column].to_numpy()))
            for batch in check_decoded_rows(batches, columns, self._source, row_groups, self._pipeline)
        )

    def check_digests(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        is_wrong = digest_rows(batch, self.column_indexes) != get_digests(batch, self.column_indexes)
        check_equal(f"the rows of {self._source.description} with values of other rows are", int(is_wrong.sum()), 0)
        return batch

    def check_dropped_rows(self, batches: Iterable[pa.RecordBatch], row_indexes: np.ndarray) -> None:
        """Collects them if they are few, because check_digests has a fixed cost."""
        for batch, indexes in distribute_indexes(batches, row_indexes) if len(row_indexes) else ():
            if _DROPPED_BATCH_COUNT * len(indexes) > len(batch):
                self.check_digests(batch)
            else:
                self._dropped_rows.append(copy_views(gather_rows(batch, indexes)))
        if len(self._dropped_rows) >= _DROPPED_BATCH_COUNT:
            self.check_digests(concatenate_batches(self._dropped_rows))

    def finish_query(self, cursor: Cursor, was_streamed: bool) -> None:
        """Enters the rows that the query has read in the ledger."""
        ledger, checksums, key_range = self._pipeline.ledger, self._scan_row_checksums, self._key_range
        splits = _clip_splits(self._listed_splits, key_range) if isinstance(self._input, ScanInput) else []
        if isinstance(self._input, ScanInput):
            ledger.split_fingerprints[self.name] += sum(split.fingerprint for split in splits)
            row_counts = (item.file.row_group_row_counts[item.row_group_start : item.row_group_end] for item in splits)
            self.omitted_row_count += sum(map(sum, row_counts)) - predict_checksum(splits, self._source).row_count
        if self._dropped_rows:
            self.check_digests(concatenate_batches(self._dropped_rows))
        if self._positions is not None:  # Without a checksum, DuckDB has stopped early.
            ledger.inputs[self.name] += (
                checksums[0]
                if checksums
                else sum(map(checksum_exchange_rows, self._read_positions()), RowSetChecksum())
            )
        elif was_streamed:
            ledger.inputs[self.name] += (expected := predict_checksum(splits, self._source))
            if self._filter_row_checksums:
                ledger.prefiltered_row_counts[self.name] += (expected - self._filter_row_checksums[-1]).row_count
                expected = self._filter_row_checksums[-1]
            checksums.insert(0, expected)
        elif self._source.has_row_groups:
            ledger.inputs[self.name] += self.count_view(cursor, key_range)
        elif self._generated_rows:
            if self._can_recount_text():
                ledger.inputs[self.name] += RowSetChecksum(self._generated_rows.count_rows())
        elif self._can_recount_text() and self._pipeline.is_sampled(1, _TEXT_COST_RATIO * self._source.estimated_bytes):
            self._context.counters.input_bytes += sum(split.file.size_bytes for split in splits)
            file_format = get_format(self._source.format)
            for group in file_format.group_splits(self._source, splits, numbers_rows=False):
                rows_sql = file_format.format_scan(self._source, group, numbers_rows=False)
                ledger.inputs[self.name] += checksum_query(cursor, rows_sql)
        for checksum in checksums:
            check_equal(f"reading {self._source.description} gave", checksum, checksums[0])
        checksums.clear()
        self._filter_row_checksums.clear()

    def count_view(self, cursor: Cursor, key_range: KeyRange) -> RowSetChecksum:
        """Counts the rows of define_scan_view. Only a bucketed input has to read a column for that."""
        if not isinstance(self._input, ScanInput):
            return checksum_query(cursor, self.name)
        splits, listed_splits = (_clip_splits(items, key_range) for items in (self._splits, self._listed_splits))
        has_positions = POSITION_COLUMN in self._input.column_names
        expected = predict_checksum(listed_splits, self._source, sums_row_numbers=not has_positions)
        if has_positions:  # Their sum alone would not reveal two files of one size with each other's positions.
            actual, last_position, sql = RowSetChecksum(), -1, f"SELECT {POSITION_COLUMN} FROM {self.name}"
            for batch in cursor.read_batches(sql, thresholds.MAX_BATCH_ROW_COUNT):
                positions = batch[0].to_numpy().view(np.int64)
                actual += RowSetChecksum(
                    int((np.diff(positions, prepend=last_position) > 0).sum()), int(positions.sum())
                )
                last_position = positions[-1]
        elif all(map(is_whole_file, splits)):
            actual, expected = checksum_query(cursor, self.name), RowSetChecksum(expected.row_count)
        else:
            actual = checksum_query(cursor, f"({build_scan_sql(self._source, [ROW_NUMBER], splits)})", ROW_NUMBER)
        check_equal(f"scanning {self._source.description} gave", actual, expected)
        row_groups = (item for item in self._row_groups if key_range.start <= item.routing_key < key_range.end)
        files = {item.file for item in row_groups if item.row_count}
        check_equal(
            "the scanned but unread files are", [file.split.file.path for file in files if not file.is_read], []
        )
        return expected

    def _count_bytes(self, split: FileSplit) -> float:
        return self.row_bytes * sum(split.file.row_group_row_counts[split.row_group_start : split.row_group_end])

    def _check_view(self, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        return map(self.check_digests, checksum_batches(batches, *self.get_scan_check()))

    def _can_recount_text(self) -> bool:
        """With ignore_errors, the number of rows depends on the columns that a query reads."""
        may_stop_early = any(step.may_stop_early for step in self._pipeline.stage.steps if step.relation == self.name)
        return bool(self._splits) and not may_stop_early and "ignore_errors" not in self._source.options

    def _add_row_group_ids(self, positions: pa.RecordBatch) -> pa.RecordBatch:
        if ROW_GROUP_ID_COLUMN not in self._input.column_names:
            return positions
        first_keys, version_ids = np.array(list(self._version_ids.items()), np.uint64).T
        keys = positions[POSITION_COLUMN].to_numpy() >> ROW_INDEX_BITS
        indexes = first_keys.searchsorted(keys, "right") - 1
        return positions.append_column(
            ROW_GROUP_ID_COLUMN, pa.array(version_ids[indexes] ^ (keys - first_keys[indexes]))
        )

    def _list_constant_columns(self) -> list[str]:
        """Returns the columns that any value other than NULL can stand for."""
        names = self._input.null_tested_names if isinstance(self._input, ScanInput) and self._row_groups else ()
        return [name for name in names if all(file.has_no_nulls(name) for file in {g.file for g in self._row_groups})]

    def _open_text(self, splits: Sequence[FileSplit]) -> None:
        verify_unchanged([(split.file.path, split.file.version) for split in splits], self._context)
        for split in splits:
            self._session.object_files.pin_version(split.file.path, split.file.version)
        self._context.counters.input_bytes += sum(split.file.size_bytes for split in splits)
        self._context.counters.files_opened += len(splits)

    def _open_parquet(self, splits: Sequence[FileSplit], stack: ExitStack) -> Sequence[FileSplit]:
        """Returns the splits with the paths that DuckDB reads."""
        names = [column.name for column in self._stored_columns]
        # Exchange readers may use the other three quarters.
        max_open_count = min(thresholds.MAX_OPEN_FILE_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)

        def open_file(index: int) -> ParquetInput:
            file_stack = stack if index < max_open_count else None
            return ParquetInput(splits[index], names, self._read_ahead, self._context, file_stack)

        files = run_parallel(open_file, range(len(splits)), lambda index: splits[index].file.path)
        stack.enter_context(closing(self._read_ahead))
        if self._source.table_path:
            connection = self._session.get_cursor("scan").connection
            types = {c.name: connection.sqltype(c.type) for c in self._stored_columns if "VARCHAR" in c.type}
            for file in files:
                file.replace_footer(annotate_text(file.footer, types))
        virtual_splits = []
        for file, split in zip(files, splits, strict=True):
            check_equal("the opened input file is", file.split.file.path, split.file.path)
            if file.reader is not None:
                self._pipeline.input_readers[split.file.path] = file.reader
            virtual_splits.append(file.register_split(self._session.file_system))
            indexes = range(split.row_group_start, split.row_group_end)
            self._row_groups += [RowGroup(file, index, virtual_splits[-1]) for index in indexes]
        return virtual_splits

    def _read_positions(self) -> Iterator[pa.RecordBatch]:
        assert self._positions is not None and isinstance(self._input, FetchInput)
        keys, batches = self._key_range, self._cached_positions
        for batch in self._merge_positions(keys) if batches is None else batches:
            start, end = batch.column(0).to_numpy().searchsorted([keys.start, keys.end])
            if not len(batch := batch[start:end]):
                continue
            if self.written_positions is not None:
                positions = batch[self._input.position_column].to_numpy()
                batch = batch.filter(np.isin(positions, self.written_positions, invert=True))
            yield batch

    @cached_property
    def _cached_positions(self) -> list[pa.RecordBatch] | None:
        """Those of the whole task, if they fit in memory. Each query would otherwise read a block of every file."""
        assert self._positions is not None
        fits = self._positions.blocks["decoded_bytes"].sum() <= self._budget.sort_bytes // 4
        return list(self._merge_positions(self._positions.key_range)) if fits else None

    def _merge_positions(self, key_range: KeyRange) -> Iterator[pa.RecordBatch]:
        assert self._positions is not None
        for rows in merge_files(self._positions, self._budget.sort_bytes // 4, key_range):
            yield rows.gather_rows(0, len(rows))

    def _list_positions(self) -> Iterator[pa.RecordBatch]:
        if self._filter:
            (relation, sql), cursor = self._filter, self._session.get_cursor("positions")
            relation.define_scan_view(cursor, self._key_range)
            sql = f"SELECT *, system.main.xor({POSITION_COLUMN}, (row_number() OVER ())::UBIGINT) FROM ({sql})"
            checksum = RowSetChecksum()
            for batch in cursor.read_batches(sql, thresholds.POSITION_BATCH_ROW_COUNT):
                is_wrong = batch[0].to_numpy() ^ batch[1].to_numpy() != np.arange(len(batch)) + checksum.row_count + 1
                check_equal("the positions that a filter did not select are", int(is_wrong.sum()), 0)
                checksum += checksum_positions(batch)
                yield batch.select([0])
            self._filter_row_checksums.append(checksum)
            row_count = sum(metrics[0] for metrics in read_probes(cursor.connection, 1).values())
            check_equal("the positions that came from a filter are", checksum.row_count, row_count)
            relation.count_view(cursor, self._key_range)
            return
        for split in _clip_splits(self._splits, self._key_range):
            for positions in list_live_positions(split, self._source.table_path):
                yield pa.record_batch([positions], [POSITION_COLUMN])


def _clip_splits(splits: Iterable[FileSplit], key_range: KeyRange) -> list[FileSplit]:
    """Returns the parts of splits whose routing keys are in key_range."""
    parts = []
    for split in splits:
        start = max(split.row_group_start, key_range.start - split.first_routing_key)
        end = min(split.row_group_end, key_range.end - split.first_routing_key)
        if start < end:
            parts.append(msgspec.structs.replace(split, row_group_start=start, row_group_end=end))
    return parts
