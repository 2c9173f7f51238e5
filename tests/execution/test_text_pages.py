"""The reader and writer of long strings agree with PyArrow and DuckDB."""

import functools
import itertools
import json
import random
from contextlib import nullcontext
from dataclasses import replace

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution.arrow import utf8
from partita.execution.arrow.fingerprint import digest_rows, hash_summaries, summarize_ends
from partita.execution.arrow.string_views import build_views, validate_string_views
from partita.execution.context import TaskContext
from partita.execution.parquet import lz4, snappy, text_reader, text_writer
from partita.execution.parquet.pages import ColumnChunk
from partita.execution.scan.decoder import PYARROW_ERRORS
from partita.model import thresholds
from partita.model.errors import PartitaError
from partita.model.memory import divide_memory
from tests.support.command import run_command
from tests.support.inline import DEFAULT_MEMORY_LIMIT_BYTES, get_spill_directory, run_script
from tests.support.oracle import assert_matches_duckdb

CODECS = ["zstd", "snappy", "lz4", "gzip", "none"]


def generate_texts(seed, null_fraction):
    generator = random.Random(seed)
    lengths = [*range(15), 128, 200, 255, 256, 3000, 20_000]
    texts = ["".join(generator.choices("aé語😀\0", k=generator.choice(lengths))) for _ in range(100)]
    return [None if generator.random() < null_fraction else generator.choice(texts) for _ in range(400)]


def decode_file(content):
    metadata = pq.read_metadata(pa.BufferReader(content))
    chunk = metadata.row_group(0).column(0)
    row_count, end = metadata.num_rows, 4 + chunk.total_compressed_size
    ends = np.zeros(row_count, "V12")
    arrays = text_reader.decode_text_chunk(
        lambda start, end: pa.py_buffer(content)[start:end],
        ColumnChunk("text", 0, 4, 4, end, chunk.compression, row_count, row_count, 0, 0, False, True),
        metadata.schema.column(0).max_definition_level > 0,
        ends.put,
        TaskContext(get_spill_directory(), "0", DEFAULT_MEMORY_LIMIT_BYTES, get_spill_directory()),
    )
    column = pa.chunked_array(list(map(validate_string_views, arrays)))
    column.validate(full=True)
    assert hash_summaries(summarize_ends(ends), 0).tolist() == digest_rows(pa.table({"text": column})).tolist()
    return column.to_pylist()


def encode_with_pyarrow(texts, **options):
    schema, stream = pa.schema([pa.field("text", pa.string(), None in texts)]), pa.BufferOutputStream()
    pq.write_table(pa.table([texts], schema), stream, write_batch_size=50, data_page_size=1000, **options)
    return stream.getvalue().to_pybytes()


@pytest.mark.parametrize("null_fraction", [0, 0.02, 0.97, 1])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("spills_dictionary", [False, True])
def test_reader_decodes_the_pages_of_both_libraries(
    tmp_path, monkeypatch, null_fraction, is_streamed, spills_dictionary
):
    if is_streamed:
        monkeypatch.setattr(thresholds, "MAX_WHOLE_PAGE_BYTES", 10)
        monkeypatch.setattr(thresholds, "PAGE_PIECE_BYTES", 37)
        monkeypatch.setattr(text_reader, "_MEMORY_PER_PAGE_BYTE", 1 << 60)
        monkeypatch.setattr(snappy, "_INPUT_PIECE_BYTES", 300)
        monkeypatch.setattr(lz4, "_PIECE_BYTES", 3000)
    if spills_dictionary:
        monkeypatch.setattr(TaskContext, "budget", replace(divide_memory(DEFAULT_MEMORY_LIMIT_BYTES), sort_bytes=0))
    texts = generate_texts(1, null_fraction)
    for codec, version, dictionary_bytes in itertools.product(CODECS, ["1.0", "2.0"], [0, 1000, 1 << 30]):
        options = {"use_dictionary": dictionary_bytes > 0, "dictionary_pagesize_limit": dictionary_bytes}
        assert decode_file(encode_with_pyarrow(texts, compression=codec, data_page_version=version, **options)) == texts
    for codec, encoding in itertools.product(["zstd", "none"], text_reader.DELTA_ENCODINGS):
        content = encode_with_pyarrow(texts, compression=codec, use_dictionary=False, column_encoding=encoding)
        assert decode_file(content) == texts
    for dictionary_size, version in ((0, "V1"), (1000, "V1"), (0, "V2")):
        options = f"COMPRESSION zstd, DICTIONARY_SIZE_LIMIT {dictionary_size}, PARQUET_VERSION {version}"
        duckdb.execute(f"COPY (SELECT unnest(?::VARCHAR[])) TO '{tmp_path}/a.parquet' ({options})", [texts])
        assert decode_file((tmp_path / "a.parquet").read_bytes()) == texts


