"""The jobs of the load over a generated crawl, and their results according to plain DuckDB."""

import re
import tempfile
from collections.abc import Sequence
from pathlib import Path

import duckdb
import msgspec
import pyarrow as pa

from tools.chaos.history import Digest
from tools.chaos.reader import ORDER_COLUMN, SHARD_SUFFIX, list_file_sizes

_EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
_CLEAN_SCRIPT = (_EXAMPLE_DIRECTORY / "clean.sql").read_text()
_REASONS_SCRIPT = (_EXAMPLE_DIRECTORY / "clean_with_reasons.sql").read_text()
_MACROS = _CLEAN_SCRIPT[: _CLEAN_SCRIPT.index("COPY")]
_PAGES = "read_parquet('{data}/pages/*.parquet')"
_HOST = "split_part(normalize_url(url), '/', 1)"
_URL_COUNTS = f"""SELECT normalize_url(url) AS url_key, count(*) AS copy_count
    FROM {_PAGES} WHERE status = 200 GROUP BY ALL"""


def _build_script(query: str, options: str = "") -> str:
    return f"{_MACROS}COPY (\n{query}\n) TO '{{output}}' (FORMAT parquet, COMPRESSION zstd{options});\n"


def _build_join(url_counts: str) -> str:
    return f"""SELECT page_id, url, url_key, copy_count
    FROM (SELECT page_id, url, normalize_url(url) AS url_key FROM {_PAGES}) LEFT JOIN {url_counts} USING (url_key)"""


