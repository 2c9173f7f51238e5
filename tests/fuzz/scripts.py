"""Random scripts that create, extend, replace and drop tables, and set variables from them."""

from dataclasses import replace
from unittest import mock

from tests.fuzz.case import Query
from tests.fuzz.datasets import Field, Relation
from tests.fuzz.expressions import ExpressionGenerator
from tests.fuzz.queries import QueryGenerator, format_names

_MAX_INSERTED_ROW_COUNT = 10_000


class ScriptGenerator(QueryGenerator):
    """The tables are temporary, so closing the oracle's cursor drops them."""

    def generate_script(self) -> Query:
        self._input = self._random.choice(self._tables)
        self._script_tables: list[Relation] = []
        self._create_table()
        weights = {self._create_table: 4, self._insert_rows: 4, self._replace_table: 2, self._use_variable: 3}
        weights[self._drop_table] = 1
        for add_statement in self._random.choices(list(weights), list(weights.values()), k=self._random.randint(0, 4)):
            add_statement()
        return self.generate_several_outputs() if self._random.random() < 0.2 else self.generate_query()

    def _register_table(self, table: Relation) -> None:
        self._script_tables = [*(other for other in self._script_tables if other.sql != table.sql), table]
        self._tables = [self._input, *self._script_tables * 3, *[table] * 4]

    def _store_rows(self, name: str, rows: Relation) -> None:
        self._views.append(f"CREATE OR REPLACE TEMP TABLE {name} AS {rows.sql};")
        self._register_table(replace(rows, sql=name))

    def _generate_rows(self) -> Relation:
        return self._generate_relation(self._random.choice([0, 1, 1, 2]))

    def _create_table(self) -> None:
        self._store_rows(self._create_name("stored"), self._generate_rows())

    def _replace_table(self) -> None:
        self._store_rows(self._random.choice(self._script_tables).sql, self._generate_rows())

    def _drop_table(self) -> None:
        dropped = self._random.choice(self._script_tables)
        self._create_table()
        self._views.append(f"DROP TABLE {dropped.sql};")
        self._script_tables.remove(dropped)
        self._register_table(self._script_tables[-1])

    def _insert_rows(self) -> None:
        """The inserted values have the families of their columns, but often other types."""
        table, rows = self._random.choice(self._script_tables), self._generate_rows()
        pairs = [
            (target, self._random.choice(matches))
            for target in self._random.sample(table.fields, len(table.fields))
            if (matches := [field for field in rows.fields if field.family == target.family])
        ]
        if not pairs or table.max_row_count + rows.max_row_count > _MAX_INSERTED_ROW_COUNT:
            return
        select_list = ", ".join(f"{field.name} AS {target.name}" for target, field in pairs)
        columns = self._random.choice(["BY NAME", f"({format_names(target for target, _ in pairs)})"])
        # On one thread, a later branch of DuckDB's union would read the rows that an earlier one has inserted.
        cte = f"WITH inserted AS {'MATERIALIZED' if 'UNION' in rows.sql else ''} ({rows.sql})"
        self._views.append(f"INSERT INTO {table.sql} {columns} {cte} SELECT {select_list} FROM inserted;")
        self._register_table(replace(table, max_row_count=table.max_row_count + rows.max_row_count))

    def _use_variable(self) -> None:
        table, rows, name = self._random.choice(self._script_tables), self._generate_rows(), self._create_name("v")
        field = self._random.choice(table.fields)
        function = self._random.choice(["count", "min", "max"]) if field.family in ("integer", "text") else "count"
        family = "integer" if function == "count" else field.family
        self._views.append(f"SET VARIABLE {name} = (SELECT {function}({field.name}) FROM {table.sql});")
        operands = [field.name for field in rows.fields if field.family == family]
        condition = f"WHERE {self._random.choice(operands)} <= getvariable('{name}')" if operands else ""
        self._store_rows(self._create_name("stored"), self._extend(rows, f"getvariable('{name}')", family, condition))


class VariableGenerator(ScriptGenerator):
    """Any expression of the later statements may read a variable that the job computes."""

    _variables: tuple[Field, ...] = ()

    def generate_script(self) -> Query:
        rows = self._generate_leaf()
        field = self._random.choice(rows.fields)
        text = f"left(regexp_escape(left({field.name}::VARCHAR, 1)), 2)"
        values = {"integer": "count(*) % 4", "text": f"{self._random.choice(['min', 'max'])}({text})"}
        self._views.append(f"CREATE TEMP TABLE measured AS {rows.sql};")
        self._views += [f"SET VARIABLE {name} = (SELECT {sql} FROM measured);" for name, sql in values.items()]
        self._variables = (
            Field("getvariable('integer')::BIGINT", "integer"),
            Field("getvariable('text')::VARCHAR", "text"),
        )
        return super().generate_script() if self._random.random() < 0.4 else self.generate_query()

    def _express(self, *relations: Relation) -> ExpressionGenerator:
        return super()._express(*relations, Relation("", self._variables, 1))

    def _add_guarded_cast(self, child: Relation, depth: int) -> Relation:
        """DuckDB folds a guard on a variable, which then also protects casts outside its own WHERE clause."""
        with mock.patch.object(self, "_variables", ()):
            return super()._add_guarded_cast(child, depth)

    def _generate_comparable_pair(self, left: Relation, right: Relation) -> tuple[str, str]:
        if not self._variables or self._random.random() < 0.5:
            return super()._generate_comparable_pair(left, right)
        lengths = (f"strlen({self._random.choice(side.fields).name}::VARCHAR)" for side in (left, right))
        first, second = (f"({length} + {self._random.choice(['1', self._variables[0].name])})" for length in lengths)
        return first, second

    def _generate_leaf(self) -> Relation:
        rows = super()._generate_leaf()
        if not self._variables or self._random.random() < 0.7:
            return rows
        text, pattern = f"{self._random.choice(rows.fields).name}::VARCHAR", self._variables[1].name
        clause = self._random.choice(
            ["", f"WHERE NOT regexp_matches({text}, '^' || {pattern})", f"WHERE {pattern} <> 'a'"]
        )
        return self._extend(rows, f"regexp_replace({text}, {pattern}, '_')", "text", clause)
