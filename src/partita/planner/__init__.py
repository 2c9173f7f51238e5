"""Runs the planning passes in order, from a script to a checked physical plan."""
