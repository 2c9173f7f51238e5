"""Decides where a plan needs exchanges."""
