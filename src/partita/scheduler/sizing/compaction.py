"""Decides which small output files are concatenated before the job commits.

The keys of a compaction task are indexes in the sink files, and the task replaces exactly those files. It is therefore
valid for any content of those files, and needs no decision record. Files outside all tasks stay as they are. If a
recomputation changes which files the indexes refer to, the job is loaded again.
"""

import itertools
from collections.abc import Iterator, Sequence

from partita.model.plan import KeyRange, ShardedSink, Sink, TableSink
from partita.model.table import CHANGES_DIRECTORY
from partita.model.task import OutputFile
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.graph.layout import TaskSpec
from partita.scheduler.graph.results import CommittedTask


def plan_compaction_tasks(files: Sequence[OutputFile], sink: Sink, config: SchedulerConfig) -> list[TaskSpec]:
    """A file with an outdated footer gets a task even if it is not concatenated with another."""
    specs = _plan_shards(files) if isinstance(sink, ShardedSink) else _plan_concatenations(files, sink, config)
    outdated_indexes = {index for index, file in enumerate(files) if file.has_outdated_footer}
    outdated_indexes.difference_update(*(range(spec.key_range.start, spec.key_range.end) for spec in specs))
    return specs + [TaskSpec(KeyRange(index, index + 1), files[index].size_bytes) for index in sorted(outdated_indexes)]


def _plan_shards(files: Sequence[OutputFile]) -> list[TaskSpec]:
    shards = (list(indexes) for _, indexes in itertools.groupby(range(len(files)), lambda i: files[i].key_range))
    return [
        TaskSpec(KeyRange(indexes[0], indexes[-1] + 1), sum(files[index].size_bytes for index in indexes))
        for indexes in shards
        if len(indexes) > 1
    ]


def _plan_concatenations(files: Sequence[OutputFile], sink: Sink, config: SchedulerConfig) -> list[TaskSpec]:
    """Only adjacent files are concatenated, which keeps the order of the rows and narrow key ranges."""
    if isinstance(sink, TableSink) and sink.table.operation == "refresh" and not sink.options.partition_by:
        return []  # Its tasks were sized by their files, and the next refresh merges the small ones.
    has_many_files = len(files) > config.max_uncompacted_file_count
    groups: list[TaskSpec] = []
    first_index = 0
    for (directory, member_index), items in itertools.groupby(files, lambda f: (f.partition_directory, f.member_index)):
        sizes, output = [file.size_bytes for file in items], sink.outputs[member_index]
        is_compacted = directory != CHANGES_DIRECTORY and (has_many_files or output.options.file_size_bytes)
        if is_compacted and (target_bytes := _choose_target_size(sizes, output, config)):
            groups += _group_files(sizes, first_index, target_bytes, config.max_merge_fan_in)
        first_index += len(sizes)
    return [spec for spec in groups if spec.key_range.end - spec.key_range.start > 1]


def list_output_files(sink_files: Sequence[OutputFile], tasks: Sequence[CommittedTask]) -> list[OutputFile]:
    """Return the files to publish, in order. tasks are the compaction tasks, in key order."""
    files: list[OutputFile] = []
    next_index = 0
    for spec, manifest in tasks:
        files += (*sink_files[next_index : spec.key_range.start], *manifest.result.output_files)
        next_index = spec.key_range.end
    return [*files, *sink_files[next_index:]]


def _choose_target_size(sizes: Sequence[int], sink: Sink, config: SchedulerConfig) -> int | None:
    # A task decodes each bucketed file that overlaps its key range whole, so larger ones would slow later jobs.
    if sink.options.file_size_bytes or sink.bucketing or sum(sizes) >= len(sizes) * config.small_file_bytes:
        return sink.options.file_size_bytes
    if isinstance(sink, TableSink):
        return min(config.compacted_file_bytes, sink.table.file_size_bytes)
    return config.compacted_file_bytes


def _group_files(sizes: Sequence[int], first_index: int, max_bytes: int, max_file_count: int) -> Iterator[TaskSpec]:
    start, group_bytes = first_index, 0
    for index, size_bytes in enumerate(sizes, first_index):
        if group_bytes + size_bytes > max_bytes or index - start == max_file_count:
            yield TaskSpec(KeyRange(start, index), group_bytes)
            start, group_bytes = index, 0
        group_bytes += size_bytes
    yield TaskSpec(KeyRange(start, first_index + len(sizes)), group_bytes)
