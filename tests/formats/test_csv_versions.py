"""A scan reads only the version of a CSV or gzip JSON file that its snapshot has checked."""

import gzip
import os
from pathlib import Path

import pytest

from partita.execution import runner
from partita.model.errors import PermanentTaskError
from tests.support.text_input import run_query


def encode_gzip_json(csv_content):
    return gzip.compress(b'{"%s": %s}' % tuple(csv_content.split()))


@pytest.mark.parametrize(
    ("name", "encode"), [("0.csv", bytes), ("0.csv.gz", gzip.compress), ("0.json.gz", encode_gzip_json)]
)
def test_directory_is_replaced_only_while_the_scan_reads(tmp_path, monkeypatch, name, encode):
    """The checks before and after the scan see the original file."""

    def swap_directories():
        for source, target in (("input", "spare"), ("other", "input"), ("spare", "other")):
            os.rename(tmp_path / source, tmp_path / target)

    def write_from_other_directory(*arguments):
        swap_directories()
        try:
            return write_stage_output(*arguments)
        finally:
            swap_directories()

    monkeypatch.chdir(tmp_path)
    for directory, content in (("input", b"id\n1\n"), ("other", b"id\n2\n")):
        os.mkdir(directory)
        Path(directory, name).write_bytes(encode(content))
    write_stage_output = runner.write_stage_output
    monkeypatch.setattr(runner, "write_stage_output", write_from_other_directory)
    monkeypatch.setattr("partita.execution.scan.source_input.verify_unchanged", lambda *_: None)
    with pytest.raises(PermanentTaskError, match=f"{name} changed after the job started"):
        run_query(f"FROM 'input/{name}'")
