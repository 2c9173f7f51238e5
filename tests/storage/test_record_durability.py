"""Each record that a later driver or command relies on is synced before the call that wrote it returns."""

from pathlib import Path

from msgspec.structs import replace

from partita.client.job import JobClient
from partita.model.functions import PythonFunction
from partita.model.job import Cancellation
from partita.storage import layout
from partita.storage.delta.checkpoint import _write_checkpoint
from partita.storage.delta.commit_mark import COMMIT_MARK_NAME
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.submission import submit_job
from partita.udf.function_files import read_function_file
from tests.storage.test_durability import list_volatile_files, recorder
from tests.support.delta import TableJob
from tests.support.jobs import build_planned_job, build_spec, create_job

__all__ = ["recorder"]


def test_layout_is_durable(tmp_path, recorder):
    root = Path(initialize_storage(tmp_path / "storage").directory)
    assert all(recorder.has_durable_name(root / name, root) for name in layout.TOP_LEVEL_DIRECTORIES)


def test_submission_and_its_function_files_are_durable(storage, output_path, tmp_path, recorder):
    (model_path := tmp_path / "model.bin").write_bytes(b"weights")
    function = PythonFunction("score", "scalar", (), "INTEGER", b"", "3.11", (read_function_file(model_path)[0],))
    job = build_planned_job(output_path)
    submit_job(storage, build_spec("job", output_path), replace(job, plan=replace(job.plan, functions=(function,))))
    root = Path(storage.directory)
    assert list_volatile_files(recorder, root / "jobs/job", root) == []
    assert list_volatile_files(recorder, root / layout.get_job_directory("job"), root) == []


def test_reader_syncs_a_decision_whose_writer_died_before_the_directory_fsync(
    storage, output_path, recorder, monkeypatch
):
    store = create_job(storage, "job", output_path)
    directory = Path(storage.resolve_path("jobs/job"))
    with monkeypatch.context() as patch:
        patch.setattr(PosixStorage, "sync_directory", lambda *_: None)
        store.commit_latest_decision(Cancellation())
    assert list_volatile_files(recorder, directory, directory) == ["decision-0"]
    assert JobStore(storage, "job").read_history().state == "cancelled"
    assert list_volatile_files(recorder, directory, directory) == []


def test_ticket_and_its_revocation_are_durable(storage, tmp_path, recorder):
    ticket_path = Path(create_job(storage, "job", tmp_path / "output").read_spec().ticket_path)
    assert recorder.has_durable_name(ticket_path, tmp_path)
    directory_inode = ticket_path.parent.stat().st_ino
    assert JobClient.open(storage, "job").cancel() == "cancelled"
    assert ticket_path.name not in dict(recorder.list_durable_entries(directory_inode))


def test_commit_mark_and_checkpoint_are_durable(tmp_path, recorder):
    TableJob("SELECT 1 AS id", path := tmp_path / "table").commit()
    (mark_path,) = path.rglob(COMMIT_MARK_NAME)
    assert recorder.has_durable_name(mark_path, path)
    _write_checkpoint(PosixStorage(str(path)), 0, 0o022, allows_damaged_entry=False)
    assert (path / "_delta_log/_last_checkpoint").exists()
    assert list_volatile_files(recorder, path / "_delta_log", path) == []
