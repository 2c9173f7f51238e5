"""Runs a job whose output only this process reads, and formats its rows for a terminal."""

import json
import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from rich.cells import cell_len, set_cell_size

from partita.api.job import JobLauncher
from partita.client.request import JobRequest
from partita.model.errors import UsageError
from partita.model.plan import Column
from partita.model.status import JobStatus
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage

DEFAULT_MAX_ROWS = 40
DEFAULT_MAX_WIDTH = 60
_ESCAPES = {code: repr(chr(code))[1:-1] for code in (*range(0x20), *range(0x7F, 0xA0))}
_NON_FINITE = re.compile(r"[:,\[](?ai:-?nan|-?inf)")
_STRING_OR_NON_FINITE = re.compile(r'"(?:[^"\\]+|\\.)*+"|(?ai:(-?nan)|(-?)inf(?:inity)?)')


class QueryResult(NamedTuple):
    columns: tuple[Column, ...]
    paths: list[str]
    """In the order of their rows."""
    row_count: int
    status: JobStatus
    lines: tuple[str, ...] = ()
    """Rows that no file holds."""

    def describe_columns(self) -> "QueryResult":
        rows = ({"column_name": column.name, "column_type": column.type} for column in self.columns)
        lines = tuple(json.dumps(row, separators=(",", ":")) for row in rows)
        columns = Column("column_name", "VARCHAR"), Column("column_type", "VARCHAR")
        return QueryResult(columns, [], len(lines), self.status, lines)

    def read_lines(self) -> Iterator[str]:
        """Yields each row of an uncompressed JSON output. Non-finite numbers are NaN, Infinity and -Infinity."""
        yield from self.lines
        for path in self.paths:
            with open(path, encoding="utf-8", newline="\n") as file:
                yield from (_normalize_non_finite(line.removesuffix("\n")) for line in file)


@contextmanager
def run_query(
    launcher: JobLauncher,
    build_request: Callable[[str], JobRequest],
    on_progress: Callable[[JobStatus], None] | None = None,
) -> Iterator[QueryResult]:
    """build_request receives a temporary output path, which is removed after the block."""
    with launcher.create_result_directory() as directory:
        path = os.path.join(directory, "output")
        job = launcher.submit(build_request(path))
        try:
            status = job.wait(on_progress=on_progress)
        except BaseException:
            job.cancel()  # Nobody else can read or resume this result.
            raise
        finally:
            job.close()
        manifest = read_output_manifest(PosixStorage(directory), path)
        assert manifest is not None
        paths = [os.path.join(path, file.path) for file in manifest.files]
        yield QueryResult(manifest.columns, paths, manifest.row_count, status)


def check_table_limits(max_rows: int, max_width: int) -> None:
    if max_rows < 1 or max_width < 1:
        raise UsageError(f"max_rows is {max_rows} and max_width is {max_width}: each must be at least 1")


def format_result(result: QueryResult, max_rows: int, max_width: int) -> str:
    """Returns the first max_rows rows of a JSON output as a table, with cells of at most max_width columns."""
    rows = [[column.name for column in result.columns], [column.type for column in result.columns]]
    for _, line in zip(range(max_rows), result.read_lines(), strict=False):
        rows.append(list(_split_values(line)))
    rows = [[_shorten_text(cell[: 4 * max_width].translate(_ESCAPES), max_width) for cell in row] for row in rows]
    widths = [max(map(cell_len, column)) for column in zip(*rows, strict=True)]
    rows.insert(2, ["-" * width for width in widths])
    lines = ["  ".join(map(set_cell_size, row, widths)).rstrip() for row in rows]
    if result.row_count > max_rows:
        return "\n".join([*lines, f"(the first {max_rows:,} of more rows)"])
    return "\n".join([*lines, f"({result.row_count:,} row{'s' * (result.row_count != 1)})"])


def _normalize_non_finite(line: str) -> str:
    """A value of the type JSON keeps its own spelling, such as nan or -INF."""

    def format_match(match: re.Match[str]) -> str:
        return "NaN" if match[1] else match[0] if match[2] is None else f"{match[2]}Infinity"

    return _STRING_OR_NON_FINITE.sub(format_match, line) if _NON_FINITE.search(line) else line


def _split_values(line: str) -> Iterator[str]:
    """line is an object without spaces between its members. Numbers and nested values keep their text."""
    decoder, end = json.JSONDecoder(parse_int=str), 0
    while line[end] != "}":
        start = decoder.raw_decode(line, end + 1)[1] + 1
        value, end = decoder.raw_decode(line, start)
        yield "NULL" if value is None else value if isinstance(value, str) else line[start:end]


def _shorten_text(text: str, max_width: int) -> str:
    return text if cell_len(text) <= max_width else f"{set_cell_size(text, max_width - 1)}…"
