"""The files from which planning detects the schema of a JSON reader."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby

import duckdb

from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.formats.schema import bind_call
from partita.formats.text_streams import get_codec_options
from partita.model.plan import Column

MAX_SEARCHED_ROW_COUNT = 100_000


@dataclass(frozen=True)
class JsonSample:
    connection: duckdb.DuckDBPyConnection
    paths: Sequence[str]
    options: Mapping[str, str]

    def format_call(self, **overrides: str) -> str:
        """Returns a FROM item. The files that need a codec option have a call of their own."""

        def list_codec_options(path: str) -> list[tuple[str, str]]:
            return list(get_codec_options(path, self.options).items())

        calls = [
            format_function_call("json", format_path_list(paths), {**self.options, **dict(codec), **overrides})
            for codec, paths in groupby(sorted(self.paths, key=list_codec_options), list_codec_options)
        ]
        return f"(FROM {' UNION ALL BY NAME FROM '.join(calls)})"

    def bind_columns(self, **overrides: str) -> tuple[Column, ...]:
        return bind_call(self.connection, self.format_call(**overrides))
