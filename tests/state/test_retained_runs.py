import errno
import inspect
import os
import shutil
import time
from unittest import mock

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import partita
from partita.client.request import JobRequest
from partita.model.assignment import AttemptFailure
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.scheduler.config import SchedulerConfig
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.records import frame_payload, unframe_payload
from partita.storage.state.runs import COVERED_FILE, RunManifest
from partita.worker.pipe import FailureRaised
from tests.state.corpus import CLEAN, NEWEST
from tests.support.cluster import Cluster, assert_no_integrity_failure
from tests.support.delta import assert_table_equals


def write_table(corpus, query=NEWEST, pages="pages/*", expected_query=None, **flags):
    query, table_path = corpus.format_query(query, pages), corpus.directory / "table"
    script = f"COPY ({query}) TO '{table_path}' (FORMAT parquet)"
    status = corpus.cluster.run_request(JobRequest(script, JobSettings(table=TableOptions(**flags)), overwrite=True))
    assert_table_equals(table_path, expected_query or query)
    return status


def damage_text(path):
    with path.open("r+b") as file:
        file.seek(pq.read_metadata(path).row_group(0).column(3).dictionary_page_offset)
        file.write(b"\xff" * 200)


def test_job_scans_only_the_file_versions_that_no_run_covers(corpus):
    assert corpus.count_reused_files(CLEAN) == 0
    corpus.write_pages("pages/a")
    corpus.write_pages("pages/n", 30)
    (corpus.directory / "pages/p.parquet").unlink()
    status = corpus.run_query(CLEAN, bucket_count=5, task_size_bytes=1)
    assert status.reused_file_count == 3
    assert sum(entry.read_row_count for entry in status.ledger if entry.producer_name.startswith("snapshot")) == 70
    assert corpus.count_reused_files(CLEAN) == 5


def test_ties_follow_the_current_listing(corpus):
    for name in "mno":
        corpus.write_pages(f"pages/{name}", url=list(map(str, range(40))))
    query, counts = "FROM {pages} QUALIFY row_number() OVER (PARTITION BY url) = 1", []
    for names in ("mno", "onm", "nom", "om", "oom"):
        paths = [f"pages/{name}" for name in names]
        counts.append(corpus.count_reused_files(query, " ".join(paths), corpus.format_query("FROM {pages}", paths[0])))
    assert counts == [0, 3, 3, 2, 2]


def test_refresh_breaks_ties_by_the_current_listing(corpus):
    for name in "mno":
        corpus.write_pages(f"pages/{name}", url=list(map(str, range(40))))
    query = "FROM {pages} QUALIFY row_number() OVER (PARTITION BY url) = 1"
    for names, min_count in (("mno", 0), ("onm", 3), ("nom", 3), ("mo", 2)):
        paths = [f"pages/{name}" for name in names]
        status = write_table(corpus, query, " ".join(paths), corpus.format_query("FROM {pages}", paths[0]))
        assert status.reused_file_count >= min_count


def test_zipped_and_nested_unnests_share_no_run(corpus):
    for rows in (
        "SELECT url, unnest([id, 1]) AS a, unnest([score, 2]) AS b FROM {pages}",
        "SELECT url, a, unnest([score, 2]) AS b FROM (SELECT *, unnest([id, 1]) AS a FROM {pages})",
    ):
        query = f"SELECT *, count(*) OVER (PARTITION BY url) FROM ({rows})"
        assert corpus.count_reused_files(query) == 0 < corpus.count_reused_files(query)


def test_hot_key_is_reduced_only_within_each_file(corpus):
    for score, name in enumerate("mnop"):
        corpus.write_pages(f"pages/{name}", hot_share=1, score=[score] * 40)
    status = corpus.run_query()
    assert next(stage for stage in status.stages if stage.name == "stage0").output_row_count == 4
    (corpus.directory / "pages/p.parquet").unlink()
    assert corpus.count_reused_files() == 3


