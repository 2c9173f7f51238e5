"""Chooses whether exchange files are compressed. journal/shuffle-format.md has the measurements."""

from collections.abc import Sequence

from msgspec.structs import replace

from partita.model.plan import Compression, Exchange, Stage
from partita.model.settings import JobSettings
from partita.storage.file_systems import is_on_network_mount


def choose_compression(settings: JobSettings, output_path: str) -> Compression:
    """A local disk moves bytes faster than zstd level 1 compresses them. A network file system usually does not.

    The storage directory is on the file system of output_path.
    """
    if settings.shuffle_compression != "auto":
        return settings.shuffle_compression
    return "zstd" if is_on_network_mount(output_path) else "fast"


def compress_exchanges(
    exchanges: Sequence[Exchange], stages: Sequence[Stage], settings: JobSettings, output_path: str
) -> tuple[Exchange, ...]:
    """A retained run is compressed once and read by many jobs, when the page cache no longer holds it."""
    compressions = [choose_compression(settings, output_path)] * len(exchanges)
    for stage in stages:
        if stage.retention and stage.output_exchange_index is not None and settings.shuffle_compression == "auto":
            compressions[stage.output_exchange_index] = "zstd"
    return tuple(replace(item, compression=value) for item, value in zip(exchanges, compressions, strict=True))
