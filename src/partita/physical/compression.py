"""Chooses whether exchange files are compressed. journal/shuffle-format.md has the measurements."""

from partita.model.plan import Compression
from partita.model.settings import JobSettings
from partita.storage.file_systems import is_on_network_mount


def choose_compression(settings: JobSettings, output_path: str) -> Compression:
    """A local disk moves bytes faster than zstd level 1 compresses them. A network file system usually does not.

    The storage directory is on the file system of output_path.
    """
    if settings.shuffle_compression != "auto":
        return settings.shuffle_compression
    return "zstd" if is_on_network_mount(output_path) else "fast"
