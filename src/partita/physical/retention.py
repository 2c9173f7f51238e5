"""Decides what a job does with the state directory, and which of its exchanges become retained runs."""

from partita.ir.context import PlanContext
from partita.ir.operators import Shuffle
from partita.model.settings import JobSettings
from partita.model.state import Retention, StatePolicy
from partita.optimizer.estimates import estimate_bytes
from partita.optimizer.fingerprints import compute_fingerprint
from partita.physical.derivations import Derivation, describe_derivation

_MAX_INPUT_SHARE = 0.25
_SMALL_EXCHANGE_BYTES = 64 << 20
_MAX_ROW_BYTES = 1024


def choose_state_policy(settings: JobSettings, has_state_directory: bool) -> StatePolicy:
    if has_state_directory and settings.table and settings.table.purge_deleted:
        return "purge"
    if not (has_state_directory and settings.uses_state) or settings.sampled_file_share:
        return "off"
    if settings.shard_count:  # Retained runs would make the order of tied rows depend on earlier jobs.
        return "off"
    return "rebuild" if settings.table and settings.table.full_refresh else "reuse"


def find_retained_derivation(shuffle: Shuffle, context: PlanContext) -> Derivation | None:
    """Reading a run of wide rows, or one of nearly the input's size, would cost as much as scanning again."""
    input_bytes = sum(source.estimated_bytes for source in context.sources)
    max_bytes = max(input_bytes * _MAX_INPUT_SHARE, _SMALL_EXCHANGE_BYTES)
    row_bytes = sum(attribute.width for attribute in shuffle.attributes)
    if shuffle.kind == "position" or row_bytes > _MAX_ROW_BYTES or estimate_bytes(shuffle, context) > max_bytes:
        return None
    return describe_derivation(shuffle, context)


def describe_retention(derivation: Derivation, engine_version: str) -> Retention:
    """The hash of a key can differ between versions of DuckDB."""
    return Retention(compute_fingerprint(derivation.fingerprint, engine_version), position_column_index=0)
