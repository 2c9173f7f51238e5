"""Joins and subqueries with conditions of any shape, on small tables and at the sizes of DuckDB's other operators."""

import itertools
import random
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string
from tests.fuzz.case import Query

# DuckDB joins on inequalities with nested loops up to 5 rows a side, by merging up to 1,000, and then with IEJoin.
_SMALL_ROW_COUNTS = (0, 1, 4, 4, 9, 9, 20, 30)
_LARGE_ROW_COUNTS = (1050, 1200, 2100)
_TABLE_COUNT = 3
_INEQUALITIES = ("<", "<=", ">", ">=")
_COMPARISONS = ("=", "=", "=", "<>", "<>", *_INEQUALITIES)
_NUMBER_COLUMNS = ("a", "a", "b", "b", "c", "id")
_OTHER_COLUMNS = ("text", "day", "items")


def create_join_tables(connection: duckdb.DuckDBPyConnection, directory: Path, generator: random.Random) -> None:
    def generate_number(modulus: int) -> str:
        null_share, seed = generator.choice([0, 1, 4]), generator.randrange(1000)
        return f"if(hash(id + {seed}) % 10 < {null_share}, NULL, hash(id * 1009 + {seed}) % {modulus})::INTEGER"

    for size, row_counts in (("small", _SMALL_ROW_COUNTS), ("large", _LARGE_ROW_COUNTS)):
        for index, row_count in enumerate(generator.sample(row_counts, _TABLE_COUNT)):
            modulus = 5 if size == "small" else generator.choice([12, 300])
            rows = (
                f"SELECT id, {generate_number(modulus)} AS a, {generate_number(modulus)}::BIGINT AS b, "
                f"{generate_number(modulus)} / 2 AS c, repeat('text ', {generate_number(5)}) AS text, "
                f"DATE '2026-01-01' + {generate_number(modulus)} AS day, "
                f"[{generate_number(2)}, 1][:{generate_number(3)}] AS items FROM range({row_count}) t(id)"
            )
            file_count = 1 if 1000 < row_count < 2000 else generator.choice([1, 2])
            for part in range(file_count):
                path = quote_string(f"{directory}/{size}{index}-{part}.parquet")
                connection.execute(f"COPY ({rows} WHERE id % {file_count} = {part}) TO {path}")