@pytest.mark.parametrize("file_format", ["csv", "json"])
def test_text_files_are_retained(corpus, file_format):
    def convert_file(name, target_name):
        source, target = f"{corpus.directory}/pages/{name}.parquet", f"{corpus.directory}/{target_name}.{file_format}"
        corpus.connection.execute(f"COPY (SELECT id, url, score FROM '{source}') TO '{target}'")

    query = NEWEST.format(pages=f"read_{file_format}('{corpus.directory}/*.{file_format}')")
    for index in range(33):  # DuckDB detects the schema from the leading files.
        corpus.write_pages("pages/m", 3)
        convert_file("m", f"a{index}")
    convert_file("n", "z")
    corpus.run_query(query)
    convert_file("o", "b")
    assert corpus.count_reused_files(query) == 34


def test_changed_deletion_vector_of_an_input_is_not_reused(corpus):
    query = NEWEST.format(pages=f"delta_scan('{corpus.directory}/table')")
    for max_score in (100, 97, 94):
        corpus.write_pages("blocklist/a", 101 - max_score, score=range(max_score, 101))
        selection = "FROM {pages} ANTI JOIN {blocklist} USING (score)"
        write_table(corpus, selection)
        expected_query = NEWEST.format(pages=f"({corpus.format_query(selection)})")
        assert [corpus.count_reused_files(query, expected_query=expected_query) for _ in range(2)] == [0, 1]


def test_file_that_turns_out_bad_is_masked(corpus):
    path = corpus.directory / "pages/n.parquet"
    damage_text(path)
    expected_query = corpus.format_query(NEWEST, "pages/[mop]")
    with pytest.raises(PermanentTaskError, match="unusable"):
        corpus.run_query()
    status = corpus.run_query(expected_query=expected_query, max_bad_files=1)
    assert (status.reused_file_count, list(status.skipped_files)) == (4, [str(path)])


@pytest.mark.parametrize("attempt_index", range(5))
def test_state_can_vanish_during_a_job(corpus, attempt_index):
    def run_attempt(start):
        if run_attempt_mock.call_count == attempt_index + 1:
            shutil.rmtree(corpus.state_directory)
        run_real_attempt(start)

    corpus.run_query(CLEAN)
    corpus.write_pages("pages/a")
    run_real_attempt = corpus.cluster._run_attempt
    with mock.patch.object(corpus.cluster, "_run_attempt", side_effect=run_attempt) as run_attempt_mock:
        corpus.run_query(CLEAN)
    assert corpus.count_reused_files(CLEAN) == 6


def test_run_that_the_workers_may_not_read_is_discarded(corpus):
    def open_file(path, *arguments, **options):
        if str(path).startswith("../state/") and "file_reader" in inspect.stack(0)[1].filename:
            raise PermissionError(path)
        return open_real_file(path, *arguments, **options)

    corpus.write_pages("pages/m", 30_000, 10**9, text=[""] * 30_000)  # Executors cache smaller runs.
    corpus.run_query()
    open_real_file = os.open
    with mock.patch("os.open", open_file):
        assert corpus.count_reused_files() == 0


def test_resumed_job_selects_again_after_a_covered_file_is_replaced(corpus):
    damage_text(corpus.directory / "pages/n.parquet")
    with pytest.raises(PermanentTaskError, match="unusable"):
        corpus.run_query()
    query = corpus.format_query(NEWEST)
    request = JobRequest(f"COPY ({query}) TO '{corpus.directory}/output' (FORMAT parquet)", JobSettings())
    job = corpus.cluster.submit_request(request)
    with pytest.raises(PermanentTaskError, match="unusable"):
        corpus.cluster.run_job(job)
    corpus.write_pages("pages/n", 100)
    job.resume(False, None)
    assert corpus.cluster.run_job(job).reused_file_count == 3
    corpus.assert_output_equals(corpus.directory / "output", query)


def test_ledger_detects_a_reader_that_does_not_mask(corpus):
    query = "SELECT id, count(*) OVER (PARTITION BY url) FROM {pages}"
    corpus.run_query(query)
    with (
        mock.patch("partita.execution.exchange.file_reader.translate_rows", lambda batch, *_: batch),
        pytest.raises(PermanentTaskError, match="is 160, expected 120"),
    ):
        corpus.run_query(query, "pages/[mno]")


def falsify_row_checksums(run_directory, field_name):
    """Keeps the manifest's checksum valid, so that only the ledger can detect the change."""
    path = run_directory / "manifest"
    manifest = msgspec.msgpack.decode(unframe_payload(path.name, path.read_bytes()), type=RunManifest)
    covered_files = np.frombuffer(manifest.covered_files, COVERED_FILE).copy()
    covered_files[field_name] += 1
    path.write_bytes(frame_payload(msgspec.msgpack.encode(replace(manifest, covered_files=covered_files.tobytes()))))


