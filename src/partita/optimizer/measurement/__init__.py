"""Measures a plan's expressions on samples of its sources."""