class JoinGenerator:
    """left and right are lists of table aliases."""

    def __init__(self, directory: Path, generator: random.Random) -> None:
        self._directory = directory
        self._random = generator
        self._is_large = generator.random() < 0.3
        self._numbers = itertools.count()
        self._remaining_subquery_count = 0 if self._is_large else generator.choice([0, 1, 2, 3])

    def generate_query(self) -> Query:
        tables, first = self._generate_table()
        aliases = [first]
        join_count = self._random.choice([0, 1] if self._is_large else [0, 0, 1, 2, 2, 2, 3])
        for _ in range(join_count):
            tables += self._generate_join(aliases)
        names = ("id", *self._random.sample(("a", "b", "c", *_OTHER_COLUMNS), 2))
        values = [f"{alias}.{name}" for alias in aliases for name in names]
        if join_count == 0:
            self._remaining_subquery_count -= 1
            predicate = self._generate_subquery_predicate(aliases)
            if self._random.random() < 0.5:
                values.append(predicate)
            else:
                tables += f" WHERE {predicate}"
        elif self._random.random() < 0.25:
            tables += f" WHERE {self._generate_term(aliases, aliases)}"
        if self._is_large and len(aliases) > 1:
            values = [f"{first}.id % 50", "count(*)", *(f"sum(hash({value}) % 1000)" for value in values)]
            tables += " GROUP BY 1"
        select_list = ", ".join(f"{value} AS v{index}" for index, value in enumerate(values))
        return Query("", f"SELECT {select_list} FROM {tables}", is_exact=True, is_quadratic=self._is_large)

    def _generate_table(self) -> tuple[str, str]:
        """Returns a FROM item and its alias."""
        name = f"{'large' if self._is_large else 'small'}{self._random.randrange(_TABLE_COUNT)}"
        alias = f"t{next(self._numbers)}"
        return f"{quote_string(f'{self._directory}/{name}-*.parquet')} {alias}", alias

    def _generate_join(self, left: list[str]) -> str:
        """Appends the new table's alias to left if its columns are visible after the join."""
        table, alias = self._generate_table()
        kinds = ["INNER", "LEFT"] * 4 + ["RIGHT", "FULL", "SEMI", "ANTI"] * 2 + ["ASOF", "ASOF LEFT", "LATERAL"]
        kind = self._random.choice(kinds)
        if kind.startswith("ASOF"):
            condition = f"{self._generate_number(left)} {self._random.choice(_INEQUALITIES)} {alias}.id"
            condition += self._random.choice(["", f" AND {self._generate_comparison(left, [alias], '=')}"])
        else:
            condition = self._generate_condition(left, [alias])
        if kind not in ("SEMI", "ANTI"):
            left.append(alias)
        if kind == "LATERAL":
            return f" {self._random.choice(['', 'LEFT'])} JOIN LATERAL (FROM {table} WHERE {condition}) {alias} ON true"
        return f" {kind} JOIN {table} ON {condition}"

    def _generate_number(self, aliases: list[str]) -> str:
        column = f"{self._random.choice(aliases)}.{self._random.choice(_NUMBER_COLUMNS)}"
        return self._random.choice(["{}"] * 5 + ["({} + 2)", "({} % 3)", "coalesce({}, 1)"]).format(column)

    def _generate_operands(self, left: list[str], right: list[str], width: int = 1) -> tuple[str, str]:
        """Returns two comparable lists of width expressions."""
        pairs = []
        for _ in range(width):
            if self._random.random() < 0.2:
                name = self._random.choice(_OTHER_COLUMNS)
                pairs.append([f"{self._random.choice(aliases)}.{name}" for aliases in (left, right)])
            else:
                pairs.append([self._generate_number(left), self._generate_number(right)])
        first, second = map(", ".join, zip(*pairs, strict=True))
        return first, second

    def _generate_comparison(self, left: list[str], right: list[str], operator: str) -> str:
        operands = self._generate_operands(left, right, self._random.choice([1] * 9 + [2]))
        return f" {operator} ".join(f"({operand})" for operand in self._random.sample(operands, 2))

    def _generate_condition(self, left: list[str], right: list[str]) -> str:
        """The counts of equalities, inequalities and other terms select DuckDB's join operator."""
        operators = self._random.choices(["=", "=", "IS NOT DISTINCT FROM"], k=self._random.choice([0, 0, 0, 1, 1, 2]))
        operators += self._random.choices(
            _INEQUALITIES, k=self._random.choice([0, 0, 1] if operators else [0, 1, 2, 2])
        )
        if self._is_large and self._random.random() < 0.5:
            operators = self._random.choices(_INEQUALITIES, k=2)
        terms = [self._generate_comparison(left, right, operator) for operator in operators]
        terms += [self._generate_term(left, right) for _ in range(self._random.choice([0, 1, 1]) if terms else 1)]
        return " AND ".join(self._random.sample(terms, len(terms)))

    def _generate_term(self, left: list[str], right: list[str]) -> str:
        if self._remaining_subquery_count > 0 and self._random.random() < 0.5:
            self._remaining_subquery_count -= 1
            return self._generate_subquery_predicate(self._random.choice([left, right, left + right]))
        first, second = self._generate_number(left), self._generate_number(right)
        comparison = self._generate_comparison(left, right, self._random.choice([*_COMPARISONS, "IS DISTINCT FROM"]))
        if self._random.random() < 0.3:
            template = self._random.choice(["({} OR {})"] * 3 + ["(NOT ({} AND {}))", "CASE WHEN {} THEN {} END"])
            return template.format(comparison, self._generate_term(left, right))
        return self._random.choice(
            [
                f"({comparison})",
                f"(({comparison}) IS {self._random.choice(['NOT TRUE', 'NOT FALSE', 'NULL'])})",
                f"(abs({first} - {second}) < 3)",
                f"(({first} + {second}) % 3 = 0)",
                f"({first} {self._random.choice(['', 'NOT'])} BETWEEN {second} AND {second} + 2)",
                f"({first} IN ({second}, {self._generate_number(right)}))",
                f"({self._random.choice([first, second])} {self._random.choice(['> 1', 'IS NULL', 'IS NOT NULL'])})",
                self._random.choice(["true", "false", "NULL::BOOLEAN"]),
            ]
        )

    def _generate_subquery_predicate(self, outer: list[str]) -> str:
        table, alias = self._generate_table()
        form = self._random.choice(["EXISTS", "IN", "quantified", "EXISTS" if self._is_large else "scalar"])
        if self._random.random() < (0.9 if form == "EXISTS" else 0.3):
            table += f" WHERE {self._generate_condition(outer, [alias])}"
        elif self._random.random() < 0.5:
            table += f" WHERE {self._random.choice([f'{alias}.id < 2', self._generate_term([alias], [alias])])}"
        width = 1 if form == "scalar" else self._random.choice([1, 1, 2])
        operand, selected = self._generate_operands(outer, [alias], width)
        negation, operator = self._random.choice(["", "NOT"]), self._random.choice(_COMPARISONS)
        if form == "scalar":
            template = self._random.choice(
                ["min({0}) FROM {1}", "max({0}) FROM {1} HAVING count(*) <> 1", "{0} FROM {1} ORDER BY {2}.id LIMIT 1"]
            )
            return f"({operand} {operator} (SELECT {template.format(selected, table, alias)}))"
        tail = self._random.choice([""] * 6 + ["GROUP BY ALL", f"ORDER BY {alias}.id LIMIT 2 OFFSET 1"])
        subquery = f"(SELECT {selected} FROM {table} {'' if self._is_large else tail})"
        return {
            "EXISTS": f"({negation} EXISTS {subquery})",
            "IN": f"(({operand}) {negation} IN {subquery})",
            "quantified": f"(({operand}) {operator} {self._random.choice(['ANY', 'ALL'])} {subquery})",
        }[form]
