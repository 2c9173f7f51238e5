"""Measures the CPU time that the codecs alone need: decompress the input once and compress the output once."""

import os
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

_PAGE_BYTES = 1 << 20
_SAMPLE_SECONDS = 1.5


def measure_codec_floor(data: Path, output: Path, codec: str, level: int, cores: Sequence[int]) -> float:
    """Returns CPU seconds, scaled from the codecs' rates on page text while all cores are busy."""
    costs = measure_codec_costs(next((data / "pages").glob("*.parquet")), codec, level, cores)
    sizes = [sum_uncompressed_bytes(directory.rglob("*.parquet")) for directory in (data, output)]
    return costs[0] * sizes[0] + costs[1] * sizes[1]


def measure_codec_costs(sample_path: Path, codec: str, level: int, cores: Sequence[int]) -> list[float]:
    """Returns the CPU seconds per uncompressed byte of decompression and of compression."""
    with ProcessPoolExecutor(len(cores), get_context("spawn")) as pool:
        costs = list(pool.map(partial(_measure_seconds_per_byte, sample_path, codec, level), cores))
    return [sum(values) / len(values) for values in zip(*costs, strict=True)]


def _measure_seconds_per_byte(path: Path, codec: str, level: int, core: int) -> tuple[float, float]:
    os.sched_setaffinity(0, {core})
    text = pq.ParquetFile(path).read_row_group(0, ["text"])["text"].chunk(0).buffers()[2]
    pages = [text.slice(start, _PAGE_BYTES) for start in range(0, text.size - _PAGE_BYTES, _PAGE_BYTES)]
    input_codec, output_codec = pa.Codec("zstd", 1), pa.Codec(codec, level if codec == "zstd" else None)
    compressed_pages = [input_codec.compress(page) for page in pages]
    decompress = partial(input_codec.decompress, decompressed_size=_PAGE_BYTES)
    return _time_pages(decompress, compressed_pages), _time_pages(output_codec.compress, pages)


def _time_pages(function, pages: Sequence[pa.Buffer]) -> float:
    start_seconds, page_count = time.thread_time(), 0
    while time.thread_time() - start_seconds < _SAMPLE_SECONDS:
        function(pages[page_count % len(pages)])
        page_count += 1
    return (time.thread_time() - start_seconds) / (page_count * _PAGE_BYTES)


def sum_uncompressed_bytes(paths: Iterable[Path]) -> int:
    footers = map(pq.read_metadata, paths)
    return sum(footer.row_group(index).total_byte_size for footer in footers for index in range(footer.num_row_groups))