VALID_SCRIPTS = {
    "clean": _CLEAN_SCRIPT,
    "host_cap": _build_script(
        f"""SELECT page_id, url, quality, text, language FROM {_PAGES}
        QUALIFY row_number() OVER (PARTITION BY {_HOST} ORDER BY quality DESC, page_id) <= 2""",
        ", PARTITION_BY (language)",
    ),
    "host_statistics": _build_script(
        f"""SELECT {_HOST} AS host, count(*) AS page_count, count(DISTINCT normalize_url(url)) AS url_count,
        sum(status)::BIGINT AS status_sum, max(fetched_at) AS last_fetched_at FROM {_PAGES} GROUP BY ALL"""
    ),
    # Nothing reduces the probe side before the exchange, so a hot key must be divided.
    "skewed_join": _build_script(_build_join(f"({_URL_COUNTS})")),
    # The texts pass through a range exchange. The reader checks the order of ORDER_COLUMN.
    "ordered": _build_script(
        f"SELECT hash(page_id) AS {ORDER_COLUMN}, url, text FROM {_PAGES} WHERE language <> 'en' ORDER BY 1"
    ),
    # A few bytes of input become a megabyte of aggregate state, so tasks run out of memory and must be split.
    "large_states": _build_script(
        f"""SELECT page_id, hash(string_agg(repeat(url, 16000))) AS url_hash
        FROM (SELECT page_id, max(url) AS url FROM {_PAGES} WHERE page_id % 4096 = 0 GROUP BY ALL) GROUP BY ALL"""
    ),
    "clock": _build_script(
        f"""SELECT language, count(*) AS page_count, count(DISTINCT now() + to_days(status)) AS time_count
        FROM {_PAGES} GROUP BY ALL"""
    ),
    "empty": _build_script(f"SELECT url, count(*) AS page_count FROM {_PAGES} GROUP BY ALL HAVING min(status) = 201"),
    "url_counts": _build_script(_URL_COUNTS),
    # _COMPACT_TEXT keeps only the lengths up to 200.
    "several_outputs": _REASONS_SCRIPT.replace("sum(strlen(text))", "sum(least(strlen(text), 200))"),
}
REFRESH_SCRIPTS = {
    "refresh_clean": _CLEAN_SCRIPT.replace("0.3", "{min_quality}"),
    # A changed count copies the row from the table.
    "refresh_counts": _build_script(
        f"""SELECT page_id, url, language, text, count(*) OVER (PARTITION BY normalize_url(url)) AS copy_count
        FROM {_PAGES} WHERE quality >= {{min_quality}}
        QUALIFY row_number() OVER (PARTITION BY normalize_url(url) ORDER BY fetched_at DESC, page_id) = 1""",
        ", PARTITION_BY (language)",
    ),
    "refresh_hosts": _build_script(
        f"""SELECT {_HOST} AS host, count(*) AS page_count, max(fetched_at) AS last_fetched_at
        FROM {_PAGES} WHERE quality >= {{min_quality}} GROUP BY ALL"""
    ),
}
_APPEND_SCRIPT = _build_script(f"SELECT page_id, url, text FROM {_PAGES} WHERE hash(page_id, {{batch}}) % 8 = 0")
_FAILING_SCRIPT = _build_script(
    f"""SELECT host, CAST(CASE WHEN first_page_id = 0 THEN host ELSE '1' END AS INTEGER) AS value
    FROM (SELECT {_HOST} AS host, min(page_id) AS first_page_id FROM {_PAGES} GROUP BY ALL)"""
)
"""Fails on one row of the last stage, while other tasks write output files."""
_REFUSED_SCRIPT = _build_script(f"SELECT url FROM {_PAGES} POSITIONAL JOIN (SELECT status AS other FROM {_PAGES})")
_CHAINED_SCRIPT = _build_script(_build_join("read_parquet('{url_counts}/*.parquet')"))
"""Reads the output of url_counts, and has the result of skewed_join."""
SHARD_SCRIPTS = {
    "pipeline": (_EXAMPLE_DIRECTORY / "pipeline.sql").read_text(),
    "clean_shards": _CLEAN_SCRIPT[: _CLEAN_SCRIPT.index("(FORMAT")] + "(FORMAT json, COMPRESSION zstd);",
}
_SLOW_SCRIPT = _build_script(
    f"""SELECT url, page_id, text, DELAY(page_id % 1 + {{delay_ms}}) IS NULL AS has_slept
    FROM (FROM {_PAGES} WHERE DELAY(strlen(text) % 1 + {{delay_ms}}) IS NULL)
    QUALIFY row_number() OVER (PARTITION BY url ORDER BY page_id) = 1"""
)
_MECHANISM_SCRIPTS = {
    # ids.parquet has 70 million rows, so each iteration runs as stages.
    "recursion": f"""CREATE TABLE edges AS
        SELECT id // 9 AS parent_id, id AS child_id FROM '{{data}}/ids.parquet'
        SEMI JOIN (FROM {_PAGES} WHERE status = 200) ON id = page_id WHERE id IS NOT NULL;
    COPY (WITH RECURSIVE labels(id, label) USING KEY (id, min(label)) AS (
        SELECT parent_id, parent_id FROM edges UNION SELECT child_id, label FROM labels JOIN edges ON parent_id = id)
    FROM labels) TO '{{output}}' (FORMAT parquet);""",
    # Both stages sleep for each row, so their tasks last long enough to commit prefixes.
    "slow_sql": _SLOW_SCRIPT.replace("DELAY", "sleep_ms"),
    "slow_function": _SLOW_SCRIPT.replace("DELAY", "sleep_in_python"),
    # Each of a few row groups needs more than a slot's memory, so several subtasks of a group fail at once.
    "large_scan": _build_script(
        f"""SELECT url, page_id, text, text_hash FROM (
            SELECT *, hash(repeat(text, CASE WHEN page_id < 1200 THEN 400 ELSE 1 END)) AS text_hash FROM {_PAGES})
        QUALIFY row_number() OVER (PARTITION BY url ORDER BY text_hash, page_id) = 1"""
    ),
    # The call follows an aggregate, so only its cache can spare it, and no retained scan.
    "cached": _build_script(f"SELECT url, count(*) AS page_count, score(url) AS score FROM {_PAGES} GROUP BY url"),
    "gated": _build_script(f"SELECT wait_for_gate(count(*)) AS page_count FROM {_PAGES}"),
    "first_update": _build_script("SELECT '{writer}' AS writer"),
    "update": _build_script("FROM read_parquet('{output}/*.parquet') UNION ALL SELECT '{writer}'"),
}
_FUNCTION_MACROS = """CREATE MACRO sleep_in_python(milliseconds) AS NULL;
CREATE MACRO wait_for_gate(value) AS value;
CREATE MACRO score(url) AS ('0x' || md5(url || '{version}')[:12])::BIGINT;
"""
"""What the Python functions of tools.chaos.mechanism_scenario return."""
SCRIPTS = {
    **SHARD_SCRIPTS,
    **_MECHANISM_SCRIPTS,
    **VALID_SCRIPTS,
    **REFRESH_SCRIPTS,
    "append": _APPEND_SCRIPT,
    "read_table": _build_script("FROM delta_scan('{table}')"),
    "failure": _FAILING_SCRIPT,
    "refusal": _REFUSED_SCRIPT,
    "chained": _CHAINED_SCRIPT,
}

