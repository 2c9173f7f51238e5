"""The stages that a refresh adds to a plan. planner/table/refresh_stages.py defines their inputs and outputs.

A *table position* is (index of a file of the table << 32) | row index in that file.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
from pyroaring import BitMap64

from partita.execution.context import TaskContext
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.execution.exchange.sorting import divide_key_range
from partita.execution.exchange_input import open_exchange
from partita.execution.scan.scan_sql import ROW_INDEX_BITS
from partita.execution.session import Session
from partita.execution.table.positions import OriginMap, Positions, concatenate_positions, find_unmatched
from partita.execution.table.table_files import FileUpdate, TableFileReader, update_files
from partita.model.memory import divide_memory
from partita.model.plan import ALL_KEYS, ExchangeInput, FetchInput, KeyRange, Plan, ScanInput, TableSink, TableStepCall
from partita.model.table import ORIGIN_COLUMNS, TableFile
from partita.model.task import OutputFile, QueryTask

_ROW_INDEX_MASK = (1 << ROW_INDEX_BITS) - 1
"""No row has this index, so it also marks a row whose source file is gone."""


class RefreshStep:
    """One task of a stage with a table_step. The stack closes its inputs."""

    def __init__(self, task: QueryTask, plan: Plan, session: Session, context: TaskContext, stack: ExitStack) -> None:
        self._key_range = task.key_range
        self._plan = plan
        self._stage = stage = plan.stages[task.stage_index]
        self._cursor = session.get_cursor("sink")
        self._context = context
        self._splits = task.file_splits[stage.inputs[0].relation]
        self._readers = {
            item.relation: open_exchange(
                plan.exchanges[item.exchange_index],
                task.exchange_files[item.relation],
                task.key_range if isinstance(item, FetchInput) else ALL_KEYS,
                session,
                context,
                stack,
                len(stage.inputs),
            )
            for item in stage.inputs
            if isinstance(item, ExchangeInput | FetchInput)
        }
        self.input_row_counts: Counter[str] = Counter()
        if isinstance(stage.inputs[0], ScanInput):
            self.input_row_counts[stage.inputs[0].relation] = sum(
                sum(item.file.row_group_row_counts[item.row_group_start : item.row_group_end]) for item in self._splits
            )

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yields the rows of the output exchange, routed by the upper half of their first column."""
        assert self._stage.output_exchange_index is not None and isinstance(self._stage.strategy, TableStepCall)
        exchange = self._plan.exchanges[self._stage.output_exchange_index]
        schema = self._cursor.get_transport(exchange.columns).schema.insert(0, ROUTING_KEY_FIELD)
        steps = {
            "identify_files": self._identify_files,
            "locate_rows": self._locate_rows,
            "find_added": self._find_added,
            "find_deleted": self._find_deleted,
        }
        for arrays in steps[self._stage.strategy.step]():
            routing_keys = (arrays[0] >> ROW_INDEX_BITS).astype(np.uint32) * (exchange.kind != "single")
            yield pa.record_batch([routing_keys, *arrays], schema)

    def update_files(self) -> tuple[OutputFile, ...]:
        deleted_rows: defaultdict[int, BitMap64] = defaultdict(BitMap64)
        for key_range in self._divide_key_range():
            positions = np.sort(self._read_columns("deleted", key_range)[0])
            indexes, starts = np.unique(positions >> ROW_INDEX_BITS, return_index=True)
            for index, rows in zip(indexes.tolist(), np.split(positions & _ROW_INDEX_MASK, starts)[1:], strict=True):
                deleted_rows[index].update(rows.tolist())
        updates = [FileUpdate(index, file, deleted_rows[index]) for index, file in self._list_table_files()]
        assert isinstance(self._plan.sink, TableSink)
        return update_files(updates, self._plan.sink, self._key_range, self._cursor, self._context)

    def _identify_files(self) -> Iterator[list[Positions]]:
        origins = OriginMap([split for split in self._splits if split.row_group_start == 0])
        yield [origins.file_ids, origins.first_positions]

    def _locate_rows(self) -> Iterator[list[Positions]]:
        file_ids, first_positions = self._read_columns("files", ALL_KEYS)
        order = file_ids.argsort()
        # The last entry takes the searches that find no greater id.
        first_positions = np.append(first_positions[order], np.uint64(0))
        file_ids = np.append(file_ids[order], ~np.uint64(0))
        reader = TableFileReader(self._plan.sink.path, self._context)
        for file_index, file in self._list_table_files():
            for batch, row_indexes in reader.read_live_rows(file, reader.read_deleted_rows(file), ORIGIN_COLUMNS):
                origin_files, origin_rows = (array.to_numpy().view(np.uint64) for array in batch.columns)
                indexes = file_ids.searchsorted(origin_files)
                offsets = np.where(file_ids[indexes] == origin_files, origin_rows, _ROW_INDEX_MASK)
                yield [first_positions[indexes] + offsets, row_indexes + np.uint64(file_index << ROW_INDEX_BITS)]

    def _find_added(self) -> Iterator[list[Positions]]:
        for selected, stored, _ in self._read_comparison_inputs():
            yield [selected[find_unmatched(selected, np.sort(stored, kind="stable"))]]

    def _find_deleted(self) -> Iterator[list[Positions]]:
        for selected, stored, table_positions in self._read_comparison_inputs():
            order = stored.argsort(kind="stable")
            yield [table_positions[order[find_unmatched(stored[order], selected)]]]

    def _read_comparison_inputs(self) -> Iterator[list[Positions]]:
        for key_range in self._divide_key_range():
            yield [np.sort(self._read_columns("selected", key_range)[0]), *self._read_columns("stored", key_range)]

    def _divide_key_range(self) -> list[KeyRange]:
        limit_bytes = divide_memory(self._context.memory_limit_bytes).query_input_bytes // 2
        return divide_key_range(self._key_range, [reader.blocks for reader in self._readers.values()], limit_bytes)

    def _read_columns(self, relation: str, key_range: KeyRange) -> list[Positions]:
        reader = self._readers[relation]
        table = pa.Table.from_batches(reader.read_batches(key_range), reader.schema)
        self.input_row_counts[relation] += len(table)
        return [concatenate_positions(column.chunks) for column in table.columns[1:]]

    def _list_table_files(self) -> list[tuple[int, TableFile]]:
        return [(split.first_routing_key, split.file.table_file) for split in self._splits if split.file.table_file]
