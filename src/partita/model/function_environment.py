"""The environment variables of every process that calls a user's function."""

FUNCTION_ENVIRONMENT = {"PYTHONHASHSEED": "0"}
"""hash(text) and the order of a set of strings must not depend on the worker."""
