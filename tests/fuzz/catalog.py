"""Queries for every type, scalar function, macro, aggregate and window function in DuckDB's catalog."""

import random
import re
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import duckdb

from tests.fuzz.case import Query
from tests.fuzz.positions import generate_position_query
from tests.fuzz.values import TableBuilder, load_samples

_MAX_ATTEMPT_COUNT = 60
_ROW_ORDER_COUNT = 64
_MAX_RESULT_LENGTH = 100_000
_SKIPPED_FUNCTIONS = re.compile("__.*|pg_sleep|sleep_ms|write_log")
_AGGREGATE_MACROS = re.compile("geomean|geometric_mean|wavg|weighted_avg|(json|variant)_group_.*")
# docs/reference/sql.md leaves the results of these open: approximations, and the choice among tied rows.
_APPROXIMATE_AGGREGATES = re.compile("approx_quantile|approx_top_k|reservoir_quantile")
_TIE_BREAKING_AGGREGATES = re.compile("arg_?m(in|ax).*|m(in|ax)_by|mode")
_FIRST_ROW_PARAMETERS = ("bins", "k", "n", "N")
"""An aggregate reads these from whichever row comes first."""
_COMMON_TYPES = ("INTEGER", "BIGINT", "DOUBLE", "VARCHAR", "INTEGER[]", "TIMESTAMP")
_LAMBDAS = ("lambda e: e", "lambda e: e IS NULL OR k = 1", "lambda e, i: [i, id]", "lambda a, b: greatest(a, b)")
_FRAMES = (
    "",
    "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    "ROWS UNBOUNDED PRECEDING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
    "ROWS BETWEEN k PRECEDING AND CURRENT ROW",
    "RANGE BETWEEN 4 PRECEDING AND 4 FOLLOWING EXCLUDE CURRENT ROW",
    "GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE TIES",
)
# Each with whether DuckDB passes the rows to the aggregate in their order.
_GROUPINGS = (
    *[("SELECT k, {} GROUP BY k", True)] * 4,
    ("SELECT {}", True),
    ("SELECT {} WHERE length(body) = k", True),
    ("SELECT k, {} GROUP BY ROLLUP (k)", False),
    ("FROM range(1, 5) AS keys(key), LATERAL (SELECT {} WHERE k = key)", False),
)
_SHUFFLED_ID = "id * 11 % 29"


@dataclass(frozen=True)
class Overload:
    name: str
    kind: str
    """scalar, aggregate or window."""
    parameters: tuple[tuple[str, str], ...]
    """The name and type of each."""
    variadic_type: str | None
    example_literals: tuple[str, ...]
    is_volatile: bool


@dataclass(frozen=True)
class Call:
    overload: Overload
    arguments: tuple[str, ...]
    table: TableBuilder
    result_type: str
    is_repeatable: bool


@cache
def load_functions() -> dict[str, list[Overload]]:
    """Returns the overloads by function name. The functions of all collations count as one."""
    with duckdb.connect(config={"threads": 1}) as connection:
        rows = connection.execute(
            "SELECT function_name, function_type, parameters, parameter_types, varargs, examples, stability "
            "FROM duckdb_functions() WHERE function_type IN ('scalar', 'macro', 'aggregate', 'window') ORDER BY ALL"
        ).fetchall()
    functions = defaultdict(list)
    for name, kind, parameter_names, parameter_types, variadic_type, examples, stability in rows:
        if kind == "macro":
            kind = "aggregate" if _AGGREGATE_MACROS.fullmatch(name) else "scalar"
        parameters = tuple(zip(parameter_names, (item or "ANY" for item in parameter_types), strict=True))
        literals = tuple(re.findall("'[^']*'", " ".join(examples or ())))
        if not _SKIPPED_FUNCTIONS.fullmatch(name):
            overload = Overload(name, kind, parameters, variadic_type, literals, stability == "VOLATILE")
            functions[re.sub("collate_.*", "collate", name)].append(overload)
    return dict(functions)


