"""The adaptive decisions of a job. Each is committed to storage before any task uses it."""

import re
from typing import Literal

import msgspec

from partita.model.plan import KeyRange
from partita.model.record import Record
from partita.model.status import BucketSummary
from partita.model.task import Remainder

FALLBACK_RECORD_NAME = "fallback"
"""Of the decision to run the plan's fallback. Its content is the reason."""
_KEY_RANGE_PATTERN = re.compile(r"-[0-9a-f]{8}-")
RunMerge = Literal["none", "before_consumers", "twice_before_consumers", "beside_consumers"]
"""When further tasks merge the files of a retained stage and its compacted runs into one run.

twice_before_consumers first merges the stage's own files, so that each task of the compaction opens few of them.
"""


class GroupSpec(Record, frozen=True, array_like=True):
    """How a task is divided among the slots of one worker."""

    slot_count: int
    cuts: tuple[int, ...]
    """They cut the task's key range into those of its scans, or in a merge set those of its merges."""
    exchange_cuts: tuple[int, ...]
    """For a scan: they cut the keys of the written exchange into the ranges of the merges."""


class TaskSpec(Record, frozen=True, array_like=True, omit_defaults=True):
    """The share of a stage's input that one task covers.

    If part_count exceeds 1, the task reads only those files of input divided_input_index whose index modulo part_count
    is part_index, and all files of the other inputs. With ROW_PART_INPUT it reads all, and keeps a part of the rows.
    """

    key_range: KeyRange
    size_bytes: int
    """An estimate, for ordering, progress and speculation."""
    divided_input_index: int = 0
    part_index: int = 0
    part_count: int = 1
    split_depth: int = 0
    """The number of splits for lack of memory."""
    is_resized: bool = False
    """The task is a piece of one that would have taken too long."""
    group: GroupSpec | None = None

    @property
    def slot_bytes(self) -> int:
        """The task's duration is proportional to this."""
        return self.size_bytes // self.group.slot_count if self.group else self.size_bytes


class MergeLevel(Record, frozen=True):
    """Reads the previous level of the same input, or the exchange's producers if there is none."""

    input_index: int
    tasks: tuple[TaskSpec, ...]


class StageLayout(Record, frozen=True):
    """The tasks of a stage. They cover all routing keys, so a layout is correct for any content of the inputs."""

    tasks: tuple[TaskSpec, ...]
    merge_levels: tuple[MergeLevel, ...] = ()
    buckets: BucketSummary | None = None
    run_merge: RunMerge = "none"


def format_task_id(set_name: str, spec: TaskSpec) -> str:
    """The id states what the task covers, so its manifest means the same under any layout."""
    task_id = f"{set_name}-{spec.key_range.start:08x}-{spec.key_range.end - 1:08x}"
    if spec.part_count == 1:
        return task_id
    return f"{task_id}-i{spec.divided_input_index}p{spec.part_index}of{spec.part_count}"


def parse_set_name(task_id: str) -> str:
    return _KEY_RANGE_PATTERN.split(task_id, 1)[0]


def divide_task(spec: TaskSpec, input_index: int, factor: int) -> list[TaskSpec]:
    """Divide the task's files of one input among factor tasks. A divided task keeps its divided input."""
    return [
        msgspec.structs.replace(
            spec,
            size_bytes=spec.size_bytes // factor,
            divided_input_index=input_index,
            part_index=spec.part_index + index * spec.part_count,
            part_count=spec.part_count * factor,
        )
        for index in range(factor)
    ]


def cut_prefix(spec: TaskSpec, remainder: Remainder) -> tuple[TaskSpec, TaskSpec]:
    """Return the prefix and the remainder of the task. Neither is a group, whose cuts would lie outside its range.

    A group commits no prefix, but it inherits the record of an earlier layout's task with its name.
    """
    spec = msgspec.structs.replace(spec, group=None)
    size_bytes = round(spec.size_bytes * remainder.share)
    prefix_range = KeyRange(spec.key_range.start, remainder.key_range.start)
    return (
        msgspec.structs.replace(spec, key_range=prefix_range, size_bytes=spec.size_bytes - size_bytes),
        msgspec.structs.replace(spec, key_range=remainder.key_range, size_bytes=size_bytes),
    )


def encode_decision(decision: StageLayout | tuple[TaskSpec, ...]) -> bytes:
    return msgspec.json.encode(decision)


def decode_layout(content: bytes) -> StageLayout:
    return msgspec.json.decode(content, type=StageLayout)


def decode_children(content: bytes) -> tuple[TaskSpec, ...]:
    return msgspec.json.decode(content, type=tuple[TaskSpec, ...])
