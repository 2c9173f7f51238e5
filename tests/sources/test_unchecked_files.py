"""Files that a job does not read in full: those of a reused result, and those that a hive filter excludes."""

import os
import time
from pathlib import Path

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.planner.planner import plan_job
from tests.sources.test_file_catalog import CLOCK_TICK_SECONDS
from tests.sources.test_omitted_files import cluster, read_rows, write_output
from tests.support.delta import read_with_deltalake

__all__ = ["cluster"]


@pytest.mark.parametrize("is_output", [False, True])
def test_refresh_keeps_no_row_of_a_file_with_an_unchanged_size_footer_and_modification_time(cluster, is_output):
    rows = "SELECT range AS id, repeat(md5(range::TEXT), 30) AS text FROM range(1000)"
    if is_output:
        write_output(cluster, rows, "clean/pages", ", COMPRESSION uncompressed")
    else:
        os.mkdir("clean/pages")
        duckdb.execute(f"COPY ({rows}) TO 'clean/pages/0.parquet' (COMPRESSION uncompressed)")
    query = "FROM 'clean/pages/*.parquet' QUALIFY row_number() OVER (PARTITION BY id ORDER BY id) = 1"
    script = f"COPY ({query}) TO '{os.path.abspath('table')}' (FORMAT parquet)"
    request = JobRequest(script, JobSettings(table=TableOptions()), overwrite=True)
    cluster.run_request(request)
    time.sleep(CLOCK_TICK_SECONDS)
    (path,) = Path("clean/pages").glob("*.parquet")
    ((old_text,),), status = duckdb.sql("SELECT md5('500')").fetchall(), path.stat()
    with path.open("r+b") as file:
        file.seek(file.read().index(old_text.encode() * 30))
        file.write(b"7" * 32)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    cluster.run_request(request)
    texts = dict(zip(*read_with_deltalake(Path("table").absolute()).to_pydict().values(), strict=True))
    assert texts[500] == "7" * 32 + old_text * 29


@pytest.mark.parametrize(
    ("reader", "excluded_content"),
    [
        ("read_json('lang=*/*.json', columns = {id: 'INTEGER'})", '{"id": 2, "lang": "en"}\n'),
        ("read_json('lang=*/*.json', ignore_errors = true)", '{"id": 2}\n{"id": 3, "lang": "en"'),
    ],
)
def test_filter_on_an_unchecked_key_selects_the_rows_of_duckdb(cluster, reader, excluded_content):
    """The directory decides the value of its key, also if every file is read."""
    for language, content in ("en", '{"id": 1}\n'), ("fr", excluded_content):
        os.mkdir(f"lang={language}")
        Path(f"lang={language}/0.json").write_text(content)
    all_rows = duckdb.sql(f"SELECT id, lang FROM {reader}").fetchall()
    expected = [row for row in all_rows if row[1] == "en"]
    assert read_rows(cluster, f"SELECT id, lang FROM {reader} WHERE lang = 'en'") == expected == [(1, "en")]


def test_file_that_tells_lost_blocks_from_an_outage_is_not_empty(tmp_path):
    for name, text in {"k=1/a": "", "k=1/b": '{"id": 1}\n', "k=2/a": '{"id": 2}\n'}.items():
        (path := tmp_path / f"{name}.jsonl").parent.mkdir(exist_ok=True)
        path.write_text(text)
    script = parse_script(f"COPY (FROM '{tmp_path}/*/*.jsonl' WHERE k = 1) TO '{tmp_path}/output' (FORMAT parquet)")
    sources = plan_job(script, JobSettings()).plan.sources
    assert [source.included_path for source in sources if source.is_key_check] == [f"{tmp_path}/k=1/b.jsonl"]
