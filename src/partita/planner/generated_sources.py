"""Completes a source of read_files with the identity of its generator and the widths of its first rows."""

import io
import signal
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from partita.files.stores import select_store
from partita.files.streams import RawStream
from partita.model.errors import PartitaError, PlanningError
from partita.model.functions import PythonFunction
from partita.model.plan import InputFile, Source
from partita.udf.child_process import ChildProcess

_SAMPLE_ROW_COUNT = 64
_SAMPLE_BYTES = 4 << 20
_SAMPLE_TIMEOUT_SECONDS = 10


def describe_generator(source: Source, listing: Sequence[InputFile], functions: Sequence[PythonFunction]) -> Source:
    """Returns any other source unchanged."""
    if not source.generator_name:
        return source
    function = next((f for f in functions if f.name == source.generator_name and f.kind == "generator"), None)
    if function is None:
        raise PlanningError(f"the job has no generator {source.generator_name}: call Session.read_files")
    largest = max(listing, key=lambda file: file.planned_version.size_bytes if file.planned_version else 0)
    widths = dict(source.estimated_column_widths)
    # The tasks report any error. The submitter need not have the generator's packages.
    with suppress(ChildProcessError, EOFError), ChildProcess(is_silent=True) as process:
        widths.update(zip(list(widths), process.call(_measure_widths, function, largest.path), strict=False))
    row_count = source.estimated_row_count * sum(source.estimated_column_widths.values()) / sum(widths.values())
    return replace(
        source,
        generator_identity=replace(function, name="").reuse_identity or "",  # A session numbers its generators.
        estimated_column_widths=widths,
        estimated_row_count=int(row_count) + 1,
    )


def _measure_widths(function: PythonFunction, path: str) -> list[float]:
    """Runs in a child process. Returns the mean bytes of each column, or nothing if the file has no valid row."""
    import pyarrow as pa

    from partita.udf.generators import FileGenerator

    signal.alarm(_SAMPLE_TIMEOUT_SECONDS)
    batches = []
    with suppress(PartitaError), select_store(path).open_file(path, None) as reader:
        for batch in FileGenerator(function).read_batches(io.BufferedReader(RawStream(reader, path)), 0, _SAMPLE_BYTES):
            batches.append(batch)
            if sum(map(len, batches)) >= _SAMPLE_ROW_COUNT or sum(item.nbytes for item in batches) >= _SAMPLE_BYTES:
                break
    row_count = sum(map(len, batches))
    return [max(column.nbytes / row_count, 1) for column in pa.Table.from_batches(batches)] if row_count else []