_COMPACT_TEXT = "CASE WHEN strlen(text) <= 200 THEN text ELSE rpad(hash(text)::VARCHAR, 200, '.') END"
"""Idempotent, and keeps the scripts' one predicate on text. It lets DuckDB compute results for input above memory."""


def write_scripts(directory: Path) -> None:
    for query_name, script in SCRIPTS.items():
        (directory / f"{query_name}.sql").write_text(script)


def compute_expected_digests(data_directory: Path, query_names: Sequence[str]) -> dict[str, Digest]:
    with tempfile.TemporaryDirectory() as compact_directory, _connect() as connection:
        connection.execute(f"SET temp_directory = '{compact_directory}/spill'")
        for name, columns in (("pages", f"* REPLACE ({_COMPACT_TEXT} AS text)"), ("blocklist", "*")):
            query = f"SELECT {columns} FROM read_parquet('{data_directory}/{name}/*.parquet')"
            connection.execute(f"COPY ({query}) TO '{compact_directory}/{name}' (FORMAT parquet, PER_THREAD_OUTPUT)")
        return {
            name: _compute_script_digest(connection, VALID_SCRIPTS[name].replace("{data}", compact_directory))
            for name in query_names
        }


def compute_expected_digest(query_name: str, page_paths: Sequence[Path], variables: dict[str, object]) -> Digest:
    """Runs the script over page_paths in place of its glob. Raises duckdb.Error during an outage."""
    script = SCRIPTS[query_name].replace("'{data}/pages/*.parquet'", str([str(path) for path in page_paths]))
    script = _FUNCTION_MACROS + script
    for name, value in variables.items():
        script = script.replace(f"{{{name}}}", str(value))
    with _connect() as connection:
        return _compute_script_digest(connection, script)


def compute_rows_digest(rows: pa.Table) -> Digest:
    with _connect() as connection:
        return _compute_digest(connection.register("table_rows", rows), "FROM table_rows")


def compute_output_digest(output_path: Path) -> Digest:
    """Reads every data file below output_path, ignoring the manifest. Raises OSError during an outage.

    DuckDB's own glob would silently skip a directory that it cannot list.
    """
    paths = [output_path / name for name, _ in list_file_sizes(output_path)]
    if shard_paths := [path for path in paths if path.name.endswith(SHARD_SUFFIX)]:
        return compute_json_digest(shard_paths)
    return compute_files_digest([path for path in paths if path.suffix == ".parquet"])


def compute_json_digest(paths: Sequence[Path]) -> Digest:
    """Hashes the text of each line."""
    with _connect() as connection:
        return _compute_digest(connection, f"FROM read_ndjson_objects({list(map(str, paths))}, compression = 'zstd')")


def compute_files_digest(paths: Sequence[Path]) -> Digest:
    with _connect() as connection:
        return _compute_digest(connection, f"FROM read_parquet({sorted(map(str, paths))}, union_by_name = true)")


def write_expected_digests(data_directory: Path, query_names: Sequence[str] = tuple(VALID_SCRIPTS)) -> None:
    digests = compute_expected_digests(data_directory, query_names)
    (data_directory / "expected.json").write_bytes(msgspec.json.encode(digests))


def read_expected_digests(data_directory: Path) -> dict[str, Digest]:
    return msgspec.json.decode((data_directory / "expected.json").read_bytes(), type=dict[str, Digest])


def _connect() -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(config={"preserve_insertion_order": False, "enable_external_file_cache": False})
    return connection.execute("SET enable_progress_bar = false")


def _compute_script_digest(connection: duckdb.DuckDBPyConnection, script: str) -> Digest:
    """Several outputs count as their union by column name, and must be in the order of their paths."""
    # This rule has returned wrong rows for deduplication queries, so the oracle does without it.
    connection.execute("SET disabled_optimizers = 'top_n_window_elimination'")
    connection.execute(script[: script.index("COPY")].replace("CREATE", "CREATE OR REPLACE"))
    queries = re.findall(r"COPY (\(.*?\))\sTO '", script, re.DOTALL)
    return _compute_digest(connection, f"FROM ({' UNION ALL BY NAME '.join(queries)})")


def _compute_digest(connection: duckdb.DuckDBPyConnection, query: str) -> Digest:
    columns = tuple((name, type_name) for name, type_name, *_ in connection.execute(f"DESCRIBE {query}").fetchall())
    values = ", ".join(_COMPACT_TEXT if name == "text" else f'"{name}"' for name, _ in columns)
    [(row_count, hash_sum)] = connection.execute(f"SELECT count(*), sum(hash({values})) FROM ({query})").fetchall()
    return Digest(columns, row_count, str(hash_sum))