@cache
def _find_matching_types(parameter_type: str) -> list[str]:
    if parameter_type in load_samples() and parameter_type not in ("STRUCT", "GEOMETRY"):
        return [parameter_type]
    pattern = re.sub(r"\b(ANY|T|K|V)\b", ".+", re.escape(parameter_type)) + r"(\(.*\))?"
    return [name for name in load_samples() if re.fullmatch(pattern, name)]


def _format_call(overload: Overload, arguments: tuple[str, ...], prefix: str = "", suffix: str = "") -> str:
    return f'"{overload.name}"({prefix}{", ".join(arguments)}{suffix})'


class CatalogGenerator:
    def __init__(self, connection: duckdb.DuckDBPyConnection, directory: Path, generator: random.Random) -> None:
        self._connection = connection
        self._directory = directory
        self._random = generator

    def generate_type_query(self) -> Query:
        table = TableBuilder(self._random, has_extremes=self._random.random() < 0.6)
        type_name = table.choose_type()
        value = table.add_nested_value(type_name)
        form = self._random.choice(["plain"] * 4 + ["cast", "constant", "comparison"])
        if form == "cast":
            cast = f"CAST({value} AS {table.choose_type()})"
            value = f"TRY({cast})" if " AS MAP" in cast else f"TRY_{cast}"  # TRY_CAST can give a MAP a NULL key.
        elif form != "plain":
            template = "coalesce({}, {})" if form == "constant" else "({} >= {})"
            value = template.format(table.add_column(type_name), table.generate_constant(type_name))
        rows = table.write_files(self._connection, self._directory)
        self._connection.execute(f"SELECT {value}::VARCHAR FROM ({rows})").fetchall()
        return generate_position_query(self._random, rows, value, (f"type {type_name}",))

    def generate_scalar_query(self) -> Query:
        call = self._choose_call("scalar")
        value = _format_call(call.overload, call.arguments)
        rows = call.table.write_files(self._connection, self._directory)
        self._connection.execute(f"SELECT {value}::VARCHAR FROM ({rows})").fetchall()
        value = value if call.is_repeatable else f"({value} IS NULL)"
        return generate_position_query(self._random, rows, value, (f"function {call.overload.name}",))

    def generate_aggregate_query(self) -> Query:
        call = self._choose_call("aggregate")
        columns = ", ".join(filter(str.isidentifier, call.arguments))
        prefix, suffix = self._random.choice(
            [("", "")] * 3 + [("", f" ORDER BY {_SHUFFLED_ID}"), ("DISTINCT ", f" ORDER BY {columns}")]
        )
        template, is_order_kept = self._random.choice(_GROUPINGS)
        if not is_order_kept or _TIE_BREAKING_AGGREGATES.fullmatch(call.overload.name):
            suffix = suffix or " ORDER BY id"
        value = _format_call(call.overload, call.arguments, prefix, suffix) + self._generate_filter()
        rows = call.table.write_files(self._connection, self._directory)
        order = self._random.choice(["", f" ORDER BY {_SHUFFLED_ID}"])
        other = self._random.choice(["", "", ", count(*) AS n", ", count(DISTINCT id % 5) AS n"])
        orders = [order, *(f" ORDER BY hash(id * 64 + {index})" for index in range(_ROW_ORDER_COUNT))]
        select_list = f"{self._remove_uncertainty(call, value)} AS x{other}"
        sql, *forms = (template.format(f"{select_list} FROM ({rows}{order})") for order in orders)
        return Query("", sql, subjects=(f"aggregate {call.overload.name}",), reordered_forms=tuple(forms))

    def generate_window_query(self) -> Query:
        call = self._choose_call(self._random.choice(["aggregate", "window"]))
        suffixes = ["", "", "", " ORDER BY id DESC", " IGNORE NULLS" if call.overload.kind == "window" else ""]
        value = _format_call(call.overload, call.arguments, suffix=self._random.choice(suffixes))
        if call.overload.kind == "aggregate":
            value += self._generate_filter()
        partition = self._random.choice(["PARTITION BY k", "PARTITION BY k", ""])
        order = f"ORDER BY {_SHUFFLED_ID} {self._random.choice(['', 'DESC'])} {self._random.choice(_FRAMES)}"
        value = f"{value} OVER ({partition} {order})"
        if _TIE_BREAKING_AGGREGATES.fullmatch(call.overload.name):
            value = f"[{value}][:0]"
        else:
            value = self._remove_uncertainty(call, value)
        rows = call.table.write_files(self._connection, self._directory)
        sql = f"SELECT {self._random.choice(['id', 'id, body'])}, {value} AS x FROM ({rows})"
        return Query("", sql, subjects=(f"window {call.overload.name}",))

    def find_call(self, overloads: list[Overload]) -> Call | None:
        """Tries arguments until DuckDB evaluates one of the overloads on every row."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            overload, table = self._random.choice(overloads), TableBuilder(self._random, has_extremes=False)
            arguments = self._generate_arguments(overload, table)
            value = _format_call(overload, arguments) + (" OVER (ORDER BY id)" if overload.kind == "window" else "")
            query = f"SELECT typeof(x), x::VARCHAR FROM (SELECT {value} AS x FROM ({table.format_rows()}))"
            try:
                rows, repeated_rows = (self._connection.execute(query).fetchall() for _ in range(2))
            except (duckdb.InternalException, duckdb.FatalException):
                raise
            except (duckdb.Error, UnicodeError):
                continue
            if rows and sum(len(text or "") for _, text in rows) < _MAX_RESULT_LENGTH:
                return Call(overload, arguments, table, rows[0][0], rows == repeated_rows and not overload.is_volatile)
        return None

    def _choose_call(self, kind: str) -> Call:
        functions = [overloads for overloads in load_functions().values() if overloads[0].kind == kind]
        while not (call := self.find_call(self._random.choice(functions))):
            pass
        return call

    def _generate_arguments(self, overload: Overload, table: TableBuilder) -> tuple[str, ...]:
        def choose_any_type() -> str:
            return self._random.choice(_COMMON_TYPES) if self._random.random() < 0.5 else table.choose_type()

        variadic = [("", overload.variadic_type)] * self._random.randrange(3) if overload.variadic_type else []
        shared_type, has_names = choose_any_type(), self._random.random() < 0.2
        arguments = []
        for index, (name, parameter_type) in enumerate([*overload.parameters, *variadic]):
            if parameter_type in ("ANY", "T", "K", "V"):
                type_name = self._random.choice([shared_type, choose_any_type()])
            else:
                type_name = self._random.choice(_find_matching_types(parameter_type) or [shared_type])
            if parameter_type == "LAMBDA":
                argument = self._random.choice(_LAMBDAS)
            elif overload.kind == "aggregate" and name in _FIRST_ROW_PARAMETERS:
                argument = table.generate_constant(type_name)
            elif self._random.random() < (0.55 if index else 0.9):
                is_collated = type_name == "VARCHAR" and self._random.random() < 0.15
                argument = table.add_column(type_name) + (" COLLATE nocase" if is_collated else "")
            elif type_name == "VARCHAR" and self._random.random() < 0.7:
                argument = self._random.choice(overload.example_literals or ["'$.a'", "'a'", "'year'", "'\"JSON\"'"])
            else:
                argument = table.generate_constant(type_name)
            is_named = has_names and index >= len(overload.parameters)
            arguments.append(f"name{index} := {argument}" if is_named else argument)
        return tuple(arguments)

    def _generate_filter(self) -> str:
        return self._random.choice(["", "", "", " FILTER (id % 4 > 0)", " FILTER (k = 1)"])

    def _remove_uncertainty(self, call: Call, value: str) -> str:
        if _APPROXIMATE_AGGREGATES.fullmatch(call.overload.name):
            return f"CASE WHEN {value} IS NOT NULL THEN [{value}][:0] END"
        # The last digits of a sum depend on its order. The offset keeps results away from 0 and from rounding ties.
        return f"TRY_CAST({value} + 0.318309886 AS FLOAT)" if call.result_type == "DOUBLE" else value
