import pyarrow.parquet as pq


def test_outputs_share_one_call_of_a_function_per_row(session, pages, tmp_path):
    log_path = tmp_path / "calls"

    def compute_score(page_id: int) -> int:
        with log_path.open("a") as log:
            log.write(f"{page_id}\n")
        return page_id % 10

    session.create_function("compute_score", compute_score)
    scored = pages.select("*", "compute_score(id) AS score").filter("is_new")
    outputs = {
        "kept": scored.filter("score >= 5"),
        "rejected": scored.filter("score < 5"),
        "statistics": session.sql("SELECT sum(score)::BIGINT AS total FROM {0}", scored),
    }
    session.write_parquet({tmp_path / "night" / name: dataset for name, dataset in outputs.items()})

    ids = range(0, 3000, 3)
    assert sorted(map(int, log_path.read_text().split())) == list(ids)
    assert sorted(pq.read_table(tmp_path / "night/kept")["id"].to_pylist()) == [i for i in ids if i % 10 >= 5]
    assert sorted(pq.read_table(tmp_path / "night/rejected")["id"].to_pylist()) == [i for i in ids if i % 10 < 5]
    assert pq.read_table(tmp_path / "night/statistics").to_pylist() == [{"total": 4500}]


def test_function_sees_only_the_rows_that_some_output_needs(session, pages, tmp_path):
    log_path = tmp_path / "calls"

    def record_id(page_id: int) -> int:
        with log_path.open("a") as log:
            log.write(f"{page_id}\n")
        return page_id

    session.create_function("record_id", record_id)
    newest = session.sql("FROM {0} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1", pages)
    recorded = newest.select("*", "record_id(id)")
    session.write_parquet({tmp_path / f"night/{step}": recorded.filter(f"id % {step} = 0") for step in (2, 5)})
    expected_ids = [i for i in range(2300, 3000) if i % 2 == 0 or i % 5 == 0]
    assert sorted(map(int, log_path.read_text().split())) == expected_ids


def test_shards_of_an_aggregate(session, pages, tmp_path):
    session.sql("SELECT url, count(*) FROM {0} GROUP BY url", pages).write_parquet(tmp_path / "shards", shards=3)
    assert [pq.read_metadata(path).num_rows for path in sorted(tmp_path.glob("shards/*.parquet"))] == [234, 233, 233]
    assert len(pq.read_table(tmp_path / "shards")["url"].unique()) == 700
