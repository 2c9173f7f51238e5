"""Chooses whether exchange files are compressed. journal/shuffle-format.md has the measurements."""

from collections.abc import Sequence

from msgspec.structs import replace

from partita.files.posix.file_systems import is_on_network_mount
from partita.model.plan import Exchange
from partita.model.settings import JobSettings


def compress_exchanges(exchanges: Sequence[Exchange], settings: JobSettings, output_path: str) -> tuple[Exchange, ...]:
    """A local disk moves bytes faster than zstd level 1 compresses them. A network file system usually does not.

    The storage directory is on the file system of output_path, and a URL counts as a network mount. A retained run is
    compressed once and read by many jobs, when the page cache no longer holds it.
    """
    compression = run_compression = settings.shuffle_compression
    if compression == "auto":
        compression, run_compression = "zstd" if is_on_network_mount(output_path) else "fast", "zstd"
    return tuple(replace(item, compression=compression, run_compression=run_compression) for item in exchanges)