@pytest.mark.parametrize("is_streamed", [False, True])
def test_corrupt_page_gives_an_expected_error_or_a_valid_array(monkeypatch, is_streamed):
    if is_streamed:
        monkeypatch.setattr(text_reader, "_MEMORY_PER_PAGE_BYTE", 1 << 60)
    content = encode_with_pyarrow([text and text[:9] for text in generate_texts(2, 0.1)], dictionary_pagesize_limit=500)
    generator, error_count = random.Random(3), 0
    for _ in range(300):
        corrupt_content = bytearray(content)
        corrupt_content[generator.randrange(4, 2000)] = generator.randrange(256)
        try:
            assert len(decode_file(bytes(corrupt_content))) == 400
        except PYARROW_ERRORS:
            error_count += 1
    assert error_count > 100


@pytest.mark.parametrize(("codec", "null_fraction"), [("zstd", 0), ("snappy", 0.3)])
def test_both_libraries_decode_the_pages_of_the_writer(tmp_path, monkeypatch, codec, null_fraction):
    monkeypatch.setattr(text_writer, "_PAGE_BYTES", 30_000)
    texts = pa.array(generate_texts(4, null_fraction))
    pq.write_table(table := pa.table({"text": texts, "blob": texts.cast(pa.binary())}), tmp_path / "a.parquet")
    run_script(f"COPY (FROM '{tmp_path}/a.parquet') TO '{tmp_path}/output' (FORMAT parquet, COMPRESSION {codec})")
    (path,) = (tmp_path / "output").iterdir()
    assert pq.read_metadata(path).row_group(0).column(0).encodings == ("PLAIN", "RLE")
    assert pq.read_table(path) == table == duckdb.read_parquet(str(path)).to_arrow_table()


@pytest.mark.parametrize("unused_bytes", [0, 1000])
def test_character_that_spans_two_values_is_invalid(unused_bytes):
    content = np.frombuffer(b"a" * 20 + b"\xc3\0\xa9" + b"a" * (20 + unused_bytes), np.uint8)
    with pytest.raises(pa.ArrowInvalid):
        validate_string_views(build_views(content, np.array([0, 22]), np.array([21, 21])))


@pytest.mark.parametrize("block_bytes", [200, 1 << 20])
def test_utf8_validation_without_ascii_segments_agrees_with_python(monkeypatch, block_bytes):
    monkeypatch.setattr(utf8, "_MIN_NON_ASCII_SHARE", 0)
    monkeypatch.setattr(utf8, "_MIN_DENSE_SHARE", 2)
    monkeypatch.setattr(utf8, "_BLOCK_BYTES", block_bytes)
    character = "😀".encode()
    for offset, cut, gap_bytes, tail_bytes in itertools.product(
        [*range(58, 66), *range(188, 204)], range(5), [0, 1, 63, 64, 128, 200], [0, 70]
    ):
        content = b"a" * offset + character[:cut] + b"a" * gap_bytes + character[cut:] + b"a" * tail_bytes
        with nullcontext() if cut in (0, 4) or not gap_bytes else pytest.raises(pa.ArrowInvalid):
            utf8.validate_utf8(np.frombuffer(content, np.uint8))


@pytest.mark.parametrize(("min_non_ascii_share", "min_dense_share"), [(0, 0), (0, 2), (2, 2)])
def test_utf8_validation_agrees_with_python(monkeypatch, min_non_ascii_share, min_dense_share):
    monkeypatch.setattr(utf8, "_MIN_NON_ASCII_SHARE", min_non_ascii_share)
    monkeypatch.setattr(utf8, "_MIN_DENSE_SHARE", min_dense_share)
    monkeypatch.setattr(utf8, "_BLOCK_BYTES", 5)
    leading_bytes = [0x7F, 0x80, 0xC0, 0xC1, 0xC2, 0xDF, 0xE0, 0xE1, 0xED, 0xEF, 0xF0, 0xF1, 0xF4, 0xF5, 0xFF]
    second_bytes = [0x41, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC2]
    tails = [b"", b"a", b"\x80", b"\x80a", b"\xbf\xbf", b"\x80\x80\x80", b"\x80\xc2\x80"]
    for prefix, first, second, tail in itertools.product(
        [b"", b"abc", "éé".encode()], leading_bytes, second_bytes, tails
    ):
        content = prefix + bytes([first, second]) + tail
        if content.decode(errors="ignore").encode() == content:
            utf8.validate_utf8(np.frombuffer(content, np.uint8))
        else:
            with pytest.raises(pa.ArrowInvalid):
                utf8.validate_utf8(np.frombuffer(content, np.uint8))


