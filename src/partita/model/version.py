"""The versions of Partita and of the values that it computes."""

__version__ = "0.8.0.dev0"
"""Every node of a cluster must have the same."""
RESULT_VERSION = 4
"""Increment it when a change of Partita or DuckDB changes a computed value. No stored row or plan is reused then."""
