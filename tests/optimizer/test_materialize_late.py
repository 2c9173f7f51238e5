"""Each case states which columns the plan fetches, and that no exchange carries the text. All also run."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import duckdb
import msgspec
import pyarrow.parquet as pq
import pytest

from partita.ir import operators as op
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Call,
    build_call,
    build_formula,
    build_infix,
    build_integer,
)
from partita.ir.types import INTEGER, UBIGINT, DataType
from partita.model.plan import POSITION_COLUMN, FetchInput, Plan, ScanInput, Source
from partita.model.settings import JobSettings
from partita.optimizer.validation.routing import check_operators
from partita.optimizer.validation.structure import InvalidPlanError
from partita.planner.explain import format_plan
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

VIEWS = """
    CREATE VIEW pages AS FROM read_parquet('{data}/pages/*/*.parquet');
    CREATE VIEW old_pages AS FROM read_parquet('{data}/pages/day=0/*.parquet');
    CREATE VIEW hosts AS FROM read_parquet('{data}/hosts.parquet');
    CREATE VIEW newest AS FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1;
"""
FORCED_EXCHANGES = JobSettings(bucket_count=3, task_size_bytes=50_000, broadcast_limit_bytes=0)


@pytest.fixture(autouse=True)
def sample_small_inputs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("partita.model.thresholds.MIN_SAMPLED_INPUT_BYTES", 0)
    # A timing of 400 rows is noise, and must not decide whether a key is carried.
    monkeypatch.setattr("partita.optimizer.measurement.measure_plan._time_query", lambda *_: (0, 1))


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("crawl")
    pages = duckdb.sql("""
        SELECT i AS id, 'host' || i % 7 AS host, CASE WHEN i % 31 > 0 THEN 'page/' || hash(i) % 150 END AS url,
            CASE WHEN i % 10 > 0 THEN 200 ELSE 404 END AS status,
            CASE WHEN i % 10 > 0 THEN i::VARCHAR ELSE '?' END AS code,
            CASE WHEN i % 10 > 0 THEN repeat(md5((i % 330)::VARCHAR), 40 + i % 20) ELSE '' END AS text,
            {'links': [i, i % 3], 'title': repeat('t', 100) || i} AS meta
        FROM range(400) AS t(i)""").to_arrow_table()
    for index in range(4):
        path = directory / "pages" / f"day={index // 2}" / f"{index}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pages.slice(100 * index, 100), path, row_group_size=30)
    hosts = duckdb.sql("SELECT 'host' || i % 5 AS name, i AS score FROM range(8) AS t(i)")
    hosts.write_parquet(str(directory / "hosts.parquet"))
    return directory


def run_query(query: str, data_directory: Path, output: Path, settings: JobSettings = FORCED_EXCHANGES) -> Plan:
    text = f"{VIEWS} COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    variables = {"data": str(data_directory), "output": str(output / "result")}
    job = run_script(text, settings, variables, seed=1)
    assert assert_matches_duckdb(text, output / "result", variables) > 0
    return job.plan


def count_text_reads(plan: Plan, input_type: type[ScanInput | FetchInput]) -> int:
    inputs = [item for stage in plan.stages for item in stage.inputs if isinstance(item, input_type)]
    return sum("text" in item.column_names for item in inputs)


def is_text_exchanged(plan: Plan) -> bool:
    return any(column.name.startswith("text_") for exchange in plan.exchanges for column in exchange.columns)


@pytest.mark.parametrize(
    ("query", "scan_count", "fetch_count"),
    [
        pytest.param("FROM newest", 0, 1, id="qualify"),
        pytest.param(
            "FROM (SELECT *, rank() OVER (PARTITION BY host ORDER BY url) r FROM pages) WHERE r < 9", 0, 1, id="rank"
        ),
        pytest.param("SELECT DISTINCT ON (id) * FROM pages", 0, 1, id="distinct on"),
        pytest.param("SELECT *, count(*) OVER (PARTITION BY day, host) AS n FROM pages", 0, 1, id="window"),
        pytest.param("FROM pages SEMI JOIN hosts ON host = name WHERE strlen(text) > 9", 0, 1, id="semi join"),
        pytest.param(
            "FROM newest ANTI JOIN hosts ON host = name WHERE strlen(text) > 9", 0, 1, id="filter above anti join"
        ),
        pytest.param(
            "SELECT text, meta FROM pages QUALIFY row_number() OVER (PARTITION BY meta.links[2] ORDER BY id) <= 99",
            0,
            1,
            id="nested key",
        ),
        pytest.param(
            "SELECT url, last(text), last(meta), count(*) FROM pages GROUP BY url", 0, 1, id="last row of a group"
        ),
        pytest.param(
            "SELECT hash(id) % 300, arg_max(nullif(text, ''), nullif(id % 3, 1) + 3 * id) FILTER (host <> 'host2') "
            "FROM pages GROUP BY 1",
            1,
            1,
            id="arg_max that skips rows and finds none in some groups",
        ),
        pytest.param(
            "WITH kept AS (FROM newest) FROM kept WHERE id > (SELECT avg(id) FROM kept)", 0, 1, id="CTE read twice"
        ),
        pytest.param("FROM hosts JOIN pages ON host = name", 0, 1, id="join that repeats rows"),
        pytest.param(
            "SELECT upper(text) || score AS text FROM newest LEFT JOIN hosts ON host = name", 0, 1, id="projection"
        ),
        pytest.param(
            "FROM pages QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY id) = 1", 1, 1, id="content hash"
        ),
        pytest.param(
            "FROM newest WHERE strlen(text) > 9 QUALIFY row_number() OVER (PARTITION BY text[:9] ORDER BY id) = 1",
            1,
            1,
            id="filter and key from the text between two deduplications",
        ),
        pytest.param(
            "FROM newest WHERE status = 200 "
            "QUALIFY row_number() OVER (PARTITION BY text[:1] || text[code::INT % 9] ORDER BY id) = 1",
            0,
            2,
            id="second key that may fail on removed rows",
        ),
        pytest.param(
            "FROM pages WHERE status = 200 AND text LIKE '%a%' "
            "QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1",
            1,
            1,
            id="filters that keep most rows",
        ),
        pytest.param(
            "FROM (SELECT id, url, text FROM pages UNION ALL SELECT -id - 1, upper(url), text || '!' FROM old_pages) "
            "QUALIFY row_number() OVER (PARTITION BY lower(url) ORDER BY hash(id)) = 1",
            0,
            2,
            id="union",
        ),
    ],
)
def test_text_is_fetched(query: str, scan_count: int, fetch_count: int, data_directory: Path, tmp_path: Path) -> None:
    plan = run_query(query, data_directory, tmp_path)
    assert (count_text_reads(plan, ScanInput), count_text_reads(plan, FetchInput)) == (scan_count, fetch_count)
    assert not is_text_exchanged(plan)
    assert "Late materialization is used" in format_plan(plan)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT id, url, status FROM newest", id="narrow rows"),
        pytest.param("FROM hosts LEFT JOIN pages ON host = name AND id < 0", id="padded side"),
        pytest.param("SELECT DISTINCT regexp_extract(text, '[a-f]+') FROM pages", id="short key from the text"),
        pytest.param("SELECT id, any_value(regexp_extract(text, '[a-f]+')) FROM pages GROUP BY id", id="short value"),
        pytest.param("FROM hosts FULL JOIN pages ON host = name", id="full join"),
        pytest.param("SELECT url, max(text) FROM pages GROUP BY url", id="aggregate"),
        pytest.param(
            "FROM pages WHERE text >= 'f8' QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1",
            id="filter on the text that keeps few rows",
        ),
    ],
)
def test_rows_are_shuffled_whole(query: str, data_directory: Path, tmp_path: Path) -> None:
    plan = run_query(query, data_directory, tmp_path)
    assert not any(exchange.kind == "position" for exchange in plan.exchanges)


@pytest.mark.parametrize("hash_count", [2**63, 700], ids=["real hashes", "colliding hashes"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT text, min(id), count(url), list(status ORDER BY id) FROM pages GROUP BY text",
        "SELECT DISTINCT nullif(text, '') AS text, status FROM pages",
        "FROM pages QUALIFY row_number() OVER (PARTITION BY text ORDER BY id DESC) = 1",
        "SELECT *, count(*) OVER (PARTITION BY text) AS copy_count FROM pages",
        "SELECT text, score, count(*) FROM pages LEFT JOIN hosts ON host = name GROUP BY ALL",
    ],
)
def test_unique_texts_bypass_the_exchange(
    query: str, hash_count: int, data_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def build_short_hash(name: str, keys: Sequence[Attribute], result_type: DataType) -> Call:
        return build_formula(f"{{0}} % {hash_count}", [build_call(name, keys, result_type)], result_type)

    monkeypatch.setattr("partita.optimizer.late_materialization.split_groups.build_call", build_short_hash)
    settings = msgspec.structs.replace(FORCED_EXCHANGES, late_materialization="on" if "JOIN" in query else "auto")
    plan = run_query(query, data_directory, tmp_path, settings)
    assert any(column.name.startswith("is_repeated") for exchange in plan.exchanges for column in exchange.columns)


@pytest.mark.parametrize(("member", "is_narrow"), [("url", True), ("text", False)])
def test_members_of_a_struct_have_their_own_widths(
    member: str, is_narrow: bool, data_directory: Path, tmp_path: Path
) -> None:
    path = tmp_path / "documents.parquet"
    duckdb.sql(
        f"SELECT id, {{'url': url, 'text': text}} AS page FROM '{data_directory}/pages/*/*.parquet'"
    ).write_parquet(str(path))
    query = f"FROM '{path}' QUALIFY row_number() OVER (PARTITION BY page.{member} ORDER BY id) = 1"
    plan = run_query(query, data_directory, tmp_path)
    largest_bytes = max(exchange.estimated_bytes for exchange in plan.exchanges)
    assert (largest_bytes < 100 * plan.sources[0].estimated_row_count) == is_narrow


ORDER, KEY = "status DESC, id DESC", "(status, id)"
DEDUPLICATIONS = [
    f"SELECT DISTINCT ON (url) * FROM pages ORDER BY url, {ORDER}",
    f"SELECT DISTINCT * FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY {ORDER}) = 1",
    f"SELECT unnest(arg_max(p, {KEY})) FROM pages p GROUP BY url",
    "SELECT unnest(arg_max(p, (nullif(id % 3, 1), -id))) FROM pages p GROUP BY url",
    "SELECT unnest(arg_min(p, {'a': nullif(id % 3, 1), 'b': id})) FROM pages p GROUP BY url",
    "SELECT unnest(arg_min(p, if(id % 3 > 0, id, NULL))) FROM pages p GROUP BY url",
    f"SELECT best.*, n FROM (SELECT max_by(p, {KEY}) AS best, count(*) AS n FROM pages p GROUP BY url)",
    "SELECT url, arg_max_null(COLUMNS(* EXCLUDE url), if(id % 3 > 0, id, NULL)) FROM pages GROUP BY url",
    f"SELECT url, first(COLUMNS(* EXCLUDE url) ORDER BY {ORDER}) FROM pages GROUP BY url",
    f"SELECT unnest(list(p ORDER BY {ORDER})[1]) FROM pages p GROUP BY url",
    f"SELECT unnest(max_by(p, {KEY}, 1)[1]) FROM pages p GROUP BY url",
    "FROM pages JOIN (SELECT url, max(id) AS id FROM pages GROUP BY url) USING (url, id)",
    "WITH p AS MATERIALIZED (FROM pages) FROM p WHERE id IN (SELECT max(id) FROM p GROUP BY url)",
    "FROM pages p WHERE id = (SELECT max(id) FROM pages q WHERE q.url = p.url)",
    "FROM pages p WHERE NOT EXISTS (FROM pages q WHERE q.url = p.url AND q.id > p.id)",
    "SELECT p.* FROM pages p LEFT JOIN pages q ON q.url = p.url AND q.id > p.id WHERE q.id IS NULL",
    f"SELECT p.* FROM (SELECT DISTINCT url AS u FROM pages), (FROM pages WHERE url = u ORDER BY {ORDER} LIMIT 1) p",
    "FROM newest WHERE NOT EXISTS (FROM unnest([url, code]) t(prefix) JOIN hosts ON prefix = score::VARCHAR)",
    "FROM newest WHERE (SELECT count(*) FROM hosts WHERE score = id) = 0",
]


@pytest.mark.parametrize("deduplication", DEDUPLICATIONS)
def test_every_phrasing_decodes_the_text_once_and_never_exchanges_it(deduplication, data_directory, tmp_path) -> None:
    query = f"FROM ({deduplication}) ANTI JOIN hosts ON host = name WHERE status = 200 AND strlen(text) > 1400"
    plan = run_query(query, data_directory, tmp_path)
    assert (count_text_reads(plan, ScanInput), count_text_reads(plan, FetchInput)) == (0, 1)
    assert not is_text_exchanged(plan)


@pytest.mark.parametrize(
    "deduplication",
    [
        "SELECT unnest(max({'status': status, 'page': p}).page) FROM pages p GROUP BY url",
        "SELECT unnest(min({'a': nullif(id % 3, 0), 'text': text, 'host': host})) FROM pages GROUP BY url",
        "FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY id % 3, text, id) = 1",
    ],
)
def test_text_that_breaks_ties_is_read_early_only_for_tied_rows(deduplication, data_directory, tmp_path) -> None:
    query = f"FROM ({deduplication}) ANTI JOIN hosts ON host = name WHERE strlen(text) > 1400"
    assert count_text_reads(run_query(query, data_directory, tmp_path), ScanInput) == 0


def test_repeated_key_expression_is_exchanged_once_and_positions_travel_alone(data_directory, tmp_path) -> None:
    query = """SELECT upper(host) AS key, pages.* FROM pages LEFT JOIN hosts ON upper(host) = upper(name)
        WHERE name IS NULL QUALIFY rank() OVER (PARTITION BY upper(host) ORDER BY id) < 9"""
    exchanges = run_query(query, data_directory, tmp_path).exchanges
    assert [(item.kind, len(item.columns)) for item in exchanges] == [("hash", 3), ("hash", 1), ("position", 1)]


@pytest.mark.parametrize(("other_key", "scan_count"), [("lower(q.url)", 1), ("q.url", 2)])
def test_self_join_on_one_key_scans_once(other_key, scan_count, data_directory, tmp_path) -> None:
    query = f"FROM pages p ANTI JOIN pages q ON lower(p.url) = {other_key} AND p.id < q.id WHERE p.code <> '7'"
    plan = run_query(query, data_directory, tmp_path)
    assert sum(isinstance(item, ScanInput) for stage in plan.stages for item in stage.inputs) == scan_count


PLAIN_ORDER, CHOICE_ORDER = "(FROM pages ORDER BY -id)", "(SELECT DISTINCT ON (url) * FROM pages ORDER BY url, id)"


@pytest.mark.parametrize(
    ("query", "is_ordered"),
    [
        (f"FROM {PLAIN_ORDER} WHERE host NOT IN (SELECT name FROM hosts)", True),
        (f"WITH t AS {CHOICE_ORDER} FROM t WHERE status = 200", True),
        (f"FROM {CHOICE_ORDER} ANTI JOIN hosts ON host = name ORDER BY id", True),
        (f"FROM {PLAIN_ORDER} ANTI JOIN hosts ON host = name", False),
        (f"WITH t AS {CHOICE_ORDER} FROM t WHERE host NOT IN (SELECT name FROM hosts)", False),
    ],
)
def test_output_is_sorted_only_for_a_promised_order(query, is_ordered, data_directory, tmp_path) -> None:
    assert run_query(query, data_directory, tmp_path).sink.is_ordered == is_ordered


def test_sorted_deduplication_exchanges_the_text_once(data_directory: Path, tmp_path: Path) -> None:
    plan = run_query("FROM newest WHERE strlen(text) > 9 ORDER BY hash(id)", data_directory, tmp_path)
    kinds = [e.kind for e in plan.exchanges if any(column.name.startswith("text_") for column in e.columns)]
    assert kinds == ["range"] and count_text_reads(plan, FetchInput) == 1


def test_setting_overrides_the_cost(data_directory: Path, tmp_path: Path) -> None:
    forced = run_query(
        "SELECT id, status FROM newest", data_directory, tmp_path / "on", JobSettings(late_materialization="on")
    )
    disabled = run_query("FROM newest", data_directory, tmp_path / "off", JobSettings(late_materialization="off"))
    assert [exchange.kind for exchange in forced.exchanges] == ["hash", "position"]
    assert [exchange.kind for exchange in disabled.exchanges] == ["hash"]


def test_filter_that_guards_a_join_key_is_not_postponed(data_directory: Path, tmp_path: Path) -> None:
    query = "FROM (FROM newest WHERE strlen(text) > 0) SEMI JOIN hosts ON code::INTEGER % 8 = score"
    run_query(query, data_directory, tmp_path, JobSettings(broadcast_limit_bytes=0, late_materialization="on"))


def test_checker_accepts_only_positions_of_the_fetched_source() -> None:
    source = Source("parquet", "", {}, (), 1, 1, 1, {})
    first, second, position = (Attribute(index, POSITION_COLUMN, UBIGINT, 8) for index in range(3))
    first_branch, second_branch, branch = (Attribute(index, "branch", INTEGER, 4) for index in range(3, 6))
    scans = [op.Scan((first,), 0, source), op.Scan((second,), 1, source)]
    branches = (
        op.extend_operator(scans[0], {first_branch: build_integer(0)}),
        op.extend_operator(scans[1], {second_branch: build_integer(1)}),
    )
    union = op.UnionAll(branches, (position, branch), ((first, first_branch), (second, second_branch)))
    selected = op.Filter(union, (build_infix("=", [branch, build_integer(1)]),))
    join = op.Join(scans[0], op.Shuffle(scans[1], "broadcast"), "inner")

    def check_fetch(child: op.Operator, attribute: Attribute, source_index: int) -> None:
        check_operators(op.Fetch(op.Shuffle(child, "position", (attribute,)), attribute, (), source_index, source), {})

    check_fetch(selected, position, 1)
    check_fetch(join, second, 1)
    invalid = [(selected, position, 0), (union, position, 1), (join, first, 1), (replace(join, kind="left"), second, 1)]

    def aggregate_positions(name: str, keys: tuple[Attribute, ...]) -> op.Operator:
        rows = op.Shuffle(branches[0], "broadcast")
        return op.Aggregate(rows, keys, {position: AggregateCall(name, (first,), UBIGINT)})

    check_fetch(aggregate_positions("first", (first_branch,)), position, 0)
    for name, keys in [("first", ()), ("sum", (first_branch,)), ("any_value", (first_branch,))]:
        invalid.append((aggregate_positions(name, keys), position, 0))
    for arguments in invalid:
        with pytest.raises(InvalidPlanError, match="fetch position"):
            check_fetch(*arguments)


def test_repeated_fetch_ignores_a_shared_subplan_without_readers(data_directory: Path, tmp_path: Path) -> None:
    query = (
        "WITH t AS (FROM newest), u AS (SELECT DISTINCT host FROM t) "
        "SELECT text FROM t UNION ALL SELECT 'a' FROM u AS a, u AS b WHERE false"
    )
    assert not is_text_exchanged(run_query(query, data_directory, tmp_path))


@pytest.mark.parametrize(("max_task_bytes", "joins_after_fetch"), [(1 << 40, True), (100, False)])
def test_broadcast_is_joined_before_the_fetch_if_many_tasks_would_read_it(
    max_task_bytes: int, joins_after_fetch: bool, data_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("partita.optimizer.costs.MAX_TASK_BYTES", max_task_bytes)
    query = "SELECT id, text, host, score FROM newest LEFT JOIN hosts ON host = name"
    plan = run_query(query, data_directory, tmp_path, JobSettings(bucket_count=3, broadcast_limit_bytes=1 << 20))
    (fetch_stage,) = (stage for stage in plan.stages if any(isinstance(item, FetchInput) for item in stage.inputs))
    assert (len(fetch_stage.inputs) == 2) == joins_after_fetch


@pytest.mark.parametrize("condition", ["last_name = ''", "last_name < host", "last_name > host"])
@pytest.mark.parametrize("columns", ["*", "last_name, text", "last_name, upper(text) AS upper_text"])
def test_single_row_survives_a_left_join_without_a_match(
    condition: str, columns: str, data_directory: Path, tmp_path: Path
) -> None:
    query = f"SELECT {columns} FROM (SELECT 'z' || max(name) AS last_name FROM hosts) LEFT JOIN pages ON {condition}"
    run_query(query, data_directory, tmp_path, JobSettings(late_materialization="on"))
