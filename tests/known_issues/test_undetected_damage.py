"""Damage that a job could find only by reading all data once more, or that no checksum covers."""

from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client.verification import verify_path
from partita.model.errors import PartitaError
from partita.scheduler.config import SchedulerConfig
from partita.storage.job_store import JobStore
from partita.storage.verification import verify_output
from tests.delta.conftest import Crawl
from tests.execution.fault_campaign import SCENARIOS, run_fault
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.planting import FILTER, Jobs, plant_fault, replace_row
from tests.support.text_input import run_query


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


@mark_known_issue("the commit reads only the footers of a large output")
def test_page_that_is_damaged_before_the_commit_is_written_again(tmp_path, monkeypatch):
    jobs, commit_task, damaged_paths = Jobs(tmp_path), JobStore.commit_task, []

    def damage_first_output_file(store, manifest):
        if manifest.result.output_files and not damaged_paths:
            path = Path(store.storage.directory, store.job_directory, manifest.result.output_files[0].path)
            flip_bit(path, 100)
            damaged_paths.append(path)
        return commit_task(store, manifest)

    jobs.cluster.config = SchedulerConfig()  # A compaction would verify the checksums.
    jobs.write_pages(3, row_count=20_000)
    monkeypatch.setattr(JobStore, "commit_task", damage_first_output_file)
    jobs.run_query(FILTER, ", COMPRESSION uncompressed")
    assert damaged_paths
    with expect_known_issue():
        assert verify_output(jobs.output_path).problems == ()


@pytest.mark.parametrize("sampling", ["large", pytest.param("none", marks=mark_known_issue("no second decoder"))])
def test_row_that_a_decoder_replaces_fails_the_job(sampling):
    def plant(patch):
        plant_fault(patch, "scan.decoded_digests.DecodedDigests.add_batches", replace_row, argument_index=1)

    outcome = run_fault(plant, *SCENARIOS["filter"], sampling)
    with expect_known_issue():
        assert outcome.startswith("detected")


@pytest.mark.parametrize("has_checksums", [True, pytest.param(False, marks=mark_known_issue("the page stays valid"))])
def test_damaged_input_page_fails_the_job(tmp_path, monkeypatch, has_checksums):
    monkeypatch.chdir(tmp_path)
    path, options = tmp_path / "pages.parquet", {"compression": "none", "write_statistics": False}
    pq.write_table(pa.table({"text": ["intact"]}), path, write_page_checksum=has_checksums, **options)
    flip_bit(path, path.read_bytes().index(b"intact"))
    with suppress(PartitaError):
        rows = run_query("FROM 'pages.parquet'")
        with expect_known_issue():
            assert rows == [("intact",)]


@mark_known_issue("a refresh does not read the wide values that it keeps")
def test_refresh_does_not_keep_a_damaged_page(tmp_path):
    crawl = Crawl(tmp_path)
    crawl.run_job()
    path = max(crawl.table_path.glob("_data/*/part-*"), key=lambda item: item.stat().st_size)
    row_group = pq.read_metadata(path).row_group(0)
    text = next(item for item in map(row_group.column, range(row_group.num_columns)) if item.path_in_schema == "text")
    flip_bit(path, (text.dictionary_page_offset or text.data_page_offset) + text.total_compressed_size // 2)
    crawl.write_pages("a", "range(10000, 10050)")
    with suppress(PartitaError):
        crawl.plan_job().commit()
        with expect_known_issue():
            assert verify_path(crawl.table_path, None).problems == ()
