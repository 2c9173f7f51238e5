"""Compressed text files are read by their suffix, and a file that is not text never becomes rows."""

import bz2
import gzip
import io
import lzma
import random
import zlib
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
import zstandard

from partita.formats.text_streams import decompress_chunks
from partita.model.errors import PlanningError
from tests.support.inline import run_script
from tests.support.text_input import check_bad_file, run_query

FORMATS = ["csv", "json"]
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"ab" * 32 + b"\nsize 123\n"
COMPRESSORS = {"": bytes, ".gz": gzip.compress, ".zst": zstandard.compress, ".zstd": zstandard.compress}


def encode_rows(file_format, ids):
    if file_format == "csv":
        return ("id,url\n" + "".join(f"{index},u{index}\n" for index in ids)).encode()
    return "".join(f'{{"id": {index}, "url": "u{index}"}}\n' for index in ids).encode()


def format_reader(file_format, pattern):
    return f"read_{file_format.replace('json', 'ndjson')}('{pattern}', ignore_errors = true)"


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("suffixes", [[".zstd"], [".zstd", ".zst", ".zstd"], [".gz", ".zstd", ".zstd", ""]])
def test_zstd_suffix_is_read(file_format, suffixes):
    for index, suffix in enumerate(suffixes):
        Path(f"{index}.{file_format}{suffix}").write_bytes(COMPRESSORS[suffix](encode_rows(file_format, [index])))
    reader, expected = f"read_{file_format}('?.{file_format}*')", list(range(len(suffixes)))
    setup = f"SET VARIABLE ids = (SELECT list(id) FROM {reader});"
    run_script(f"{setup} COPY (SELECT id, getvariable('ids') FROM {reader}) TO 'output' (FORMAT parquet)")
    assert duckdb.sql("FROM 'output/*.parquet'").fetchall() == [(index, expected) for index in expected]


@pytest.mark.parametrize("file_format", FORMATS)
def test_zstd_suffix_selects_the_reader(file_format):
    Path(f"0.{file_format}.zstd").write_bytes(zstandard.compress(encode_rows(file_format, [1])))
    assert run_query(f"FROM '0.{file_format}.zstd'") == [(1, "u1")]


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("bad_index", [0, 1])
@pytest.mark.parametrize(
    ("suffix", "encode", "description"),
    [
        ("", gzip.compress, "gzip stream"),
        ("", zstandard.compress, "zstd stream"),
        (".xz", lzma.compress, "archive"),
        (".bz2", bz2.compress, "archive"),
        (".gz", lambda content: gzip.compress(gzip.compress(content)), "gzip stream"),
        ("", lambda content: LFS_POINTER, "Git LFS pointer"),
        (".zst", lambda content: LFS_POINTER, "Git LFS pointer"),
    ],
)
def test_file_that_is_not_text_is_bad(file_format, bad_index, suffix, encode, description):
    content = encode_rows(file_format, range(1000))
    Path(f"{1 - bad_index}.{file_format}").write_bytes(content)
    Path(f"{bad_index}.{file_format}{suffix}").write_bytes(encode(content))
    query = f"SELECT count(url) FROM {format_reader(file_format, f'?.{file_format}*')}"
    check_bad_file(query, rf"{bad_index}\.{file_format}.*{description}")
    with pytest.raises(PlanningError, match=description):
        run_query("SELECT getvariable('row_count')", f"SET VARIABLE row_count = ({query});")


@pytest.mark.parametrize("options", ["union_by_name = true", "union_by_name = true, compression = 'auto_detect'"])
def test_json_union_has_the_keys_of_files_with_different_codecs(options):
    Path("0.json.zstd").write_bytes(zstandard.compress(b'{"a": 1}'))
    Path("1.json.gz").write_bytes(gzip.compress(b'{"a": 1.5, "b": "x"}'))
    assert run_query(f"FROM read_json('?.json.*', {options})") == [(1, None), (1.5, "x")]


@pytest.mark.parametrize("file_format", FORMATS)
def test_input_without_a_text_file_is_refused(file_format):
    Path("0.txt").write_bytes(LFS_POINTER)
    with pytest.raises(PlanningError, match=r"0\.txt.*Git LFS pointer"):
        run_query(f"SELECT url FROM {format_reader(file_format, '*.txt')}")


@pytest.mark.parametrize("options", ["", ", columns = {id: 'BIGINT', url: 'VARCHAR'}"])
def test_json_file_without_a_record_is_bad(options):
    Path("0.json").write_bytes(encode_rows("json", [1]) + b"truncated\n")
    Path("1.json").write_text("<html>\n404\n</html>\n")
    reader = f"read_ndjson('{{}}.json', ignore_errors = true, maximum_sample_files = 1{options})"
    check_bad_file("FROM " + reader.replace("{}", "*"), r"1\.json.*no valid JSON record")
    assert run_query("FROM " + reader.replace("{}", "0")) == [(1, "u1"), (None, None)]


