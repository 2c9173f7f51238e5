"""Everything that depends on DuckDB's internals."""
