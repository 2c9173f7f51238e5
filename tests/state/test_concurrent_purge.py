"""A job that was unfinished during a purge must not bring the purged rows back into the state directory."""

from unittest import mock

import pytest

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from partita.storage.state.removal import purge_runs
from partita.storage.state.store import StateStore
from tests.state.corpus import NEWEST
from tests.state.test_retained_runs import write_table


@pytest.mark.parametrize(("pages", "expected_run_count"), [("pages/*", 0), ("unrelated/*", 1)])
def test_unfinished_job_publishes_no_run_over_purged_inputs(corpus, pages, expected_run_count):
    corpus.write_pages("unrelated/a")
    query, output_path = corpus.format_query(NEWEST, pages), corpus.directory / "output"
    job = corpus.cluster.submit_request(
        JobRequest(f"COPY ({query}) TO '{output_path}' (FORMAT parquet)", JobSettings())
    )
    write_table(corpus, purge_deleted=True)
    corpus.cluster.run_job(job)
    corpus.assert_output_equals(output_path, query)
    assert len(corpus.list_runs()) == expected_run_count
    corpus.run_query(pages=pages)
    assert len(corpus.list_runs()) == 1


def test_purge_just_before_a_publication_removes_its_run(corpus):
    publish_entry, purged_keys = StateStore.publish_entry, []

    def purge_and_publish(state, key, *arguments):
        if key.startswith("run"):
            purge_runs(state.storage, f"{corpus.directory}/table", [f"{corpus.directory}/pages/a.parquet"])
            purged_keys.append(key)
        return publish_entry(state, key, *arguments)

    with mock.patch.object(StateStore, "publish_entry", purge_and_publish):
        corpus.run_query()
    assert purged_keys and corpus.list_runs() == []
