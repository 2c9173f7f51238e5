"""Writes one stream of rows to several members of the sink, and to the stage's exchange."""

import copy
import posixpath
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from queue import SimpleQueue

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from partita.execution.arrow.string_views import copy_views, take_rows
from partita.execution.context import TaskContext
from partita.execution.exchange.format import ROUTING_KEY_FIELD
from partita.execution.exchange.writer import WrittenExchange, write_exchange
from partita.execution.session import Session
from partita.execution.sink.sink import write_output
from partita.model.plan import Plan
from partita.model.task import OutputFile, QueryTask

_Batches = Iterator[pa.RecordBatch]


def write_members(
    batches: _Batches, task: QueryTask, plan: Plan, session: Session, context: TaskContext
) -> tuple[tuple[OutputFile, ...], WrittenExchange]:
    """batches is the result of a stage with a FanOut."""
    stage = plan.stages[task.stage_index]
    assert stage.fan_out is not None
    files: list[OutputFile] = []
    written_exchange = WrittenExchange()
    writer_context = copy.copy(context)
    writer_context.memory_limit_bytes //= len(stage.fan_out.targets)

    def write_member(index: int, rows: _Batches) -> None:
        member = plan.sink.members[index]
        rows = (batch.rename_columns([column.name for column in member.columns]) for batch in rows)
        for file in write_output(rows, member, task.key_range, session.get_cursor("sink"), writer_context):
            directory = posixpath.join(member.name, file.partition_directory).rstrip("/")
            files.append(replace(file, partition_directory=directory, member_index=index))

    def write_forwarded_rows(rows: _Batches) -> None:
        nonlocal written_exchange
        assert stage.output_exchange_index is not None
        exchange = plan.exchanges[stage.output_exchange_index]
        written_exchange = write_exchange(map(copy_views, rows), exchange, writer_context)

    with ExitStack() as stack:
        writers = []
        for target in stage.fan_out.targets:
            if target.member_index is None:
                writer, names = _Writer(write_forwarded_rows, stack), [ROUTING_KEY_FIELD.name]
            else:
                writer, names = _Writer(partial(write_member, target.member_index), stack), []
            writers.append((writer, [*names, *target.column_names], target.condition_name))
        for batch in batches:
            for writer, names, condition_name in writers:
                arrays = [batch[name] for name in names]
                if condition_name:
                    arrays = take_rows(arrays, np.flatnonzero(batch[condition_name].to_numpy(zero_copy_only=False)))
                if len(arrays[0]):
                    writer.send_batch(pa.record_batch(arrays, names))
        for writer, _, _ in writers:
            writer.send_batch(None)
    return tuple(files), written_exchange


class _Writer:
    """Runs a function that consumes an iterator as a coroutine.

    Its thread runs only while the caller waits for it, so all writers may use one cursor and one set of counters.
    """

    def __init__(self, write_batches: Callable[[_Batches], None], stack: ExitStack) -> None:
        self._items: SimpleQueue[pa.RecordBatch | CancelledError | None] = SimpleQueue()
        self._pauses = threading.Semaphore(0)
        thread = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(self._items.put, CancelledError())
        self._future = thread.submit(write_batches, self._receive_batches())
        self._future.add_done_callback(lambda _: self._pauses.release())
        self._wait_for_pause()

    def send_batch(self, batch: pa.RecordBatch | None) -> None:
        """None ends the iterator. Raises the function's exception."""
        self._items.put(batch)
        self._wait_for_pause()

    def _wait_for_pause(self) -> None:
        self._pauses.acquire()
        if self._future.done():
            self._future.result()

    def _receive_batches(self) -> _Batches:
        self._pauses.release()
        while (item := self._items.get()) is not None:
            if isinstance(item, CancelledError):
                raise item
            yield item
            self._pauses.release()
