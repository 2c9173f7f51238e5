"""CSV files whose quoted text has lines that look like rows."""

import hashlib
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.command import run_command

ROW_COUNT = 3000


def write_pages(path, suffix=""):
    """Writes about 20 MB, and returns the digest of each text."""
    generator = random.Random(1)
    lines = ["some words " * 3 + separator + "more words " * 3 for separator in (",", "", "")]
    texts = ["\n".join(generator.choices(lines, k=generator.randrange(80, 120))) for _ in range(ROW_COUNT)]
    rows = "".join(f'{index},"{text}"\n' for index, text in enumerate(texts))
    with pa.output_stream(path) as stream:
        stream.write(f"id,text\n{rows}{suffix}".encode())
    return [hashlib.md5(text.encode()).hexdigest() for text in texts]


def run_scan(directory, reader_options, *arguments, exit_code=0):
    query = f"SELECT md5(text) AS digest FROM read_csv('*.csv*'{reader_options})"
    (directory / "job.sql").write_text(f"COPY ({query}) TO 'output' (FORMAT parquet)")
    return run_command("run", "job.sql", "--slots=1", *arguments, cwd=directory, exit_code=exit_code)


@pytest.mark.parametrize(
    ("extension", "reader_options"),
    [
        ("csv", ""),
        ("csv.zst", ""),
        ("csv.gz", ", union_by_name = true"),
        ("csv", ", files_to_sniff = 1"),
        ("csv", ", auto_detect = false, header = true, columns = {id: 'TEXT', text: 'TEXT'}"),
    ],
)
def test_valid_file_is_neither_rejected_nor_skipped(tmp_path, extension, reader_options):
    expected = [digest for name in "ab" for digest in write_pages(tmp_path / f"{name}.{extension}")]
    run_scan(tmp_path, reader_options, "--max-bad-files=1")
    assert sorted(pq.read_table(tmp_path / "output")["digest"].to_pylist()) == sorted(expected)


@pytest.mark.parametrize("suffix", ['1,"truncated', '1,"truncated\n', "1,two,fields\n"])
def test_malformed_file_fails_the_job(tmp_path, suffix):
    write_pages(tmp_path / "a.csv", suffix)
    assert "a.csv" in run_scan(tmp_path, ", sample_size = 100", exit_code=1).stderr
    assert not (tmp_path / "output").exists()
