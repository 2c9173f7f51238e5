"""The tasks that write and refresh a Delta table."""
