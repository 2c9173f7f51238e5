"""The SQL that a dataset adds for its actions must not hide the input from the checks of a job."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita


@pytest.fixture
def growing_pages(session, tmp_path):
    pq.write_table(pa.table({"url": ["a"]}), tmp_path / "a.parquet")
    pq.write_table(pa.table({"url": ["b"], "license": ["none"]}), tmp_path / "b.parquet")
    return session.read_parquet(tmp_path / "*.parquet")


@pytest.mark.parametrize(
    "transform",
    [
        lambda pages: pages,
        lambda pages: pages.select("*", "INTERVAL 1 MONTH AS age"),
        lambda pages: pages.map_batches(lambda batch: batch),
    ],
    ids=["plain", "stored as text", "map_batches"],
)
def test_column_of_a_later_file_fails_unless_it_is_omitted(growing_pages, transform):
    with pytest.raises(partita.JobFailedError, match='column "license" holds'):
        transform(growing_pages).to_arrow()
    assert sorted(transform(growing_pages.select("url")).to_arrow()["url"].to_pylist()) == ["a", "b"]


def test_to_arrow_does_not_return_json_quotes_as_text(session, tmp_path):
    (tmp_path / "titles.jsonl").write_text('{"title": "Home"}\n{"title": 404}\n')
    with pytest.raises(partita.JobFailedError, match="would keep its quotes"):
        session.read_json(tmp_path / "titles.jsonl").to_arrow()


def test_write_delta_skips_a_bad_file(session, tmp_path):
    pq.write_table(pa.table({"url": ["a"]}), tmp_path / "a.parquet")
    (tmp_path / "b.parquet").write_text("damaged")
    job = session.read_parquet(tmp_path / "*.parquet").write_delta(tmp_path / "table", max_bad_files=1)
    assert job.get_status().output_row_count == 1
