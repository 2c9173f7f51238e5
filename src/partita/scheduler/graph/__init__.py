"""A job's task sets, their inputs and their checks."""
