"""Writes and scans large CSV files with quoted line breaks."""

import hashlib
import random

import pyarrow as pa

from tests.support.command import run_command

ROW_COUNT = 3000


def write_pages(path, suffix="", prefix=""):
    """Writes about 20 MB, and returns the digest of each text."""
    generator = random.Random(1)
    lines = ["some words " * 3 + separator + "more words " * 3 for separator in (",", "", "")]
    texts = ["\n".join(generator.choices(lines, k=generator.randrange(80, 120))) for _ in range(ROW_COUNT)]
    rows = "".join(f'{index},"{text}"\n' for index, text in enumerate(texts))
    with pa.output_stream(path) as stream:
        stream.write(f"id,text\n{prefix}{rows}{suffix}".encode())
    return [hashlib.md5(text.encode()).hexdigest() for text in texts]


def write_large_file(path, suffix):
    """Writes 1,500,001 rows of 300 MB before suffix, which exceed DuckDB's share of --task-memory=600MB."""
    block = b'1,"%s, x"\n' % (b"word " * 40) * 10_000
    with pa.output_stream(path) as stream:
        for chunk in [b'id,text\n0,"a\nb"\n', *[block] * 150, suffix]:
            stream.write(chunk)


def run_scan(directory, reader_options, *arguments, exit_code=0, select_list="md5(text) AS digest"):
    query = f"SELECT {select_list} FROM read_csv('*.csv*'{reader_options})"
    (directory / "job.sql").write_text(f"COPY ({query}) TO 'output' (FORMAT parquet)")
    return run_command("run", "job.sql", "--slots=1", *arguments, cwd=directory, exit_code=exit_code)
