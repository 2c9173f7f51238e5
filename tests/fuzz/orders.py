"""Random scripts whose results depend on the order of a table.

Where the script determines that order, DuckDB's result is the expected one. Otherwise each reader must return what it
returns with an explicit ORDER BY of the numbers that row_number() OVER () gives the table's rows.
"""

from dataclasses import replace

from tests.fuzz.case import Query
from tests.fuzz.datasets import Relation
from tests.fuzz.queries import QueryGenerator, format_names

_MAX_ROW_COUNT = 3000
# {t} has a hash h of each row, a group key k, a tied rank r and a value v. In a reader, {by} and {then} are empty.
_READERS = (
    "SELECT h FROM {t} {by} LIMIT 3",
    "SELECT h, v FROM {t} WHERE k > 0 {by} LIMIT 7 OFFSET 2",
    "SELECT h, v FROM {t} {by} OFFSET 5",
    "SELECT list(h {by}) AS hs, first(h {by}) AS f, last(h {by}) AS l FROM {t}",
    "SELECT first(h {by}) AS f, any_value(v {by}) AS a, count(DISTINCT r) AS n FROM {t}",
    "SELECT k, string_agg(h, ',' {by}) AS s FROM {t} GROUP BY k",
    "SELECT k, last(v {by}) AS l, last(h {by}) AS lh FROM {t} GROUP BY k",
    "SELECT DISTINCT ON (k) h, v FROM {t} {by}",
    "SELECT h, lag(h) OVER ({by}) AS p, row_number() OVER ({by}) AS i FROM {t}",
    "SELECT h, sum(r) OVER ({by} ROWS UNBOUNDED PRECEDING)::BIGINT AS s FROM {t}",
    "SELECT h FROM {t} WHERE r <= getvariable('bound') {by} LIMIT 4",
    "SELECT h FROM {t} WHERE r <= (SELECT max(r) FROM {t}) AND k NOT IN (FROM range(1)) {by} LIMIT 4",
    "SELECT first(h {by}) = getvariable('head') AS is_head FROM {t}",
)
_UNSTABLE_READERS = (
    "SELECT k, first(h {by}) AS f FROM {t} GROUP BY ROLLUP (k)",
    "SELECT h, v FROM {t} ORDER BY r {then} LIMIT 5",
    "SELECT h FROM {t} ORDER BY r DESC {then} OFFSET 5",
    "SELECT DISTINCT ON (k) h, v FROM {t} ORDER BY k, r {then}",
    "SELECT k, list(h ORDER BY r {then}) AS hs FROM {t} GROUP BY k",
    "SELECT h, v FROM {t} QUALIFY row_number() OVER (PARTITION BY k ORDER BY r {then}) <= 2",
    "SELECT h, lead(h) OVER (PARTITION BY k {by}) AS p FROM {t}",
    "SELECT h, ntile(4) OVER (ORDER BY r {then}) AS p FROM {t}",
    "SELECT g, (SELECT h FROM {t} WHERE k = g {by} LIMIT 1) AS h FROM range(3) AS groups(g)",
    "SELECT g, (SELECT list(h {by}) FROM {t} WHERE k = g) AS hs FROM range(3) AS groups(g)",
    "SELECT h FROM {t} ANTI JOIN range(1) AS groups(k) USING (k) {by} LIMIT 6",
    "SELECT h FROM {t} LEFT JOIN (SELECT DISTINCT k FROM {t}) USING (k) {by} LIMIT 6",
)
"""DuckDB's sorts, joins and grouping sets may reorder the tied rows of these."""


