"""Makes small tables take the code paths of large ones. Neither an estimate nor a threshold may change a result."""

import importlib
import pkgutil
import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import cache
from types import ModuleType
from typing import Any
from unittest import mock

from msgspec import structs

from partita.execution import runner
from partita.model import memory, thresholds
from partita.model.errors import TaskMemoryError
from partita.model.memory import MemoryBudget
from partita.model.task import QueryTask
from partita.optimizer.distribution import ranges
from partita.planner import fallback
from partita.sources.estimates import SourceEstimate, estimate_source

_PACKAGE_NAMES = ("partita.execution", "partita.files", "partita.optimizer", "partita.physical")


@contextmanager
def scale_estimates(row_factor: int, generator: random.Random) -> Iterator[None]:
    """Multiplies the row counts of most sources, and the widths of some columns."""
    width_factors = generator.choice([[1], [1, 1, 100]])

    def estimate_scaled_source(*arguments: Any, **options) -> SourceEstimate:
        estimate = estimate_source(*arguments, **options)
        widths = {name: width * generator.choice(width_factors) for name, width in estimate.column_widths.items()}
        if row_factor == 1 or generator.random() < 0.3:
            return replace(estimate, column_widths=widths)
        return replace(estimate, row_count=estimate.row_count * row_factor, column_widths=widths, distinct_counts={})

    # A sampling rate for the scaled row count would leave no boundary, and all rows in one range.
    with (
        mock.patch("partita.sources.resolve.estimate_source", estimate_scaled_source),
        mock.patch.object(ranges, "_OVERSAMPLING_FACTOR", ranges._OVERSAMPLING_FACTOR * row_factor),
    ):
        yield


@contextmanager
def shrink_buffers(divisor: int) -> Iterator[None]:
    """Divides the sizes at which tasks spill, cut batches and blocks, and switch to a strategy for large data."""

    def create_budget(duckdb_bytes: int, **sizes: int) -> MemoryBudget:
        return MemoryBudget(duckdb_bytes, **{name: size // divisor + 4096 for name, size in sizes.items()})

    with ExitStack() as stack:
        stack.enter_context(mock.patch("partita.model.memory.MemoryBudget", create_budget))
        stack.enter_context(
            mock.patch.object(memory, "_DUCKDB_SORT_ROW_COUNT", memory._DUCKDB_SORT_ROW_COUNT * divisor)
        )
        for name, value in vars(thresholds).items():
            if name.isupper() and divisor > 1:
                minimum = 64 if name.endswith("_BYTES") else 3
                stack.enter_context(mock.patch.object(thresholds, name, min(value, value // divisor + minimum)))
        yield


@contextmanager
def force_fallback() -> Iterator[None]:
    """Gives every job with an exchange its fallback plan, and switches once that exchange holds a row."""

    def find_size_limits(builder):
        return {index: (shuffle, 0) for shuffle, index in builder.exchange_indexes.items()}

    def attach_fallback(plan, limits, other, other_builder):
        plan = fallback.attach_fallback(plan, limits, other, replace(other_builder, exchange_indexes={}))
        return structs.replace(plan, fallback=plan.fallback and structs.replace(plan.fallback, cost_bytes=0))

    with (
        mock.patch("partita.planner.planner.find_size_limits", find_size_limits),
        mock.patch("partita.planner.planner.attach_fallback", attach_fallback),
        mock.patch("partita.scheduler.fallback._EXCHANGED_BYTES_PER_SECOND", 0),
    ):
        yield


@contextmanager
def exhaust_unbounded_state() -> Iterator[None]:
    """Gives each operator that cannot spill a fallback plan, and makes every attempt of its stage run out of memory."""

    def execute_bounded_task(task, plan, context):
        has_fallback = plan.fallback and plan.fallback.bounds_state
        if has_fallback and isinstance(task, QueryTask) and plan.stages[task.stage_index].has_unbounded_state:
            raise TaskMemoryError("injected")
        return run_task(task, plan, context)

    run_task = runner._run_task
    with (
        mock.patch.object(thresholds, "MAX_UNSPILLED_STATE_BYTES", 0),
        mock.patch.object(runner, "_run_task", execute_bounded_task),
    ):
        yield


@contextmanager
def emulate_mount(is_remote: bool) -> Iterator[None]:
    """If is_remote, tasks read local files as they would read those of a network mount."""
    with ExitStack() as stack:
        for module, name in find_definitions(("is_on_network_mount",)):
            stack.enter_context(mock.patch.object(module, name, lambda _: is_remote))
        yield


@cache
def find_definitions(names: tuple[str, ...]) -> list[tuple[ModuleType, str]]:
    """Returns each name with every module that defines or imports it. Raises LookupError if no module has one."""
    modules = [
        importlib.import_module(module.name)
        for package in _PACKAGE_NAMES
        for module in pkgutil.walk_packages(importlib.import_module(package).__path__, f"{package}.")
    ]
    definitions = [(module, name) for module in modules for name in names if name in vars(module)]
    if missing_names := set(names) - {name for _, name in definitions}:
        raise LookupError(f"no module of {_PACKAGE_NAMES} defines {sorted(missing_names)}")
    return definitions
