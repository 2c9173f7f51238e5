"""Plans the next version of a Delta table."""
