"""CSV files whose quoted text has lines that look like rows."""

import hashlib
import random

import pyarrow as pa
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


def run_scan(directory, reader_options, *arguments, exit_code=0, select_list="md5(text) AS digest"):
    query = f"SELECT {select_list} FROM read_csv('*.csv*'{reader_options})"
    (directory / "job.sql").write_text(f"COPY ({query}) TO 'output' (FORMAT parquet)")
    return run_command("run", "job.sql", "--slots=1", *arguments, cwd=directory, exit_code=exit_code)


@pytest.mark.parametrize("suffix", ['1,"truncated', '1,"truncated\n', "1,two,fields\n"])
def test_malformed_file_fails_the_job(tmp_path, suffix):
    write_pages(tmp_path / "a.csv", suffix)
    assert "a.csv" in run_scan(tmp_path, ", sample_size = 100", exit_code=1).stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    ("reader_options", "malformed_row", "trailing_row_count"),
    [("", '"2,ab', 700_000), (", null_padding = true", '2,"ab', 5000), (", strict_mode = false", '2,"ab', 700_000)],
)
def test_unclosed_quote_after_multiline_value_fails_the_job(
    tmp_path, reader_options, malformed_row, trailing_row_count
):
    """With parallel = false, DuckDB drops the rows after malformed_row without an error."""
    row = f"1,{'x' * 60}\n"
    (tmp_path / "a.csv").write_text(f'id,text\n1,"a\nb"\n{row * 50_000}{malformed_row}\n{row * trailing_row_count}')
    assert "a.csv" in run_scan(tmp_path, reader_options, exit_code=1, select_list="*").stderr
    assert not (tmp_path / "output").exists()
