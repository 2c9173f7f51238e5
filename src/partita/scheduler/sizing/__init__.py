"""Decides task boundaries and merge levels from input sizes."""