def compress_member(content, name):
    with gzip.GzipFile(name, "wb", fileobj=(buffer := io.BytesIO()), mtime=0) as file:
        file.write(content)
    return buffer.getvalue()


@pytest.mark.parametrize("max_member_bytes", [40, 5000, 3 << 20])
def test_gzip_members_give_whole_chunks(max_member_bytes):
    """Headers with a file name, trailers and empty members lie across the ends of inputs and chunks."""
    generator = random.Random(max_member_bytes)
    count = min(20_000, (12 << 20) // max_member_bytes)
    sizes = [generator.randrange(max_member_bytes) for _ in range(count)]
    members = [generator.choice([bytes(size), generator.randbytes(size).hex().encode()[:size]]) for size in sizes]
    Path("0.gz").write_bytes(b"".join(compress_member(member, "n" * generator.randrange(50)) for member in members))
    content = b"".join(members)
    expected = [content[start : start + 100_000] for start in range(0, len(content), 100_000)]
    assert list(map(bytes, decompress_chunks("0.gz", "gzip", chunk_bytes=100_000))) == expected


def test_damaged_gzip_stream_is_detected_where_zlib_detects_it():
    member = compress_member(encode_rows("json", range(30)), "name")
    streams = [member + member[:length] for length in range(1, len(member))]
    streams += [member + bytes(length) + end for length in (1, 7, 4096) for end in (b"", member)]
    streams += [member + member[:i] + bytes([member[i] ^ 1 << i % 8]) + member[i + 1 :] for i in range(len(member))]
    for stream in streams:
        Path("0.gz").write_bytes(stream)
        try:
            expected = pa.input_stream("0.gz").read()
        except OSError:
            with pytest.raises(ValueError, match="damaged or incomplete"):
                list(decompress_chunks("0.gz", "gzip"))
        else:
            assert b"".join(decompress_chunks("0.gz", "gzip")) == expected


@pytest.mark.parametrize(
    "suffix", ["", " ORDER BY ALL LIMIT 30000", " QUALIFY row_number() OVER (PARTITION BY id) = 1"]
)
def test_gzip_json_has_its_real_file_name_and_hive_keys(suffix):
    for index, extension in enumerate([".gz", "", ".gz"]):
        path = Path(f"a@b/key={index}/0.json{extension}")
        path.parent.mkdir(parents=True)
        path.write_bytes(COMPRESSORS[extension](encode_rows("json", range(index * 12_000, (index + 1) * 12_000))))
    query = f"FROM read_json('a@b/*/*', filename = true){suffix}"
    assert sorted(run_query(query)) == sorted(duckdb.sql(query).fetchall())


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("suffix", [".gz", ".zst"])
def test_suffix_after_a_question_mark_selects_the_codec(file_format, suffix):
    paths = [Path(f"input/{name}.{file_format}{suffix}").absolute() for name in ("a?b", "c", "d?e/f")]
    for index, path in enumerate(paths):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(COMPRESSORS[suffix](encode_rows(file_format, [index])))
    rows = run_query(f"SELECT id, filename FROM read_{file_format}('{paths[0].parent}/**', filename = true)")
    assert sorted(rows) == list(enumerate(map(str, paths)))


@pytest.mark.parametrize("extra_bytes", [0, 65_520, 65_535])
@pytest.mark.parametrize("name_bytes", [1, 200_000])
def test_gzip_header_may_exceed_an_input_of_the_inflater(extra_bytes, name_bytes):
    fields = extra_bytes.to_bytes(2, "little") + bytes(extra_bytes) + b"n" * name_bytes + b"\0comment\0"
    header = b"\x1f\x8b\x08\x1e" + bytes(6) + fields
    member = header + zlib.crc32(header).to_bytes(4, "little")[:2] + gzip.compress(b"text")[10:]
    Path("0.gz").write_bytes(member * 3)
    assert b"".join(decompress_chunks("0.gz", "gzip")) == b"text" * 3
    Path("0.gz").write_bytes(member + header[:-1])
    with pytest.raises(ValueError, match="damaged or incomplete"):
        list(decompress_chunks("0.gz", "gzip"))


def test_zstd_window_that_duckdb_cannot_read_is_named():
    parameters = zstandard.ZstdCompressionParameters(window_log=28)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    Path("0.jsonl.zst").write_bytes(compressor.compress(b'{"id": 1}\n') + compressor.flush())
    check_bad_file("FROM '0.jsonl.zst'", "zstd window exceeds 128 MiB")
