"""The sizes at which the planner changes strategy. Widths are mean decoded bytes per row."""

WIDE_VALUE_BYTES = 256
"""From this width, a value is kept out of exchanges and sorts, and is not decoded twice without an estimate."""
BYPASSED_ROW_BYTES = 1024
"""From this width, passing a row's unchanged columns around DuckDB saves more than the additional queries cost."""
POSITION_COST_BYTES = 64
"""Exchanging a position and fetching its row costs as much as exchanging this many bytes."""
NARROW_VALUE_BYTES = 16
"""Up to this width, a value is not worth a change of the plan."""
MIN_SAMPLED_SOURCE_BYTES = 256 << 20
"""Below this size on storage, a bad plan costs less than a sample."""
