"""Repeatable forms of DuckDB's random functions: hashes of a seed, drawn at planning time, and the row's id."""

import secrets

from partita.duckdb_adapter.function_registry import list_function_names

RANDOM_FUNCTIONS = list_function_names("random")


def format_random_value(function_name: str, row_id_sql: str) -> str:
    """Every call draws a new seed, so the values of two calls are independent."""
    if function_name == "random":
        # hash(a, b) would only combine two hashes with XOR, which correlates the values for different seeds.
        bits = f"system.hash(system.xor(system.hash({row_id_sql}), {secrets.randbits(64)}::UBIGINT))"
        return f"({bits} >> 11)::DOUBLE / {2**53}::DOUBLE"
    digest = f"system.md5('{secrets.token_hex(16)}' || {row_id_sql}::VARCHAR)"
    # Two of the 32 digits hold the version and the variant.
    return rf"system.regexp_replace({digest}, '^(.{{12}}).(...).', '\14\28')::UUID"
