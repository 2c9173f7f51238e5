"""Prunes the files of a sparse fetch that contain no requested position."""

import numpy as np
from msgspec.structs import replace

from partita.execution.exchange_input import open_exchange
from partita.execution.pipeline import Pipeline
from partita.model.plan import FetchInput
from partita.model.task import QueryTask


def remove_unread_files(pipeline: Pipeline) -> QueryTask:
    """Reads the positions in advance if the fetch is sparse, or has fewer rows than files."""
    task = pipeline.task
    match pipeline.stage.inputs:
        case [FetchInput() as fetch]:
            exchange, files = pipeline.plan.exchanges[fetch.exchange_index], task.exchange_files[fetch.relation]
        case _:
            return task
    if not fetch.is_sparse and sum(file.row_count for file in files) >= len(task.file_splits[fetch.relation]):
        return task
    with open_exchange(exchange, files, task.key_range, pipeline.session, pipeline.context) as reader:
        batches = reader.read_batches(task.key_range)
        keys = {key for batch in batches for key in np.unique(batch.column(0).to_numpy()).tolist()}
    splits = tuple(
        split
        for split in task.file_splits[fetch.relation]
        if not keys.isdisjoint(range(split.first_routing_key, split.first_routing_key + split.row_group_end))
    )
    return replace(task, file_splits={fetch.relation: splits})
