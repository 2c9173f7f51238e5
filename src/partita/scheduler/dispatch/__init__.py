"""Assigns tasks to workers."""