@pytest.mark.parametrize(("row_count", "text_length"), [(30_000, 8000), (1000, 300_000)])
@pytest.mark.parametrize("codec", ["zstd", "snappy"])
def test_dictionary_page_larger_than_the_memory_limit(tmp_path, row_count, text_length, codec):
    table = pa.table({"id": range(row_count), "text": [str(index).ljust(text_length) for index in range(row_count)]})
    pq.write_table(table, tmp_path / "pages.parquet", dictionary_pagesize_limit=1 << 30, compression=codec)
    script = f"COPY (SELECT id, md5(text) FROM '{tmp_path}/pages.parquet') TO '{tmp_path}/output' (FORMAT parquet)"
    (tmp_path / "job.sql").write_text(script)
    result = run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=300MB", "--json")
    assert json.loads(result.stdout)["peak_task_memory_bytes"] <= 300_000_000  # The worker's polls may miss the peak.
    assert assert_matches_duckdb(script, tmp_path / "output") == row_count


@pytest.mark.parametrize(
    ("text_type", "options"),
    [
        (pa.string(), {"compression": "none"}),
        (pa.string(), {"compression": "lz4"}),
        (pa.string(), {"column_encoding": "DELTA_LENGTH_BYTE_ARRAY"}),
        (pa.binary(), {}),
    ],
)
def test_data_page_larger_than_the_memory_limit(tmp_path, text_type, options):
    table = pa.table({"text": pa.array((str(index).ljust(8000) for index in range(30_000)), text_type)})
    page_options = {"compression": "zstd", "data_page_size": 1 << 30, "max_rows_per_page": len(table), **options}
    pq.write_table(table, tmp_path / "pages.parquet", use_dictionary=False, **page_options)
    query = f"SELECT md5(text) FROM read_parquet('{tmp_path}/pages.parquet', binary_as_string = TRUE)"
    (tmp_path / "job.sql").write_text(script := f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    result = run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=300MB", "--json")
    assert json.loads(result.stdout)["peak_task_memory_bytes"] <= 300_000_000
    assert assert_matches_duckdb(script, tmp_path / "output") == len(table)


@pytest.mark.parametrize("text", ["é", "é" * 400])
@pytest.mark.parametrize("suffix", [b"", b"\xff"])
def test_unannotated_text_is_validated_as_in_duckdb(tmp_path, text, suffix):
    values = [f"{text}{index}".encode() for index in range(999)] + [None, text.encode() + suffix]
    pq.write_table(pa.table({"text": values}), tmp_path / "pages.parquet")
    query = f"FROM read_parquet('{tmp_path}/pages.parquet', binary_as_string = true)"
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    if suffix:
        with pytest.raises(PartitaError, match=r"(?i)utf-?8"):
            run_script(script)
    else:
        run_script(script)
        assert assert_matches_duckdb(script, tmp_path / "output") == len(values)


@pytest.mark.parametrize("seed", range(4))
def test_lz4_pieces_equal_the_block(monkeypatch, seed):
    monkeypatch.setattr(lz4, "_PIECE_BYTES", 1000)
    generator = random.Random(seed)
    runs = [generator.randbytes(generator.choice([1, 7, 300, 40_000])) * generator.choice([1, 2, 9]) for _ in range(9)]
    block = pa.compress(content := b"".join(generator.choices(runs, k=30)), "lz4_raw")
    decompress = functools.partial(lz4.decompress_pieces, lambda start, end: block[start:end])
    assert b"".join(decompress(range(len(block)), len(content))) == content
    for end, size_bytes in ((len(block) - 1, len(content)), (len(block), len(content) - 1)):
        with pytest.raises((ValueError, LookupError)):
            list(decompress(range(end), size_bytes))
