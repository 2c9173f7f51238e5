"""A job reads all its inputs as of one moment, however a file is replaced and however many there are."""

import os
import shutil
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.sources.changes import ChangedInputError
from partita.storage.cleanup import empty_trash
from tests.support.in_process_cluster import InProcessCluster

LARGE_FILE_COUNT = 5100


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return InProcessCluster(tmp_path / "storage")


def write_ids(path, ids):
    Path(path).parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({"id": ids}), path, compression="none")


def submit_query(cluster, query, output_name="output", **settings):
    script = f"COPY ({query}) TO '{os.path.abspath(output_name)}' (FORMAT parquet)"
    return cluster.submit_request(JobRequest(script, JobSettings(**settings)))


def read_result(cluster, job):
    cluster.run_job(job)
    return sorted(pq.read_table(job.spec.output_path)["id"].to_pylist())


def submit_large_listing(cluster):
    """The files of the ids 1 and 2 lie between those at the ends of the listing, which are all empty."""
    write_ids("pages/0000.parquet", pa.array([], pa.int64()))
    for index in range(1, LARGE_FILE_COUNT):
        shutil.copy("pages/0000.parquet", f"pages/{index:04}.parquet")
    write_ids("first/a.parquet", [1, 2])
    write_ids("second/a.parquet", [1])
    os.symlink("first", "current")
    os.symlink("../current/a.parquet", "pages/0010a.parquet")
    return submit_query(cluster, "FROM 'pages/*.parquet'")


def test_switched_link_fails_a_job_with_a_large_listing(cluster):
    job = submit_large_listing(cluster)
    os.symlink("second", "next")
    os.rename("next", "current")
    with pytest.raises(PermanentTaskError, match=r"0010a\.parquet changed after the job started"):
        cluster.run_job(job)


def test_changed_metadata_requires_a_resume_in_a_large_listing(cluster):
    job = submit_large_listing(cluster)
    os.chmod("first/a.parquet", 0o640)
    os.link("pages/0011.parquet", "backup.parquet")
    with pytest.raises(PermanentTaskError, match="its change time differs"):
        cluster.run_job(job)
    assert sorted(map(os.path.basename, job.find_replaced_files())) == ["0010a.parquet", "0011.parquet"]
    job.resume()
    assert read_result(cluster, job) == [1, 2]


def fail_union_by_replacement(cluster, other_relation):
    """Removes the id 2 from the replaced file."""
    write_ids("recent/a.parquet", [1, 2])
    job = submit_query(cluster, f"FROM 'recent/*.parquet' UNION ALL FROM {other_relation}")
    write_ids("recent/a.parquet", [1])
    with pytest.raises(PermanentTaskError, match="changed after the job started"):
        cluster.run_job(job)
    return job


@pytest.mark.parametrize(
    "change_archive", [lambda: write_ids("archive/c.parquet", [2]), Path("archive/b.parquet").unlink]
)
def test_resume_with_a_replaced_file_checks_the_paths_of_other_readers(cluster, change_archive):
    write_ids("archive/a.parquet", [3])
    write_ids("archive/b.parquet", [4])
    job = fail_union_by_replacement(cluster, "'archive/*.parquet'")
    change_archive()
    with pytest.raises(ChangedInputError, match=r"recent/a\.parquet has changed, and archive/\S+ now matches other"):
        job.resume()


def test_resume_with_a_replaced_file_checks_the_versions_of_tables(cluster):
    write_deltalake("archive", pa.table({"id": [3]}))
    job = fail_union_by_replacement(cluster, "delta_scan('archive')")
    assert list(job.find_replaced_files()) == [os.path.abspath("recent/a.parquet")]
    write_deltalake("archive", pa.table({"id": [2]}), mode="append")
    with pytest.raises(ChangedInputError, match="archive at version 0 has another latest version"):
        job.resume()


def test_resume_accepts_replaced_files_of_two_readers(cluster):
    write_ids("archive/a.parquet", [3])
    job = fail_union_by_replacement(cluster, "'archive/*.parquet'")
    write_ids("archive/a.parquet", [2, 3])
    job.resume()
    assert read_result(cluster, job) == [1, 2, 3]


def test_replacement_with_equal_size_time_and_footer_is_not_reused(cluster):
    duckdb.execute("COPY (SELECT range AS id FROM range(10)) TO 'pages.parquet'")
    query = "FROM 'pages.parquet' ANTI JOIN 'blocked.parquet' USING (id)"
    for blocked_id in (3, 4):
        write_ids("next.parquet", [0, blocked_id, 99])
        os.utime("next.parquet", (1_700_000_000, 1_700_000_000))
        os.rename("next.parquet", "blocked.parquet")
        job = submit_query(cluster, query, f"output{blocked_id}", broadcast_limit_bytes=0, bucket_count=4)
        assert read_result(cluster, job) == sorted(set(range(1, 10)) - {blocked_id})


def refresh_table(cluster, relation):
    """Returns the number of reused rows."""
    query = f"SELECT DISTINCT ON (id) * FROM {relation}"
    script = f"COPY ({query}) TO '{os.path.abspath('table')}' (FORMAT parquet)"
    job = cluster.submit_request(JobRequest(script, JobSettings(table=TableOptions()), overwrite=True))
    cluster.run_job(job)
    return job.store.read_history().intents[-1].table.change.reused_row_count


