"""Random recursive CTEs of a key, a text and a depth. The depth ends each after a few iterations."""

from dataclasses import replace

from tests.fuzz.case import Query
from tests.fuzz.datasets import Field, Relation
from tests.fuzz.queries import QueryGenerator

_KEY_COUNT = 12
_ROWS_PER_KEY = 3
_FIELDS = (Field("node", "integer"), Field("mark", "text"), Field("depth", "integer"))
_KEY_CLAUSES = (
    "",
    "",
    "USING KEY (node, min(mark), max(depth))",
    "USING KEY (node, max(mark), sum(depth))",
    "USING KEY (mark, node)",
    "USING KEY (node, mark, depth)",
)
_EMPTYING_CLAUSES = ("WHERE false", "LIMIT 0", "WHERE hash(node) = 1", "SEMI JOIN unfilled USING (node)", "")
_UNANCHORED_STEPS = (
    "FROM edges WHERE node NOT IN (SELECT node FROM recurring.walk WHERE node IS NOT NULL) AND node IS NOT NULL",
    "SELECT e.* FROM edges e ANTI JOIN recurring.walk w ON e.node IS NOT DISTINCT FROM w.node",
    "SELECT e.* FROM edges e LEFT JOIN recurring.walk w ON e.node IS NOT DISTINCT FROM w.node WHERE w.depth IS NULL",
    "FROM edges WHERE NOT EXISTS (FROM recurring.walk)",
    "FROM edges WHERE getvariable('unset') IS NULL AND (SELECT count(*) FROM recurring.walk) = 0",
    "FROM edges WHERE node IN (SELECT node + 1 FROM walk WHERE depth = 0) OR NOT EXISTS (FROM recurring.walk)",
    "SELECT count(*)::INTEGER + 20, 'count', 0 FROM recurring.walk HAVING count(*) < 3",
    "SELECT node, mark, (depth + 1)::INTEGER FROM walk WHERE depth < 2 "
    "UNION ALL FROM edges WHERE NOT EXISTS (FROM recurring.walk)",
    "SELECT e.node, e.mark, (w.depth + 1)::INTEGER FROM walk w JOIN edges e USING (node) WHERE w.depth < 1",
    "SELECT e.* FROM edges e JOIN (FROM walk WHERE false) USING (node)",
)
"""Most return rows after an empty anchor."""


class RecursionGenerator(QueryGenerator):
    def generate_recursion(self) -> Query:
        inputs, key_clause = list(self._tables), self._random.choice(_KEY_CLAUSES)
        anchor = self._format_rows(self._generate_relation(self._random.choice([0, 0, 1, 2])), "0")
        row_count = (_KEY_COUNT * 2 + 1) * _ROWS_PER_KEY
        working = Relation("walk", _FIELDS, row_count)
        self._tables = [
            self._random.choice(inputs),
            working,
            working,
            Relation("recurring.walk", _FIELDS, row_count * 5),
        ]
        if self._random.random() < 0.5:
            depth = "(SELECT max(depth) FROM walk)"
            rows = self._generate_relation(self._random.choice([1, 1, 2]))
            step = self._format_rows(replace(rows, sql=f"FROM ({rows.sql}) WHERE {depth} < 2"), f"{depth} + 1")
        else:
            self._tables = inputs
            edges = self._format_rows(self._generate_relation(self._random.choice([0, 1])), "0")
            step = (
                f"SELECT (hash(e.mark) % {_KEY_COUNT})::INTEGER, least(walk.mark, e.mark), (walk.depth + 1)::INTEGER "
                f"FROM walk JOIN ({edges}) AS e(node, mark) USING (node) WHERE walk.depth < 2"
            )
        union = self._random.choice(["UNION", "UNION ALL"])
        self._views.append(
            "CREATE TEMP TABLE walked AS WITH RECURSIVE "
            f"walk(node, mark, depth) {key_clause} AS (({anchor}) {union} ({step})) FROM walk;"
        )
        walked = Relation("walked", _FIELDS, row_count * 20)
        self._tables = [inputs[0], *[walked] * 6]
        if self._random.random() < 0.5:
            return replace(
                self.generate_query(), sql="FROM walked", is_ordered=False, bucket_columns=(), is_recursive=True
            )
        query = self.generate_several_outputs() if self._random.random() < 0.3 else self.generate_query()
        return replace(query, is_recursive=True)

    def generate_empty_recursion(self) -> Query:
        """The anchor is empty by its text, by its data or through a table that no INSERT has filled."""
        choose = self._random.choice
        anchor, edges = (self._format_rows(self._generate_relation(choose([0, 0, 1])), "0") for _ in range(2))
        self._views += [
            "CREATE TEMP TABLE unfilled (node INTEGER, mark VARCHAR, depth INTEGER);",
            "SET VARIABLE unset = (SELECT max(node) FROM unfilled);",
            f"CREATE TEMP TABLE edges(node, mark, depth) AS {edges};",
        ]
        anchor = choose(["FROM unfilled", *[f"FROM ({anchor}) a(node, mark, depth) {choose(_EMPTYING_CLAUSES)}"] * 3])
        step = choose(_UNANCHORED_STEPS)
        cte = (
            f"walk(node, mark, depth) {choose(_KEY_CLAUSES)} AS (({anchor}) {choose(['UNION', 'UNION ALL'])} ({step}))"
        )
        reader = choose(["FROM walk", "SELECT count(*) AS n FROM walk", "FROM edges ANTI JOIN walk USING (node)"])
        return replace(self._build_query(f"WITH RECURSIVE {cte} {reader}"), is_recursive=True)

    def _format_rows(self, rows: Relation, depth: str) -> str:
        """Returns at most _ROWS_PER_KEY rows for each of few keys."""

        def choose_value(family: str) -> str:
            return self._random.choice([field.name for field in rows.fields if field.family == family] or ["NULL"])

        values = f"({choose_value('integer')} % {_KEY_COUNT})::INTEGER AS k, {choose_value('text')}::VARCHAR AS s"
        return (
            f"SELECT k, s, ({depth})::INTEGER FROM (SELECT {values} FROM ({rows.sql})) "
            f"QUALIFY row_number() OVER (PARTITION BY k ORDER BY s) <= {_ROWS_PER_KEY}"
        )
