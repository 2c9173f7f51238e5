"""Converts DuckDB's bound plan to operators."""