@pytest.mark.parametrize(
    ("table", "relation"), [(None, "'output/*.parquet'"), (TableOptions(), "delta_scan('output')")]
)
def test_committed_file_is_reused_after_a_late_cleanup_but_not_after_a_rewrite(cluster, monkeypatch, table, relation):
    query = "SELECT range AS id, repeat(md5(range::VARCHAR), 40) AS text FROM range(100)"
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        cluster.run_job(submit_query(cluster, query, table=table))
    (path,) = Path("output").rglob("part-*")
    status = path.stat()
    assert status.st_nlink > 1
    assert refresh_table(cluster, relation) == 0
    empty_trash(cluster.storage)
    assert refresh_table(cluster, relation) == 100
    path.write_bytes(path.read_bytes())
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert refresh_table(cluster, relation) == 0


def test_job_does_not_wait_for_the_cleanup_of_another_output(cluster, monkeypatch):
    cluster.run_job(submit_query(cluster, "SELECT 1 AS id"))
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        cluster.run_job(submit_query(cluster, "SELECT 2 AS id", "other"))
    assert read_result(cluster, submit_query(cluster, "FROM 'output/*.parquet'", "copy")) == [1]
    assert min(Path("other").glob("part-*")).stat().st_nlink > 1


def test_job_waits_only_for_the_links_of_its_input(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        cluster.run_job(submit_query(cluster, "SELECT 1 AS id"))
        cluster.run_job(submit_query(cluster, "SELECT 2 AS id", "other"))
    assert read_result(cluster, submit_query(cluster, "FROM 'output/*.parquet'", "copy")) == [1]
    assert [min(Path(name).glob("part-*")).stat().st_nlink for name in ("output", "other")] == [1, 2]


def test_driver_does_not_read_link_counts_on_another_mount(cluster, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        cluster.run_job(submit_query(cluster, "SELECT 1 AS id"))
    mount_table = f"server {tmp_path}/output nfs rw 0 0\n".encode()
    monkeypatch.setattr("partita.storage.mount_points.read_mount_table", lambda: mount_table)
    assert read_result(cluster, submit_query(cluster, "FROM 'output/*.parquet'", "copy")) == [1]
    assert min(Path("output").glob("part-*")).stat().st_nlink > 1


def test_driver_finishes_the_cleanup_of_an_input_behind_a_link_to_its_mount(cluster, monkeypatch, tmp_path_factory):
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        cluster.run_job(submit_query(cluster, "SELECT 1 AS id"))
    (link := tmp_path_factory.mktemp("links") / "data").symlink_to(Path.cwd())
    mount_table = f"server {Path.cwd()} nfs rw 0 0\n".encode()
    monkeypatch.setattr("partita.storage.mount_points.read_mount_table", lambda: mount_table)
    assert read_result(cluster, submit_query(cluster, f"FROM '{link}/output/*.parquet'", "copy")) == [1]
    assert min(Path("output").glob("part-*")).stat().st_nlink == 1


def test_replaced_schema_file_prevents_the_reuse_of_other_files(cluster):
    """The first file decides whether 01/02/2026 in the second is a day of January or of February."""
    Path("b.csv").write_text("day\n01/02/2026\n")
    write_ids("months.parquet", list(range(1, 13)))
    months = []
    for night, first_date in enumerate(["13/03/2026", "03/13/2026"]):
        Path("next").write_text(f"day\n{first_date}\n")
        os.utime("next", (1_700_000_000, 1_700_000_000))
        os.rename("next", "a.csv")
        query = "FROM 'months.parquet' SEMI JOIN read_csv('*.csv', files_to_sniff = 1) ON id = month(day)"
        job = submit_query(cluster, query, f"output{night}", broadcast_limit_bytes=0, bucket_count=4)
        months.append(read_result(cluster, job))
        assert months[-1] == sorted(month for (month,) in duckdb.sql(query).fetchall())
    assert months == [[2, 3], [1, 3]]


def test_resume_after_a_change_of_permissions_reads_each_row_once(cluster):
    for index in range(4):
        write_ids(f"pages/{index}.parquet", [index, index + 1])
    job = submit_query(cluster, "SELECT DISTINCT id FROM 'pages/*.parquet'", task_size_bytes=1, bucket_count=4)
    os.makedirs("output/other")
    with pytest.raises(PermanentTaskError, match="output"):
        cluster.run_job(job)
    shutil.rmtree("output")
    os.chmod("pages/0.parquet", 0o640)
    write_ids("pages/3.parquet", [3, 4, 5])
    job.resume()
    assert read_result(cluster, job) == list(range(6))


def test_resume_with_a_replaced_file_ignores_later_versions_than_the_stated_one(cluster):
    for value in (3, 4):
        write_deltalake("archive", pa.table({"id": [value]}), mode="append")
    job = fail_union_by_replacement(cluster, "delta_scan('archive', version = 0)")
    job.resume()
    assert read_result(cluster, job) == [1, 3]


def test_resume_with_a_replaced_file_below_a_key_value_working_directory(cluster, monkeypatch):
    os.makedirs("runs/run=1")
    monkeypatch.chdir("runs/run=1")
    job = fail_union_by_replacement(cluster, "range(3, 4)")
    job.resume()
    assert read_result(cluster, job) == [1, 3]
