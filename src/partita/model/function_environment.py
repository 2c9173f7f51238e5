"""The environment variables of every process that calls a user's function."""

import os


def get_hash_seed() -> str:
    """Returns the user's PYTHONHASHSEED, or 0 instead of a random one: hash(text) must not depend on the worker."""
    seed = os.environ.get("PYTHONHASHSEED", "")
    return str(int(seed)) if seed.isdecimal() else "0"
