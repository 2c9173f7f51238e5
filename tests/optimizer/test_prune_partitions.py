from pathlib import Path

import duckdb
import pytest

from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

PARTITIONS = [
    "day=2026-01-01/name=a",
    "day=2026-01-02/name=a%20b",
    "day=2026-01-02/name=it's+7",
    "day=2026-01-03/name=NULL",
    "day=NULL/name=7",
    "day=__HIVE_DEFAULT_PARTITION__/name=__HIVE_DEFAULT_PARTITION__",
]
RANDOM_CTE = "WITH r AS (SELECT *, uuid() AS u FROM t)"


@pytest.mark.parametrize(
    ("query", "file_counts"),
    [
        ("FROM t WHERE day = '2026-01-02' AND n > 0", [2]),
        ("FROM t WHERE day IS NULL", [2]),
        ("FROM t WHERE name IS NULL", [2]),
        ("FROM t WHERE name = 'NULL'", [1]),
        ("FROM t WHERE name != 'a'", [4]),
        ("FROM t WHERE name = 'a b'", [1]),
        ("FROM t WHERE name LIKE '%+%' AND day(day) = 2", [1]),
        ("FROM t WHERE name COLLATE nocase = 'A'", [1]),
        ("FROM t WHERE day > '2030-01-01' OR n = 1", [6]),
        ("FROM t WHERE day = '2026-01-01' OR (day = '2026-01-02' AND n = 1)", [3]),
        ("FROM t WHERE day = '2026-01-01' OR (n > 0 AND (name = '7' OR (day = '2026-01-03' AND n = 3)))", [3]),
        ("FROM t WHERE day = '2026-01-01' OR NOT (day = '2026-01-02' AND n = 1)", [6]),
        ("FROM t WHERE n = 4 AND CASE WHEN n = 4 THEN name::INTEGER END = 7", [6]),
        ("FROM t WHERE day = '2026-01-01' UNION ALL FROM t WHERE day > '2026-01-01'", [1, 3]),
        ("FROM t WHERE name = 'none' AND day = '2030-01-01'", [1]),
        ("FROM (FROM t QUALIFY row_number() OVER (PARTITION BY n % 2 ORDER BY n) = 1) WHERE day > '2026-01-01'", [6]),
        ("SELECT count(DISTINCT u) FROM (SELECT uuid() AS u FROM t WHERE day = '2026-01-02')", [2]),
        ("SELECT name, first(n) FROM t WHERE day = '2026-01-01' GROUP BY ROLLUP (name)", [1]),
        (
            f"{RANDOM_CTE} SELECT a.n FROM r a JOIN r b USING (u) WHERE day(a.day) = 3 AND day(b.day) > 1",
            [3],
        ),
    ],
)
def test_scan_lists_only_partitions_that_can_match(tmp_path: Path, query: str, file_counts: list[int]) -> None:
    """A value that may mean NULL counts in both meanings. Copies of a scan with random values keep the same files."""
    for index, partition in enumerate(PARTITIONS):
        (tmp_path / "t" / partition).mkdir(parents=True)
        duckdb.sql(f"SELECT {index} AS n").write_parquet(str(tmp_path / "t" / partition / "f.parquet"))
    text = f"CREATE VIEW t AS FROM '{tmp_path}/t/*/*/*.parquet'; COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    job = run_script(text, variables={"output": str(tmp_path / "output")})
    assert_matches_duckdb(text, tmp_path / "output")
    assert [len(listing) for listing in job.planned_job.omit_key_checks().listings] == file_counts


def test_merged_readers_keep_the_files_of_a_scan_with_random_values(tmp_path: Path) -> None:
    """The second output is merged with one of the two copies of the scan."""
    duckdb.sql("SELECT range AS id, range % 3 AS day FROM range(900)").write_parquet(
        str(tmp_path / "t"), partition_by=["day"]
    )
    duckdb.sql("SELECT range AS id FROM range(900)").write_parquet(str(tmp_path / "ids.parquet"))
    run_script(f"""
        CREATE VIEW t AS FROM '{tmp_path}/t/*/*.parquet';
        COPY (
            WITH r AS (SELECT *, random() < 0.5 AS is_chosen FROM t)
            SELECT id FROM r WHERE day = 1 AND is_chosen
            UNION ALL SELECT id FROM r JOIN '{tmp_path}/ids.parquet' USING (id) WHERE NOT is_chosen
        ) TO '{tmp_path}/output/ids' (FORMAT parquet);
        COPY (SELECT *, uuid() AS u FROM t WHERE day = 1) TO '{tmp_path}/output/keys' (FORMAT parquet)
    """)
    rows = duckdb.sql(f"FROM '{tmp_path}/output/ids/*.parquet' WHERE id % 3 = 1 ORDER BY id").fetchall()
    assert rows == [(index,) for index in range(1, 900, 3)]
