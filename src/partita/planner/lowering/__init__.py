"""Binds a script with DuckDB and converts the bound plan to operators."""