@pytest.mark.parametrize("pages", ["pages/*", "pages/[mn]"], ids=["retained", "compacted"])
@pytest.mark.parametrize("field_name", ["row_count", "fingerprint"])
def test_run_that_fails_the_ledger_is_discarded(corpus, caplog, field_name, pages):
    corpus.run_query()
    (run_directory,) = corpus.list_runs()
    falsify_row_checksums(run_directory, field_name)
    query = corpus.format_query(NEWEST, pages)
    request = JobRequest(f"COPY ({query}) TO '{corpus.directory}/output' (FORMAT parquet)", JobSettings())
    assert corpus.cluster.run_job(corpus.cluster.submit_request(request), may_discard_runs=True).reused_file_count == 0
    corpus.assert_output_equals(corpus.directory / "output", query)
    assert not run_directory.exists() and corpus.count_reused_files(pages="pages/[mn]") == 2
    record = next(record for record in caplog.records if record.message == "retained runs discarded")
    assert record.runs == (run_directory.name,) and record.reason.startswith("integrity check failed")


def test_real_nodes_refresh_a_table_despite_damaged_runs(corpus, tmp_path_factory):
    def count_reused_files(**flags):
        script = f"COPY ({query}) TO '{table_path}' (FORMAT parquet)"
        status = session.submit(script, output_format="delta", overwrite=True, **flags).wait()
        assert_table_equals(table_path, query)
        cluster.wait_for_cleanup(JobStore(cluster.storage, status.job_id))
        return status.reused_file_count

    query, table_path = corpus.format_query(NEWEST), corpus.directory / "table"
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        state_directory = cluster.directory / "storage/state"
        with partita.connect(cluster.storage.directory) as session:
            assert count_reused_files() == 0
            corpus.write_pages("pages/a")  # It changes the positions of all other files.
            corpus.write_pages("pages/n")
            assert count_reused_files() == 3
            damaged_paths = list(state_directory.glob("run*/*.exchange"))
            for path in damaged_paths:
                path.write_bytes(bytes(path.stat().st_size))
            cluster.workers[0].kill()  # Its executor caches small runs.
            cluster.start_worker()
            count_reused_files()  # A later selection may reuse what the same job has published.
            assert damaged_paths and not any(map(os.path.exists, damaged_paths))
            damaged_paths = list(state_directory.glob("run*"))
            for path in damaged_paths:
                falsify_row_checksums(path, "fingerprint")
            assert_no_integrity_failure(cluster.drivers + cluster.workers)
            cluster.expects_integrity_failure = True
            count_reused_files()
            assert "integrity check failed" in cluster.drivers[0].read_log("retained runs discarded")[-1]["reason"]
            assert damaged_paths and not any(map(os.path.exists, damaged_paths))
            failure_count = cluster.drivers[0].log_path.read_text().count("integrity check failed")
            assert count_reused_files() > 5
            assert count_reused_files(purge_deleted=True) == 0
            assert not any(state_directory.glob("run*"))
    assert cluster.drivers[0].log_path.read_text().count("integrity check failed") == failure_count
    assert_no_integrity_failure(cluster.workers)


def test_runs_stay_few_and_small_under_a_retention_window(corpus):
    paths, sizes = sorted(corpus.directory.glob("pages/*")), []
    for night in range(24):
        paths.append(corpus.write_pages(f"pages/{corpus.generator.getrandbits(32):x}", 200, 10_000))
        if night >= 8:
            paths.pop(0).unlink()
        assert corpus.count_reused_files() == (len(paths) - 1 if night else 0)
        assert len(corpus.list_runs()) <= 6
        sizes.append(sum(path.stat().st_size for path in corpus.state_directory.glob("run*/*")))
    shutil.rmtree(corpus.state_directory)
    corpus.run_query()
    assert max(sizes) < 1.4 * sum(path.stat().st_size for path in corpus.state_directory.glob("run*/*"))


