"""Divides a query into derivations, core and projection, so that a Delta table changes only by the difference."""
