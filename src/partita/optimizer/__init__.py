"""Rewrites operators, places exchanges and validates the result."""
