"""Rewrites that avoid a bug or a slow path of DuckDB, one per module."""
