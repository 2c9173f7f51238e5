"""A write is applied again after the records that identify it were removed or superseded."""

from contextlib import suppress

import pytest
from deltalake import DeltaTable

import partita
from partita.model.errors import UsageError
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from tests.delta.test_expired_write_records import append_value, remove_transaction
from tests.delta.test_repeated_writes import cluster, expire_log, path, read_ids, session
from tests.delta.test_resumed_writes import resume_after_repair

__all__ = ["cluster", "path", "session"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in the table records the job id")
def test_id_of_an_earlier_release_is_recognized_after_compaction_and_vacuum(session, path):
    for value in (0, 1):
        append_value(session, path, value)
    remove_transaction(path, 1)
    expire_log(path)
    DeltaTable(path).optimize.compact()
    append_value(session, path, 2)
    partita.vacuum_table(path, 0)
    expire_log(path)
    for manifest_path in path.glob(f"_data/*/{OUTPUT_MANIFEST_NAME}"):
        if int(manifest_path.parent.name.partition("-")[0]) == 1:
            manifest_path.unlink()  # As the vacuum of 0.5.0 does.
    with partita.connect(slots=1) as local_session, suppress(UsageError):
        append_value(local_session, path, 1)
    assert read_ids(path) == [0, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table records the digest of the damaged file")
def test_append_that_was_resumed_with_a_repaired_file_is_recognized_after_a_named_write(cluster, session, path):
    def append_sum(**options):
        dataset = session.sql(f"SELECT sum(id)::BIGINT AS id FROM '{path}-[0-9].parquet'")
        dataset.write_delta(path, append=True, **options)

    resume_after_repair(cluster, path, append_sum, has_listings=True)
    append_sum(job_id="second-sum")
    with suppress(UsageError):
        append_sum()
    assert read_ids(path) == [6, 6]
