"""Keeps the output of a fetch task whose positions were computed again, if they only gained rows.

When a bad file is skipped, rows in many other files take over the keys that it had won.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from partita.execution.exchange.sorting import merge_files
from partita.execution.exchange_input import open_exchange
from partita.execution.pipeline import Pipeline
from partita.model.errors import IntermediateFileError, UnreadableFileError
from partita.model.ledger import STEP_METRICS_TYPE
from partita.model.plan import FetchInput
from partita.model.task import ExchangeFile, SupersededResult, TaskResult

_COPY_COUNT = 4


def find_written_positions(pipeline: Pipeline) -> np.ndarray | None:
    """Returns the positions whose results are in task.superseded.output_files, or None if those are unusable."""
    task, plan, session, context = pipeline.task, pipeline.plan, pipeline.session, pipeline.context
    if task.superseded is None:
        return None
    (fetch,) = pipeline.stage.inputs
    assert isinstance(fetch, FetchInput)
    max_bytes = context.budget.sort_bytes // _COPY_COUNT

    def read_rows(files: tuple[ExchangeFile, ...]) -> pa.RecordBatch | None:
        with open_exchange(plan.exchanges[fetch.exchange_index], files, task.key_range, session, context) as reader:
            if reader.estimate_size(task.key_range) > max_bytes:
                return None
            batches = [rows.gather_rows(0, len(rows)) for rows in merge_files(reader, max_bytes)]
        return pa.concat_batches(batches).sort_by(fetch.position_column) if batches else None

    try:
        old_rows = read_rows(task.superseded.exchange_files)
    except (IntermediateFileError, UnreadableFileError):
        return None
    if old_rows is None or (new_rows := read_rows(task.exchange_files[fetch.relation])) is None:
        return None
    positions: np.ndarray = old_rows[fetch.position_column].to_numpy()
    kept_rows = new_rows.take(np.flatnonzero(np.isin(new_rows[fetch.position_column].to_numpy(), positions)))
    return positions if kept_rows.serialize() == old_rows.serialize() else None


def add_superseded_result(result: TaskResult, superseded: SupersededResult) -> TaskResult:
    """The first step of the stage reads its one input."""
    metrics = np.add(*(np.frombuffer(item.step_metrics, STEP_METRICS_TYPE) for item in (result, superseded)))
    return replace(
        result,
        input_row_counts=dict.fromkeys(result.input_row_counts, int(metrics[0, 0])),
        step_metrics=metrics.tobytes(),
        output_files=superseded.output_files + result.output_files,
    )
