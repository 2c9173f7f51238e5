"""Decides what a job does with the state directory, and which of its exchanges become retained runs."""

from msgspec.structs import replace

from partita.ir.context import PlanContext
from partita.ir.operators import Shuffle
from partita.model.plan import Plan
from partita.model.settings import JobSettings
from partita.model.state import CACHE_PREFIX, ResultCache, Retention, StatePolicy
from partita.optimizer.estimates import estimate_bytes
from partita.optimizer.fingerprints import compute_fingerprint
from partita.physical.derivations import Derivation, describe_derivation

_MAX_INPUT_SHARE = 0.25
_SMALL_EXCHANGE_BYTES = 64 << 20
_MAX_ROW_BYTES = 1024


def choose_state_policy(settings: JobSettings, has_state_directory: bool, has_unfixed_stages: bool) -> StatePolicy:
    if has_state_directory and settings.table and settings.table.purge_deleted:
        return "purge"
    if not (has_state_directory and settings.uses_state) or settings.sampled_file_share:
        return "off"
    if settings.shard_count and not has_unfixed_stages:  # See remove_fixed_retention.
        return "off"
    return "rebuild" if settings.table and settings.table.full_refresh else "reuse"


def remove_fixed_retention(plan: Plan) -> Plan:
    """Retained runs would make the order of tied rows in shards depend on earlier jobs."""
    stages = (replace(s, retention=None) if plan.has_fixed_tasks(i) else s for i, s in enumerate(plan.stages))
    return replace(plan, stages=tuple(stages))


def find_retained_derivation(shuffle: Shuffle, context: PlanContext) -> Derivation | None:
    """Reading a run of wide rows, or one of nearly the input's size, would cost as much as scanning again."""
    input_bytes = sum(source.estimated_bytes for source in context.sources)
    max_bytes = max(input_bytes * _MAX_INPUT_SHARE, _SMALL_EXCHANGE_BYTES)
    row_bytes = sum(attribute.width for attribute in shuffle.attributes)
    if shuffle.kind == "position" or row_bytes > _MAX_ROW_BYTES or estimate_bytes(shuffle, context) > max_bytes:
        return None
    return describe_derivation(shuffle, context)


def add_engine_version(cache: ResultCache, engine_version: str) -> ResultCache:
    return replace(cache, fingerprint=CACHE_PREFIX + compute_fingerprint(cache.fingerprint, engine_version))


def describe_retention(derivation: Derivation, engine_version: str) -> Retention:
    """The hash of a key can differ between versions of DuckDB."""
    return Retention(compute_fingerprint(derivation.fingerprint, engine_version), position_column_index=0)
