"""A hand-written nightly update of a Delta table with the result of examples/clean.sql.

Usage: merge_deltalake.py CRAWL TABLE [NEW_PAGE_FILE...]. Without new files it creates the table. DuckDB finds the
surviving pages from the narrow columns, and deltalake merges the difference. The result is exact only if no file was
removed or rewritten and the blocklist has only grown.
"""

import sys
from pathlib import Path

import duckdb
from deltalake import DeltaTable, WriterProperties, write_deltalake

SCRIPT = Path(__file__).resolve().parents[2] / "examples" / "clean.sql"
WRITER_PROPERTIES = WriterProperties(compression="ZSTD", compression_level=1, max_row_group_size=10_000)


def main(data_directory: str, table_path: str, *new_paths: str) -> None:
    pages = f"{data_directory}/pages/*.parquet"
    duckdb.execute(f"""{SCRIPT.read_text().partition("COPY (")[0]}
        CREATE TABLE survivors AS SELECT page_id FROM (
            SELECT normalize_url(url) AS url_key, page_id, status, quality FROM '{pages}'
            QUALIFY row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) = 1)
        ANTI JOIN '{data_directory}/blocklist/*.parquet' USING (url_key) WHERE status = 200 AND quality >= 0.3""")
    added = f"""SELECT normalize_url(url) AS url_key, * FROM read_parquet({list(new_paths or [pages])})
        SEMI JOIN survivors USING (page_id) WHERE strlen(text) >= 200"""
    if not new_paths:
        rows, configuration = duckdb.sql(added).to_arrow_reader(10_000), {"delta.enableDeletionVectors": "true"}
        write_deltalake(table_path, rows, configuration=configuration, writer_properties=WRITER_PROPERTIES)
        return
    table = DeltaTable(table_path)
    duckdb.register("stored", table.scan(["page_id"]).read_all())
    changes = duckdb.sql(f"{added} UNION ALL BY NAME FROM stored ANTI JOIN survivors USING (page_id)").to_arrow_table()
    merge = table.merge(changes, "old.page_id = new.page_id", "new", "old", writer_properties=WRITER_PROPERTIES)
    print(merge.when_matched_delete().when_not_matched_insert_all().execute())


if __name__ == "__main__":
    main(*sys.argv[1:])
