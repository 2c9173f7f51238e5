"""Expands the patterns of glob() and similar functions with DuckDB, which accepts matches that a reader refuses."""

import os
from collections.abc import Sequence

import duckdb

from partita.duckdb_adapter.databases import borrow_database
from partita.model.paths import is_object_url
from partita.sources.errors import translate_duckdb_error
from partita.sources.input_files import ANY_FORMAT, build_no_match_error
from partita.sources.listing import GLOB_CHARACTER, expand_path


def list_engine_matches(file_format: str, patterns: Sequence[str], allows_empty_pattern: bool) -> list[str]:
    """Has the parameters of list_input_files. The result may include directories."""
    paths = []
    with borrow_database() as connection:
        for pattern in patterns:
            if is_object_url(pattern):  # There are only files.
                if not (urls := expand_path(pattern, file_format, "").paths) and not allows_empty_pattern:
                    raise build_no_match_error(pattern)
                paths += urls
                continue
            is_expanded = file_format != ANY_FORMAT and not GLOB_CHARACTER.search(pattern) and os.path.isdir(pattern)  # noqa: TID251
            glob = os.path.join(pattern, "**", f"*.{file_format}") if is_expanded else pattern
            try:
                rows = connection.execute("FROM system.main.glob(?)", [glob]).fetchall()
            except duckdb.Error as error:
                raise translate_duckdb_error(pattern, error) from error
            if not rows and not allows_empty_pattern:
                raise build_no_match_error(pattern)
            paths += [path for (path,) in rows]
    return paths