def test_compaction_for_one_glob_keeps_the_run_of_another(corpus):
    counts = [corpus.count_reused_files(pages=pages) for pages in ("pages/*", "pages/[mn]", "pages/[mn]", "pages/*")]
    assert counts == [0, 2, 2, 4]


def test_job_without_state_neither_reads_nor_writes_it(corpus):
    corpus.run_query(uses_state=False)
    assert not corpus.state_directory.exists()
    corpus.run_query()
    assert corpus.count_reused_files(uses_state=False) == 0


@pytest.mark.parametrize("key", ["score + epoch_us(now())", "text"])
def test_clock_and_wide_values_are_not_reused(corpus, key):
    query = f"SELECT id, count(*) OVER (PARTITION BY {key}) FROM {{pages}}"
    assert [corpus.count_reused_files(query) for _ in range(2)] == [0, 0]


@pytest.mark.parametrize(
    "rows",
    [
        "FROM {pages} WHERE score * 1000 < year(now()) + 50000 AND length(text) > 1000",
        "FROM (FROM {pages} UNION ALL FROM {blocklist}) WHERE length(text) > 1000",
        "FROM {pages} ANTI JOIN {blocklist} USING (score) WHERE length(text) > 1000",
    ],
)
def test_scan_of_text_is_retained_despite_a_clock_union_or_join(corpus, rows):
    query = NEWEST.replace("{pages}", f"({rows})")
    first_count, next_count = (corpus.count_reused_files(query, late_materialization="on") for _ in range(2))
    assert first_count == 0 and next_count >= 4


def test_default_state_limit_follows_the_size_of_the_file_system(corpus, monkeypatch):
    corpus.cluster.config, counts = SchedulerConfig(max_state_bytes=None), []
    for total_bytes in (10, 1 << 30, 0, 0):
        monkeypatch.setattr("partita.driver.state_commands.shutil", module := mock.Mock())
        module.disk_usage.return_value.total = total_bytes
        counts.append(corpus.count_reused_files())
    assert counts == [0, 0, 4, 4]


def test_run_of_many_files_is_merged_in_levels(corpus):
    sizes = {"min_task_bytes": 100, "tail_task_bytes": 200, "max_task_bytes": 400, "open_cost_bytes": 1 << 30}
    corpus.cluster.config = SchedulerConfig(**sizes, min_merge_open_count=2, task_cost_open_count=0)
    corpus.run_query()
    for name in "mn":
        (corpus.directory / f"pages/{name}.parquet").unlink()
    for index in range(16):
        corpus.write_pages(f"pages/{index}", 15)
    names = {stage.name for stage in corpus.run_query(task_size_bytes=1).stages}
    assert {"stage0-compacted", "stage0-run-merge0-1", "stage0-run"} <= names
    assert (corpus.count_reused_files(), len(corpus.list_runs())) == (18, 1)


def test_new_files_are_merged_before_the_compaction_of_a_larger_run(corpus, monkeypatch):
    monkeypatch.setattr("partita.scheduler.planning._AWAITED_MERGE_OPEN_FACTOR", 0)
    sizes = {"min_task_bytes": 50, "tail_task_bytes": 100, "max_task_bytes": 100}
    corpus.cluster.config = SchedulerConfig(**sizes, max_unmerged_run_file_count=0)
    corpus.run_query()
    for name in "mn":
        (corpus.directory / f"pages/{name}.parquet").unlink()
    corpus.write_pages("pages/a", 15)
    input_names = {stage.name: set(stage.input_names) for stage in corpus.run_query().stages}
    assert input_names["stage0-run"] == {"stage0-ranges", "stage0-compacted"}
    assert (corpus.count_reused_files(), len(corpus.list_runs())) == (3, 1)


def test_refresh_merges_and_compacts_runs_and_a_rewrite_reuses_them(corpus):
    corpus.cluster.config = replace(corpus.cluster.config, max_unmerged_run_file_count=1)
    query = corpus.format_query(NEWEST)
    script = f"COPY ({query}) TO '{corpus.directory}/table' (FORMAT parquet)"
    status = corpus.cluster.run_request(JobRequest(script, JobSettings(task_size_bytes=1, table=TableOptions())))
    assert_table_equals(corpus.directory / "table", query)
    assert "stage0-run" in {stage.name for stage in status.stages}
    for name in "mn":
        corpus.write_pages(f"pages/{name}")
    status = write_table(corpus)
    assert status.table.operation == "refresh"
    assert {"stage0-compacted", "stage0-run"} <= {stage.name for stage in status.stages}
    status = write_table(corpus, f"SELECT * REPLACE (reverse(text) AS text) FROM ({NEWEST})")
    assert (status.table.operation, status.reused_file_count) == ("rewrite", 4)


