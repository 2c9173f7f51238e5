"""The descriptors of a program that holds many job handles."""

import psutil


def test_job_handles_hold_no_connection_between_their_calls(session, tmp_path):
    def count_connections():
        return len(psutil.Process().net_connections("tcp"))

    initial_count = count_connections()
    jobs = [session.sql("SELECT 1 AS id").write_parquet(tmp_path / str(index), wait=False) for index in range(3)]
    assert count_connections() <= initial_count
    for job in jobs:
        job.get_status()
        assert count_connections() <= initial_count
    assert [job.wait().output_row_count for job in jobs] == [1, 1, 1]
