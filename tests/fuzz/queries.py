"""Random queries whose result DuckDB determines completely, built by nesting one construct in another."""

import itertools
import math
import random
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace

from tests.fuzz.case import Query
from tests.fuzz.datasets import Field, Relation
from tests.fuzz.expressions import MACROS, NUMERIC_FAMILIES, UNGUARDED, ExpressionGenerator

_MAX_FIELD_COUNT = 6
_MAX_ROW_COUNT = 30_000
SETTINGS = {
    "TimeZone": "'Asia/Kathmandu'",
    "default_null_order": "'nulls_first'",
    "default_order": "'desc'",
    "integer_division": "true",
    "ieee_floating_point_ops": "false",
}
_OUTPUT_NAMES = ("__partita_position", "file_row_number", "file_index", 'a "b"', "é", "select", "routing_key", "a.b")
_RANKING_FUNCTIONS = ("row_number()", "row_number()", "row_number()", "rank()", "dense_rank()")
_FRAMES = (
    "",
    "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    "ROWS UNBOUNDED PRECEDING",
    "GROUPS 1 PRECEDING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
    "ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING EXCLUDE CURRENT ROW",
)


def format_names(fields: Iterable[Field]) -> str:
    return ", ".join(field.name for field in fields)


class QueryGenerator:
    """Every column has a name that is unique in the query, so references need no table name."""

    def __init__(self, generator: random.Random, tables: Sequence[Relation]) -> None:
        self._random = generator
        self._tables = tables
        self._numbers = itertools.count()
        self._views: list[str] = []
        self._common_tables: list[Relation] = []

    def generate_query(self) -> Query:
        is_ranked = self._random.random() < 0.04
        relation = self._generate_relation(self._random.choice([0, 0, 1] if is_ranked else [1, 2, 2, 3, 3, 4]))
        aliases = self._random.sample(_OUTPUT_NAMES, 2) if self._random.random() < 0.1 else []
        quoted_aliases = ['"' + alias.replace('"', '""') + '"' for alias in aliases]
        select_list = ", ".join(
            f"{f'lower({field.name})' if field.family == 'collated' else field.name} {alias}"
            for field, alias in zip(
                relation.fields, itertools.chain(quoted_aliases, itertools.repeat("")), strict=False
            )
        )
        is_ordered = is_ranked or self._random.random() < 0.1
        order = self._generate_final_order(relation, is_ranked) if is_ordered else ""
        text_names = tuple(field.name for field in relation.fields if field.family in ("text", "time"))
        bucket_columns = () if is_ordered or aliases else text_names[:2]
        setting_names = self._random.choice([[]] * 8 + [list(SETTINGS)] * 2 + [["default_order"], ["TimeZone"]])
        settings = [f"SET {name} = {SETTINGS[name]};" for name in setting_names]
        setup = "\n".join([*settings, MACROS, *self._views])
        return Query(setup, f"SELECT {select_list} FROM ({relation.sql}){order}", is_ordered, bucket_columns)

    def generate_several_outputs(self) -> Query:
        """Each output reads one of a chain of views, through filters and projections or through any construct."""
        views: list[Relation] = []
        for _ in range(self._random.choice([1, 1, 2])):
            child, name = self._generate_relation(self._random.choice([0, 1, 1, 2])), self._create_name("common")
            self._views.append(f"CREATE TEMP VIEW {name} AS {child.sql};")
            views.append(Relation(name, child.fields, child.max_row_count))
            self._tables = [self._tables[0], *views * 6]
        outputs = []
        for _ in range(self._random.randint(1, 3)):
            relation = self._generate_leaf()
            steps = [self._add_filter, self._add_projection, self._add_guarded_cast]
            for add_step in self._random.choices(steps, k=self._random.randint(0, 2)):
                relation = add_step(relation, 0)
            fields = [field for field in relation.fields if field.family != "collated"]
            outputs.append(Query("", f"SELECT {format_names(fields) or 1} FROM ({relation.sql})"))
        return replace(self.generate_query(), bucket_columns=(), other_outputs=tuple(outputs))

    def _build_query(self, sql: str) -> Query:
        """Has no unguarded cast, because it is open whether a row that no result needs reaches one."""
        return Query("\n".join([MACROS, *self._views]).replace(UNGUARDED, "TRY"), sql.replace(UNGUARDED, "TRY"))

    def _generate_final_order(self, relation: Relation, is_ranked: bool) -> str:
        """If is_ranked, it follows a ranking whose partition keys are the first sort keys."""
        fields = self._random.sample(relation.fields, len(relation.fields))
        order = f" ORDER BY {self._express(relation).generate_order(fields)}"
        if not is_ranked:
            return order
        keys, function = format_names(fields[: self._random.randint(1, 2)]), self._random.choice(_RANKING_FUNCTIONS)
        return f" QUALIFY {function} OVER (PARTITION BY {keys}{order}) <= {self._random.randint(1, 2)}{order}"

    def _generate_relation(self, depth: int) -> Relation:
        if depth <= 0:
            return self._generate_leaf()
        weights: dict[Callable[[Relation, int], Relation], int] = {
            self._add_projection: 6,
            self._add_filter: 6,
            self._add_guarded_cast: 4,
            self._add_deduplication: 10,
            self._add_distinct: 2,
            self._add_window: 5,
            self._add_aggregate: 6,
            self._add_join: 9,
            self._add_semi_join: 5,
            self._add_using_join: 2,
            self._add_asof_join: 1,
            self._add_comma_join: 2,
            self._add_lateral_join: 2,
            self._add_windows: 1,
            self._add_subquery: 7,
            self._add_set_operation: 5,
            self._add_unnest: 2,
            self._add_list_rebuild: 1,
            self._add_pivot: 1,
            self._add_row_ids: 2,
            self._add_limit: 2,
            self._add_view: 1,
            self._add_common_table: 2,
        }
        (add_construct,) = self._random.choices(list(weights), list(weights.values()))
        relation = add_construct(self._generate_relation(depth - 1), depth - 1)
        if len(relation.fields) <= _MAX_FIELD_COUNT:
            return relation
        fields = (*self._random.sample(relation.fields[:-1], _MAX_FIELD_COUNT - 1), relation.fields[-1])
        return Relation(f"SELECT {format_names(fields)} FROM ({relation.sql})", fields, relation.max_row_count)

    def _generate_leaf(self) -> Relation:
        if self._random.random() < 0.03:
            values = "(VALUES (1, 'a'), (2, NULL), (NULL, 'b'), (1, '')) AS t(n, s)"
            table = Relation(values, (Field("n", "integer"), Field("s", "text")), 4)
        else:
            table = self._random.choice([*self._tables, *self._common_tables * 6])
        fields = self._random.sample(table.fields, min(len(table.fields), self._random.randint(3, 5)))
        return self._select([(field.name, field.family) for field in fields], table.sql, table.max_row_count)

    def _generate_other_side(self, depth: int) -> Relation:
        return self._generate_relation(self._random.randint(0, min(depth, 2)))

    def _create_name(self, prefix: str = "c") -> str:
        return f"{prefix}{next(self._numbers)}"

    def _select(self, columns: Sequence[tuple[str, str]], tail: str, max_row_count: int) -> Relation:
        """columns holds the SQL and the family of each column, and tail is the text after FROM."""
        fields = tuple(Field(self._create_name(), family) for _, family in columns)
        select_list = ", ".join(f"{sql} AS {field.name}" for (sql, _), field in zip(columns, fields, strict=True))
        return Relation(f"SELECT {select_list} FROM {tail}", fields, max_row_count)

    def _extend(self, child: Relation, sql: str, family: str, clause: str = "") -> Relation:
        field = Field(self._create_name(), family)
        query = f"SELECT *, {sql} AS {field.name} FROM ({child.sql}) {clause}"
        return Relation(query, (*child.fields, field), child.max_row_count)

    def _restrict(self, child: Relation, clause: str) -> Relation:
        return Relation(f"SELECT * FROM ({child.sql}) {clause}", child.fields, child.max_row_count)

    def _express(self, *relations: Relation) -> ExpressionGenerator:
        return ExpressionGenerator(self._random, [field for relation in relations for field in relation.fields])

    def _generate_columns(self, child: Relation, count: int) -> list[tuple[str, str]]:
        expressions = self._express(child)
        families = [expressions.choose_family() for _ in range(count)]
        return [(expressions.generate_value(family), family) for family in families]

    def _generate_keys(self, child: Relation) -> str:
        return ", ".join(
            f"({sql}) COLLATE nocase" if family == "text" and self._random.random() < 0.1 else f"coalesce({sql})"
            for sql, family in self._generate_columns(child, self._random.choice([1, 1, 2]))
        )

    def _generate_comparable_pair(self, left: Relation, right: Relation) -> tuple[str, str]:
        right_families = {field.family for field in right.fields}
        shared_families = [field.family for field in left.fields if field.family in right_families]
        family = other_family = self._random.choice(shared_families or ["integer"])
        if family in NUMERIC_FAMILIES and self._random.random() < 0.3:
            other_family = self._random.choice(NUMERIC_FAMILIES)
        first, second = self._express(left).generate_value(family), self._express(right).generate_value(other_family)
        if family == "text" and self._random.random() < 0.1:
            return f"({first} COLLATE {self._random.choice(['nocase', 'noaccent'])})", second
        return first, second

    def _generate_join_condition(self, left: Relation, right: Relation) -> str:
        operators = self._random.choice([["="]] * 8 + [["=", "="], ["IS NOT DISTINCT FROM"], ["=", "<>"], ["<"]])
        terms = [f" {operator} ".join(self._generate_comparable_pair(left, right)) for operator in operators]
        if self._random.random() < 0.25:
            terms.append(self._express(*self._random.choice([[left], [right], [left, right]])).generate_predicate())
        return " AND ".join(f"({term})" for term in terms)

    def _add_projection(self, child: Relation, depth: int) -> Relation:
        expressions = self._express(child)
        family = expressions.choose_family()
        if self._random.random() < 0.7:
            return self._extend(child, expressions.generate_computation(family), family)
        return self._select(self._generate_columns(child, 3), f"({child.sql})", child.max_row_count)

    def _add_filter(self, child: Relation, depth: int) -> Relation:
        return self._restrict(child, f"WHERE {self._express(child).generate_predicate()}")

    def _add_guarded_cast(self, child: Relation, depth: int) -> Relation:
        """The cast fails on the rows that a filter or a join removes."""
        text = self._express(child).generate_value("text", 0)
        cast, guard = f"CAST({text} AS INTEGER)", f"{text} SIMILAR TO '[0-9]{{1,2}}'"
        if self._random.random() < 0.4:  # The planner must assume that this guard can fail too.
            guard = f"abs(TRY_CAST({text} AS INTEGER)) % 100 >= 0"
        numbers = f"(VALUES ('1'), ('07'), ('2')) AS t({(number := self._create_name())})"
        clause = self._random.choice(
            [
                f"WHERE {guard}",
                f"WHERE {guard} AND {cast} > 1",
                f"WHERE CASE WHEN {guard} THEN {cast} > 1 END",
                f"SEMI JOIN {numbers} ON {text} = {number}",
                f"SEMI JOIN {numbers} ON {text} = {number} WHERE {cast} > 1",
                f"WHERE {text} IN (FROM {numbers})",
                f"SEMI JOIN {numbers} ON {cast} = strlen({number}) WHERE {guard}",
                f"WHERE {guard} AND {cast} NOT IN (SELECT strlen({number}) FROM {numbers})",
                f"WHERE EXISTS (FROM {numbers} WHERE {guard} AND {cast} = strlen({number})) OR {text} = '07'",
            ]
        )
        return self._extend(child, cast, "integer", clause)

    def _add_deduplication(self, child: Relation, depth: int) -> Relation:
        expressions = self._express(child)
        keys, function = self._generate_keys(child), self._random.choice(_RANKING_FUNCTIONS)
        order_fields = self._random.sample(child.fields, len(child.fields))
        if function != "row_number()":
            order_fields = order_fields[:1]
        elif self._random.random() < 0.3:
            return self._add_tied_deduplication(child)
        order = expressions.generate_order(order_fields)
        ranking = f"{function} OVER (PARTITION BY {keys} ORDER BY {order})"
        limit = self._random.choice(["= 1", "= 1", "= 1", "<= 2", "< 4", "= 2", "> 1", "BETWEEN 2 AND 3"])
        form = self._random.choice(["qualify", "qualify", "subquery", "distinct on"])
        if form == "subquery":
            ranked = self._extend(child, ranking, "integer")
            return self._restrict(ranked, f"WHERE {ranked.fields[-1].name} {limit}")
        if form == "distinct on" and function == "row_number()":
            sql = f"SELECT DISTINCT ON ({keys}) * FROM ({child.sql}) ORDER BY {order}"
            return Relation(sql, child.fields, child.max_row_count)
        return self._restrict(child, f"QUALIFY {ranking} {limit}")

    def _add_tied_deduplication(self, child: Relation) -> Relation:
        """Rows may tie, so only the keys and the ordering columns are selected."""
        key, *order_fields = fields = self._random.sample(child.fields, min(len(child.fields), 2))
        order = f"ORDER BY {self._express(child).generate_order(order_fields)}" if order_fields else ""
        clause = f"QUALIFY row_number() OVER (PARTITION BY {key.name} {order}) <= {self._random.choice([1, 1, 3])}"
        sql = f"SELECT {format_names(fields)} FROM ({child.sql}) {clause}"
        return Relation(sql, tuple(fields), child.max_row_count)

    def _add_distinct(self, child: Relation, depth: int) -> Relation:
        fields = tuple(self._random.sample(child.fields, self._random.randint(1, len(child.fields))))
        return Relation(f"SELECT DISTINCT {format_names(fields)} FROM ({child.sql})", fields, child.max_row_count)

    def _add_window(self, child: Relation, depth: int) -> Relation:
        expressions = self._express(child)
        partition = f"PARTITION BY {self._generate_keys(child)}" if self._random.random() < 0.75 else ""
        family = expressions.choose_family()
        value, number = expressions.generate_value(family), expressions.generate_value("integer")
        order, frame = f"ORDER BY {expressions.generate_total_order()}", self._random.choice(_FRAMES)
        sql, family = self._random.choice(
            [
                (f"count({value}) OVER ({partition})", "integer"),
                (f"max({value}) OVER ({partition})", family),
                (f"sum({number} % 100) OVER ({partition} {order} {frame})", "integer"),
                (
                    f"count(*) OVER ({partition} ORDER BY {number} % 9 RANGE BETWEEN 1 PRECEDING AND CURRENT ROW)",
                    "integer",
                ),
                (f"lag({value}) OVER ({partition} {order})", family),
                (f"last_value({value} IGNORE NULLS) OVER ({partition} {order} {frame})", family),
                (f"any_value({value}) OVER ({partition} {order} {frame})", family),
                (f"nth_value({value}, 2) OVER ({partition} {order} {frame})", family),
                (f"lag({value}, 1, {value}) OVER ({partition} {order})", family),
                (f"lead({value}, 2) OVER ({partition} {order})", family),
                (f"min({value}) OVER ({partition} {order} {frame})", family),
                (f"dense_rank() OVER ({partition} ORDER BY coalesce({value}))", "integer"),
                (f"(cume_dist() OVER ({partition} ORDER BY coalesce({value})))::VARCHAR", "text"),
                (f"ntile(3) OVER ({partition} {order})", "integer"),
                (f"rank() OVER ({partition} ORDER BY coalesce({value}))", "integer"),
            ]
        )
        return self._extend(child, sql, family)

    def _add_aggregate(self, child: Relation, depth: int) -> Relation:
        keys = self._random.sample(child.fields, min(len(child.fields), self._random.choice([0, 1, 1, 1, 2])))
        expressions = self._express(child)
        columns = [(key.name, key.family) for key in keys]
        columns += [expressions.generate_aggregate() for _ in range(self._random.randint(1, 3))]
        clause = ""
        if keys:
            form = self._random.choice(["{}"] * 8 + ["ROLLUP ({})", "CUBE ({})", "GROUPING SETS (({}), ())"])
            clause = f"GROUP BY {form.format(format_names(keys))}"
            if form != "{}":
                columns.append((f"grouping({format_names(keys)})", "integer"))
        if self._random.random() < 0.15:
            clause += " HAVING count(*) > 1"
        return self._select(columns, f"({child.sql}) {clause}", child.max_row_count + 1)

    def _add_join(self, child: Relation, depth: int) -> Relation:
        right = self._generate_other_side(depth)
        max_row_count = (child.max_row_count + 1) * (right.max_row_count + 1)
        if max_row_count > _MAX_ROW_COUNT:
            return self._add_semi_join(child, depth)
        kind = self._random.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
        sql = f"SELECT * FROM ({child.sql}) {kind} JOIN ({right.sql}) ON {self._generate_join_condition(child, right)}"
        return Relation(sql, child.fields + right.fields, max_row_count)

    def _add_semi_join(self, child: Relation, depth: int) -> Relation:
        right = self._generate_other_side(depth)
        condition = self._generate_join_condition(child, right)
        return self._restrict(child, f"{self._random.choice(['SEMI', 'ANTI'])} JOIN ({right.sql}) ON {condition}")

    def _add_using_join(self, child: Relation, depth: int) -> Relation:
        right, key = self._generate_other_side(depth), self._random.choice(child.fields)
        max_row_count = (child.max_row_count + 1) * (right.max_row_count + 1)
        if max_row_count > _MAX_ROW_COUNT:
            return child
        right_sql = f"SELECT {self._express(right).generate_value(key.family)} AS {key.name}, * FROM ({right.sql})"
        kind = self._random.choice(["INNER", "LEFT", "RIGHT", "FULL"])
        sql = f"SELECT * FROM ({child.sql}) {kind} JOIN ({right_sql}) USING ({key.name})"
        return Relation(sql, child.fields + right.fields, max_row_count)

    def _add_asof_join(self, child: Relation, depth: int) -> Relation:
        other = self._generate_other_side(depth)
        key, bound = (self._express(other).generate_value(family) for family in ("text", "integer"))
        right = self._select([(key, "text"), (bound, "integer")], f"({other.sql})", other.max_row_count)
        left_key, left_bound = (self._express(child).generate_value(family) for family in ("text", "integer"))
        condition = f"{left_bound} {self._random.choice(['>=', '>', '<=', '<'])} {right.fields[1].name}"
        kind = self._random.choice(["", "LEFT", "SEMI", "ANTI"])
        clause = f"ASOF {kind} JOIN ({right.sql}) ON {left_key} = {right.fields[0].name} AND {condition}"
        fields = child.fields if kind in ("SEMI", "ANTI") else child.fields + right.fields
        return Relation(f"SELECT * FROM ({child.sql}) {clause}", fields, child.max_row_count)

    def _add_comma_join(self, child: Relation, depth: int) -> Relation:
        relations = [child, self._generate_leaf(), self._generate_leaf()]
        max_row_count = math.prod(relation.max_row_count for relation in relations)
        if max_row_count > 5 * _MAX_ROW_COUNT:
            return child
        pairs = self._random.sample(list(itertools.combinations(relations, 2)), self._random.choice([2, 2, 3]))
        condition = " AND ".join(self._generate_join_condition(*pair) for pair in pairs)
        sql = f"SELECT * FROM {', '.join(f'({relation.sql})' for relation in relations)} WHERE {condition}"
        return Relation(sql, tuple(field for relation in relations for field in relation.fields), max_row_count)

    def _add_lateral_join(self, child: Relation, depth: int) -> Relation:
        """Puts any construct above the correlated filter."""
        inner = self._generate_leaf()
        inner = self._restrict(inner, f"WHERE {self._generate_join_condition(child, inner)}")
        constructs = [self._add_aggregate, self._add_limit, self._add_distinct, self._add_window, self._add_subquery]
        constructs += [self._add_deduplication, self._add_set_operation, self._add_semi_join, self._add_join]
        inner = self._random.choice(constructs)(inner, 0)
        max_row_count = child.max_row_count * (inner.max_row_count + 1)
        if max_row_count > _MAX_ROW_COUNT:
            return child
        sql = f"SELECT * FROM ({child.sql}) {self._random.choice(['', 'LEFT'])} JOIN LATERAL ({inner.sql}) ON true"
        return Relation(sql, child.fields + inner.fields, max_row_count)

    def _add_windows(self, child: Relation, depth: int) -> Relation:
        """Several windows in one SELECT, which share some of their keys."""
        keys = [self._generate_keys(child) for _ in range(2)]
        counts = [
            (f"count({self._random.choice(child.fields).name}) OVER (PARTITION BY {partition})", "integer")
            for partition in (keys[0], keys[1], f"{keys[1]}, {keys[0]}")
        ]
        columns = [*((field.name, field.family) for field in child.fields[:3]), *counts]
        return self._select(columns, f"({child.sql})", child.max_row_count)

    def _add_subquery(self, child: Relation, depth: int) -> Relation:
        inner = self._generate_other_side(depth)
        if child.max_row_count * inner.max_row_count > 10 * _MAX_ROW_COUNT:
            return child
        outer_value, inner_value = self._generate_comparable_pair(child, inner)
        correlation = f"WHERE {self._generate_join_condition(child, inner)}"
        tail = f"FROM ({inner.sql}) {correlation if self._random.random() < 0.4 else ''}"
        outer_pair, inner_pair = (
            ", ".join(values)
            for values in zip((outer_value, inner_value), self._generate_comparable_pair(child, inner), strict=True)
        )
        first_row = f"{correlation} ORDER BY {self._express(inner).generate_total_order()} LIMIT 1"
        inner_field, negation = self._random.choice(inner.fields), self._random.choice(["", "NOT"])
        scalar = self._random.choice([("count(*)", "integer"), (f"max({inner_field.name})", inner_field.family)])
        sql, family = self._random.choice(
            [
                (f"{outer_value} {negation} IN (SELECT {inner_value} {tail})", "boolean"),
                (f"{outer_value} {negation} IN (SELECT {inner_value} {tail})", "boolean"),
                (f"({outer_pair}) {negation} IN (SELECT {inner_pair} FROM ({inner.sql}))", "boolean"),
                (f"(SELECT {inner_field.name} FROM ({inner.sql}) {first_row})", inner_field.family),
                (f"{negation} EXISTS (FROM ({inner.sql}) {correlation})", "boolean"),
                (f"{outer_value} {self._random.choice(['> ALL', '<= ANY'])} (SELECT {inner_value} {tail})", "boolean"),
                (f"(SELECT {scalar[0]} {tail})", scalar[1]),
                (f"(SELECT {scalar[0]} FROM ({inner.sql}) {correlation})", scalar[1]),
            ]
        )
        if family == "boolean" and self._random.random() < 0.7:
            alternative = f" OR {self._express(child).generate_predicate()}" if self._random.random() < 0.2 else ""
            return self._restrict(child, f"WHERE ({sql}){alternative}")
        return self._extend(child, f"({sql})", family)

    def _add_set_operation(self, child: Relation, depth: int) -> Relation:
        other = child if self._random.random() < 0.3 else self._generate_other_side(depth)
        operator = self._random.choice(
            ["UNION ALL"] * 6 + ["UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"]
        )
        fields = child.fields if operator == "UNION ALL" else child.fields[: self._random.randint(1, 2)]
        values = [f"{self._express(other).generate_value(field.family)} AS {field.name}" for field in fields]
        if operator == "UNION ALL" and self._random.random() < 0.2:
            operator, values = "UNION ALL BY NAME", values[::-2]
        other_sql = f"SELECT {', '.join(values)} FROM ({other.sql})"
        sql = f"(SELECT {format_names(fields)} FROM ({child.sql})) {operator} ({other_sql})"
        return Relation(sql, fields, child.max_row_count + other.max_row_count)

    def _add_unnest(self, child: Relation, depth: int) -> Relation:
        values = self._express(child).generate_value("list")
        element = Field(self._create_name(), "integer")
        elements = f"unnest({values}) WITH ORDINALITY AS t(e, n)"
        value, clause = self._random.choice(
            [
                (f"unnest({values})", ""),
                ("e + n", f", {elements}"),
                ("e", f"LEFT JOIN {elements} ON true"),
                (f"(SELECT sum(e) FROM {elements} WHERE n < 3)", ""),
            ]
        )
        sql = f"SELECT {format_names(child.fields)}, {value} AS {element.name} FROM ({child.sql}) {clause}"
        return Relation(sql, (*child.fields, element), 3 * child.max_row_count)

    def _add_list_rebuild(self, child: Relation, depth: int) -> Relation:
        """Each group holds the elements of one list, which DuckDB aggregates in their order."""
        lists = f"SELECT DISTINCT {self._express(child).generate_value('list')} AS l FROM ({child.sql})"
        tail = f"(SELECT l, unnest(l || [9, 5]) AS e FROM ({lists})) WHERE e NOT IN (FROM range(2)) GROUP BY l"
        return self._select([("l", "list"), ("list(e)", "list"), ("first(e)", "integer")], tail, child.max_row_count)

    def _add_pivot(self, child: Relation, depth: int) -> Relation:
        key = self._random.choice(child.fields)
        first, second = (f"({self._express(child).generate_value('integer')} % 3)::INTEGER" for _ in range(2))
        rows = f"(SELECT {key.name}, {first} AS a, {second} AS b FROM ({child.sql}))"
        clause, family = self._random.choice(
            [("PIVOT (max(b) FOR a IN (0 AS x, 1 AS y))", "integer"), ("UNPIVOT (x FOR y IN (a, b))", "text")]
        )
        columns = [(key.name, key.family), ("x", "integer"), ("y", family)]
        return self._select(columns, f"{rows} {clause}", 2 * child.max_row_count)

    def _add_row_ids(self, child: Relation, depth: int) -> Relation:
        """Keeps every row, provided that no two rows get the same random value or row number."""
        row_id = self._random.choice(["uuid()", "random()", "row_number() OVER ()"])
        rows = f"(SELECT *, {row_id} AS row_id FROM ({child.sql})) QUALIFY count(*) OVER (PARTITION BY row_id) = 1"
        return Relation(f"SELECT {format_names(child.fields)} FROM {rows}", child.fields, child.max_row_count)

    def _add_limit(self, child: Relation, depth: int) -> Relation:
        limit = self._random.choice(["0", "1", "5", "40", "3 OFFSET 2", "10 OFFSET 30", "90000000 OFFSET 1"])
        return self._restrict(child, f"ORDER BY {self._express(child).generate_total_order()} LIMIT {limit}")

    def _add_view(self, child: Relation, depth: int) -> Relation:
        if self._common_tables:
            return child
        name = self._create_name("view")
        self._views.append(f"CREATE TEMP VIEW {name} AS {child.sql};")
        return Relation(f"SELECT * FROM {name}", child.fields, child.max_row_count)

    def _add_common_table(self, child: Relation, depth: int) -> Relation:
        name = self._create_name("shared")
        self._common_tables.append(Relation(name, child.fields, child.max_row_count))
        add_construct = self._random.choice([self._add_join, self._add_subquery, self._add_set_operation])
        body = add_construct(self._generate_leaf(), depth)
        self._common_tables.pop()
        materialization = self._random.choice(["", "MATERIALIZED"])
        sql = f"WITH {name} AS {materialization} ({child.sql}) SELECT * FROM ({body.sql})"
        return Relation(sql, body.fields, body.max_row_count)