def test_state_is_private_limited_and_collected(corpus):
    corpus.run_query()
    assert corpus.state_directory.stat().st_mode & 0o077 == 0
    (first_run,) = corpus.list_runs()
    os.utime(first_run, (time.time() - 100,) * 2)
    total_bytes = sum(path.stat().st_size for path in corpus.state_directory.glob("*/*"))
    corpus.cluster.config = replace(corpus.cluster.config, max_state_bytes=total_bytes + 500)
    corpus.run_query(NEWEST.replace("BY url", "BY upper(url)"))
    (second_run,) = corpus.list_runs()
    assert second_run != first_run
    collect_garbage(corpus.cluster.storage, time.time())
    assert corpus.list_runs() == [second_run]
    collect_garbage(corpus.cluster.storage, time.time(), retention_seconds=0)
    assert list(corpus.state_directory.iterdir()) == []


def test_full_storage_evicts_the_runs_that_the_job_does_not_use(corpus):
    def run_attempt(request):
        if other_run.exists() and request.assignment.attempt.task_id.startswith("stage"):
            return FailureRaised(AttemptFailure("storage", f"cannot write: {os.strerror(errno.ENOSPC)}"))
        return run_real_attempt(request)

    corpus.run_query(pages="blocklist/*")
    (other_run,) = corpus.list_runs()
    corpus.run_query()
    run_real_attempt = corpus.cluster._runner.run_attempt
    with mock.patch.object(corpus.cluster._runner, "run_attempt", run_attempt):
        assert corpus.count_reused_files() == 4


def test_full_refresh_replaces_the_runs(corpus):
    write_table(corpus)
    runs = corpus.list_runs()
    assert write_table(corpus, full_refresh=True).reused_file_count == 0
    assert corpus.list_runs() and not set(runs) & set(corpus.list_runs())


def test_purge_removes_every_run_over_current_and_former_inputs(corpus):
    corpus.write_pages("unrelated/a")
    corpus.run_query(pages="unrelated/*")
    unrelated_runs = corpus.list_runs()
    corpus.write_pages("former/a")
    write_table(corpus, pages="former/*")
    for pages in ("former/*", "pages/*"):
        corpus.run_query(NEWEST.replace("BY url", "BY upper(url)"), pages)
    shutil.rmtree(corpus.directory / "former")
    write_table(corpus, purge_deleted=True)
    assert corpus.list_runs() == unrelated_runs


@pytest.mark.parametrize("name", ["table", "link"])
def test_purge_removes_the_runs_over_earlier_versions_of_the_table(corpus, name):
    write_table(corpus)
    (corpus.directory / "link").symlink_to("table")
    query = NEWEST.format(pages=f"delta_scan('{corpus.directory}/{name}')")
    corpus.run_query(query, expected_query=corpus.format_query(NEWEST))
    for purge_deleted in (False, False, True):  # The second refresh removes the table's own run over version 0.
        write_table(corpus, f"FROM ({NEWEST}) WHERE score > 90", purge_deleted=purge_deleted)
    assert corpus.list_runs() == []


def test_python_api_reuses_only_versioned_functions_and_only_with_state(corpus, tmp_path_factory):
    def count_reused_files(version, use_state=True):
        def shorten_url(url: str) -> str:
            return url[:2]

        with partita.connect(cluster.storage.directory, use_state=use_state) as session:
            session.create_function("shorten_url", shorten_url, version=version)
            query = corpus.format_query(NEWEST.replace("BY url", "BY shorten_url(url)"))
            script = f"COPY ({query}) TO '{corpus.directory}/output' (FORMAT parquet)"
            return session.submit(script, overwrite=True).wait().reused_file_count

    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        assert list(map(count_reused_files, (None, None, "1", "1", "2"))) == [0, 0, 0, 4, 0]
        assert count_reused_files("1", use_state=False) == 0
