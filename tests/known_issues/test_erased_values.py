from partita.storage.delta.vacuum import vacuum_table
from tests.support.delta import TableJob
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("vacuum removes no log entry")
def test_erased_partition_value_leaves_the_log(tmp_path):
    path, query = tmp_path / "table", "FROM (VALUES ('erased.test', 1), ('kept.test', 2)) AS pages(host, id)"
    TableJob(query, path, options=", PARTITION_BY (host)").commit()
    TableJob(f"{query} WHERE id = 2", path, options=", PARTITION_BY (host)", purge_deleted=True).commit()
    vacuum_table(path, 0)
    with expect_known_issue():
        assert not [item for item in path.rglob("*") if item.is_file() and b"erased.test" in item.read_bytes()]