class OrderGenerator(QueryGenerator):
    def generate_script(self) -> Query:
        is_determined = self._random.random() < 0.4
        table = self._create_ordered_table() if is_determined else self._create_any_table()
        fields = [field for field in table.fields if field.family != "collated"]
        row_hash = f"md5(row({format_names(fields) or 1})::VARCHAR)"
        value = f"{self._random.choice(fields).name}::VARCHAR" if fields else "'v'"
        columns = f"{row_hash} AS h, (hash(h) % 3)::BIGINT AS k, (hash(h, 1) % 4)::BIGINT AS r, {value} AS v"
        self._views += [
            f"CREATE TEMP {self._random.choice(['VIEW', 'VIEW', 'TABLE'])} t AS SELECT {columns} FROM {table.sql};",
            "SET VARIABLE bound = (SELECT max(r) - 1 FROM t);",
            "SET VARIABLE head = (SELECT h FROM t LIMIT 1);",
        ]
        if is_determined:
            readers = [reader.format(t="t", by="") for reader in self._random.sample(_READERS, 3)]
            outputs = tuple(Query("", reader) for reader in readers[1 : self._random.randint(1, 3)])
            return replace(self._build_query(readers[0]), other_outputs=outputs)
        self._views.append("CREATE TEMP TABLE numbered AS SELECT *, row_number() OVER () AS number FROM t;")
        template = self._random.choice(_READERS + _UNSTABLE_READERS)
        actual = template.format(t="t", by="", then="")
        expected = template.format(t="numbered", by="ORDER BY number", then=", number")
        signed_rows = f"SELECT *, 1 AS sign FROM ({actual}) UNION ALL SELECT *, -1 FROM ({expected})"
        differences = f"SELECT * EXCLUDE (sign), sum(sign) AS total FROM ({signed_rows}) GROUP BY ALL"
        sql = f"SELECT count(*) AS difference_count FROM ({differences}) WHERE total <> 0"
        outputs = (Query("", "SELECT count(*) AS n FROM t"),) * self._random.choice([0, 0, 1])
        query = self._build_query(sql)
        return replace(query, oracle_sql="SELECT 0::BIGINT AS difference_count", other_outputs=outputs)

    def _store_rows(self, rows: Relation) -> Relation:
        name = self._create_name("stored")
        self._views.append(f"CREATE TEMP TABLE {name} AS {rows.sql};")
        return replace(rows, sql=name)

    def _create_any_table(self) -> Relation:
        inputs = self._tables
        for _ in range(self._random.choice([1, 1, 2])):
            rows = self._generate_relation(self._random.choice([1, 1, 2]))
            if self._random.random() < 0.3:
                rows = self._restrict(rows, f"ORDER BY {self._random.choice(rows.fields).name}")
            table = self._store_rows(rows)
            if self._random.random() < 0.25:
                modifier = self._random.choice(["", "DISTINCT"])
                self._views.append(f"INSERT INTO {table.sql} SELECT {modifier} * FROM {table.sql};")
            self._tables = [self._random.choice(inputs), *[table] * 3]
        return table

    def _create_ordered_table(self) -> Relation:
        table = self._store_rows(self._generate_leaf())
        steps = [self._add_filter, self._add_projection, self._add_order, self._add_elements, self._add_branch]
        steps += [self._add_exclusion, self._add_variable_filter]
        for _ in range(self._random.randint(1, 4)):
            if self._random.random() < 0.35:
                table = self._insert_rows(table)
            elif table.max_row_count < _MAX_ROW_COUNT:
                table = self._store_rows(self._random.choice(steps)(replace(table, sql=f"FROM {table.sql}"), 0))
        return table

    def _insert_rows(self, table: Relation) -> Relation:
        field, rows = self._random.choice(table.fields), replace(table, sql=f"FROM {table.sql}")
        if field.family == "text":
            values = ["'z'", self._define_variable(rows, "count(*)::VARCHAR"), "NULL", "'a'", "(SELECT 'm')"]
            rows_sql = f"({field.name}) VALUES ({'), ('.join(self._random.sample(values, 4))})"
        else:
            rows_sql = self._random.choice([self._add_filter, self._add_order])(rows, 0).sql
        self._views.append(f"INSERT INTO {table.sql} {rows_sql};")
        return replace(table, max_row_count=2 * table.max_row_count + 4)

    def _define_variable(self, rows: Relation, aggregate: str) -> str:
        name = self._create_name("variable")
        self._views.append(f"SET VARIABLE {name} = (SELECT {aggregate} FROM ({rows.sql}));")
        return f"getvariable('{name}')"

    def _add_order(self, child: Relation, depth: int) -> Relation:
        return self._restrict(child, f"ORDER BY md5(row({format_names(child.fields)})::VARCHAR)")

    def _add_elements(self, child: Relation, depth: int) -> Relation:
        rows = self._extend(child, "unnest([3, 1, 2])", "integer")
        return replace(rows, max_row_count=3 * child.max_row_count)

    def _add_branch(self, child: Relation, depth: int) -> Relation:
        sql = f"({self._add_filter(child, depth).sql}) UNION ALL ({child.sql})"
        return Relation(sql, child.fields, 2 * child.max_row_count)

    def _add_exclusion(self, child: Relation, depth: int) -> Relation:
        key = f"strlen(row({format_names(child.fields)})::VARCHAR) % 5"
        clauses = [f"ANTI JOIN range(1) AS r(n) ON {key} = n", f"WHERE {key} NOT IN (FROM range(1))"]
        return self._restrict(child, self._random.choice(clauses))

    def _add_variable_filter(self, child: Relation, depth: int) -> Relation:
        length = f"strlen({self._random.choice(child.fields).name}::VARCHAR)"
        return self._restrict(child, f"WHERE {length} <= {self._define_variable(child, f'max({length})')}")
