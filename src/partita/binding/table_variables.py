"""Binds the variables that a script computes from its tables. Their values are unknown until the job runs.

A macro hides DuckDB's getvariable, so the binder finds each read, and the script's text stays as written. For such a
variable, the macro expands to a placeholder of its type, which the lowering replaces by the result of its query.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import VARIABLE_PREFIX
from partita.duckdb_adapter.bound_query import GuardedVariable
from partita.duckdb_adapter.references import References
from partita.duckdb_adapter.type_members import get_children
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case

_CATALOG_NAME = "__partita_macros"
"""DuckDB records no dependency on another catalog, so its macros can be replaced after a DEFAULT has used them."""
_TAG_PREFIX = "__partita_tag_"
"""Followed by a variable's name, it names a second variable, whose type selects the overload of _DISPATCH_NAME."""
_DISPATCH_NAME = "__partita_dispatch_variable"
_PLACEHOLDER_NAME = "__partita_placeholder"
"""An identity macro that each placeholder calls."""
_UNRESOLVED_NAME = "__partita_unresolved_variable"
"""The field of a struct in DuckDB's own variable, so that a read that bypasses the macro shows in the plan."""
_WIDTH_INSENSITIVE_NAMES = frozenset(
    {"+", "-", "*", "//", "%", "abs", "least", "greatest", "min", "max", "sum", "count"}
    | {"=", "!=", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"}
)
"""Unless they overflow, these return the same number for integer arguments of any width. Any other call may not."""
_WIDTH_KEEPING_TYPES = ("BIT", "BLOB", "UNION", "VARIANT")
_MAX_VALUES = {
    **{name: 2 ** (8 << index) // 2 - 1 for index, name in enumerate(("TINYINT", "SMALLINT", "INTEGER", "BIGINT"))},
    **{name: 2 ** (8 << index) - 1 for index, name in enumerate(("UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT"))},
    **dict.fromkeys(("HUGEINT", "UHUGEINT"), 2**127 - 1),
}


def check_constant_use(error: PlanningError) -> None:
    """Raises a refusal if error means that the binder has evaluated a placeholder."""
    if f"Unknown TimeZone '{VARIABLE_PREFIX}" in str(error):
        raise UnsupportedQueryError(
            "A variable from a table where DuckDB needs a constant, as in the argument of a table function,",
            "its value is unknown until the job runs",
            "use it in an ordinary expression, as in WHERE range < getvariable('n')",
        ) from error


@dataclass(frozen=True)
class _Variable:
    name: str
    type: str
    query_index: int

    @property
    def macro_name(self) -> str:
        return f"{VARIABLE_PREFIX}{self.query_index}"


class TableVariables:
    def __init__(self, binder: Binder) -> None:
        self._binder = binder
        self._variables: dict[str, _Variable] = {}

    @property
    def has_variables(self) -> bool:
        return bool(self._variables)

    def list_variables(self) -> list[GuardedVariable]:
        return [GuardedVariable(item.name, item.type, item.query_index) for item in self._variables.values()]

    def set_variable(self, name: str, sql_type: str, query_index: int) -> None:
        """query_index identifies the query of its value among BoundScript.table_queries."""
        if not self._variables:
            self._binder.run_statement(
                f"DETACH DATABASE IF EXISTS {_CATALOG_NAME}; ATTACH ':memory:' AS {_CATALOG_NAME};"
                f"SET search_path = 'memory.main,{_CATALOG_NAME}.main';"
                f"CREATE MACRO {_CATALOG_NAME}.{_PLACEHOLDER_NAME}(value) AS value"
            )
        variable = self._variables[fold_case(name)] = _Variable(name, sql_type, query_index)
        self._define_placeholder(variable, sql_type)
        # Any other variable has a NULL tag, for which DuckDB prefers INTEGER to a struct.
        overloads = "".join(
            f", (tag STRUCT({item.macro_name} BOOLEAN), value) AS {item.macro_name}()"
            for item in self._variables.values()
        )
        self._binder.run_statement(
            f"SET VARIABLE {quote_identifier(name)} = {{{_UNRESOLVED_NAME}: true}};"
            f"SET VARIABLE {quote_identifier(_TAG_PREFIX + name)} = {{{variable.macro_name}: true}};"
            f"CREATE OR REPLACE MACRO {_CATALOG_NAME}.{_DISPATCH_NAME}(tag INTEGER, value) AS value{overloads};"
            f"CREATE OR REPLACE MACRO {_CATALOG_NAME}.getvariable(variable_name) AS {_DISPATCH_NAME}("
            f"system.main.getvariable('{_TAG_PREFIX}' || variable_name), system.main.getvariable(variable_name))"
        )

    def remove_variable(self, name: str) -> None:
        """Call it after the client has given name a value."""
        if self._variables.pop(fold_case(name), None):
            self._binder.run_statement(f"RESET VARIABLE {quote_identifier(_TAG_PREFIX + name)}")

    def format_disabling_statement(self) -> str:
        """Returns a statement after which each read of these variables fails to bind, or "" if there are none."""
        return f"DROP MACRO {_CATALOG_NAME}.{_PLACEHOLDER_NAME}" if self._variables else ""

    def check_resolved(self, sql: str, references: Sequence[References]) -> None:
        """Refuses a read of one of these variables that does not call the macro getvariable.

        references are those of sql and its definitions. They also cover a plan that cannot be serialized.
        """
        calls = (item for item in references if item.has_system_getvariable)
        is_named = any(item.may_read_variable(name) for item in calls for name in self._variables)
        if is_named or (self._variables and self._binder.plan_contains(sql, _UNRESOLVED_NAME)):
            raise UnsupportedQueryError(
                "Reading a variable from a table as $name or through the catalog system",
                "its value is unknown until the job runs",
                "write getvariable('name')",
            )

    def choose_types(self, queries: Sequence[str], references: Sequence[References]) -> None:
        """Types the placeholders so that queries bind as in DuckDB. references include those of their definitions.

        DuckDB types an integer or string variable as a literal, so result types can depend on its value. An integer
        is then narrowed to the widest type whose values all give the result types of a small value, and the job fails
        if it does not fit.
        """
        variables = [
            item
            for item in self._variables.values()
            if item.type in (*_MAX_VALUES, "VARCHAR") and any(user.may_read_variable(item.name) for user in references)
        ]
        if not variables:
            return
        expected = self._describe_with_values(dict.fromkeys(variables, 1), queries)
        types = {item: item.type for item in variables}
        for item in (item for item in variables if item.type in _MAX_VALUES):
            candidates = [
                name for name in (item.type, "BIGINT", "INTEGER") if _MAX_VALUES[name] <= _MAX_VALUES[item.type]
            ]
            for types[item] in candidates:
                values = dict.fromkeys(variables, 1) | {item: _MAX_VALUES[types[item]]}
                if self._describe_with_values(values, queries) == expected:
                    break
        for item, sql_type in types.items():
            self._define_placeholder(item, sql_type)
        try:
            is_equal = self._list_types(queries) == expected
        except PlanningError as error:
            check_constant_use(error)
            if expected is None:  # The query binds with no value.
                raise
            is_equal = False
        if not is_equal:
            raise UnsupportedQueryError(
                f"This use of the variable {' or '.join(item.name for item in variables)}",
                "DuckDB chooses the types from its value, which is unknown until the job runs",
                "cast it to the type that its use needs, "
                f"as in getvariable({quote_string(variables[0].name)})::{variables[0].type}",
            )

    @contextmanager
    def assume_sample(self, texts: Sequence[str], query_indexes: Sequence[int]) -> Iterator[None]:
        """Within the block, the variables with these query indexes are constants. No transaction may be open.

        Each scalar in a value is the first of texts that its type accepts. Without one, the variable stays unknown.
        """
        self._binder.run_statement("BEGIN")
        try:
            for item in (item for item in self._variables.values() if item.query_index in query_indexes):
                value = _format_sample(self._binder.connection.sqltype(item.type), texts)
                if self._binder.evaluate_expression(f"{value} IS NOT NULL"):
                    self._define_constant(item, value)
            yield
        finally:
            self._binder.run_statement("ROLLBACK")

    def _define_constant(self, variable: _Variable, value_sql: str) -> None:
        self._binder.run_statement(f"SET VARIABLE {variable.macro_name} = {value_sql}")
        self._define_macro(variable, f"system.main.getvariable('{variable.macro_name}')")

    def _describe_with_values(self, values: Mapping[_Variable, int], queries: Sequence[str]) -> object:
        for text in ("1", "day"):  # The binder parses the unit of date_trunc.
            for item, value in values.items():
                self._define_constant(item, f"CAST('{text if item.type == 'VARCHAR' else value}' AS {item.type})")
            with suppress(PlanningError):
                return self._list_types(queries)
        return None

    def _list_types(self, queries: Sequence[str]) -> list[object]:
        """Returns the types of the results, and of the arguments of all calls."""
        types: list[object] = []
        for query in queries:
            types += [sql_type for _, sql_type in self._binder.describe_query(query)]
            types += _list_argument_types(self._binder.serialize_plan(query))
        return types

    def _define_placeholder(self, variable: _Variable, sql_type: str) -> None:
        """If the binder evaluates it, the unknown time zone raises an error that TRY does not suppress."""
        call = f"system.main.timezone('{variable.macro_name}', TIMESTAMP '2000-01-01')"
        value = f"CAST(CAST({call} AS BIT) AS {variable.type})"
        self._define_macro(variable, f"{_PLACEHOLDER_NAME}(CAST({value} AS {sql_type}))")

    def _define_macro(self, variable: _Variable, body: str) -> None:
        self._binder.run_statement(f"CREATE OR REPLACE MACRO {_CATALOG_NAME}.{variable.macro_name}() AS {body}")


def _format_sample(sql_type: DuckDBPyType, texts: Sequence[str]) -> str:
    children = {
        name: _format_sample(child, texts) for name, child in get_children(sql_type).items() if sql_type.id != "array"
    }
    match sql_type.id:
        case "struct":
            return f"{{{', '.join(f'{quote_identifier(name)}: {value}' for name, value in children.items())}}}"
        case "list":
            return f"[{children['child']}]"
        case "enum":
            return f"system.main.enum_first(NULL::{sql_type})::{sql_type}"
    return f"coalesce({', '.join(f'TRY_CAST({quote_string(text)} AS {sql_type})' for text in texts)})"


def _list_argument_types(node: Any, is_in_try: bool = False) -> Iterator[object]:
    """Within TRY, an overflow becomes NULL, so the width of every operation matters."""
    match node:
        case {"type": "OPERATOR_TRY"}:
            is_in_try = True
        case {"return_type": {"id": "BIT"}, "children": [{"children": [{"value": {"value": str(text)}}, _]}]} if (
            text.startswith(VARIABLE_PREFIX)
        ):
            return
        case {"type": "OPERATOR_CAST", "return_type": target, "children": [operand]}:
            if target["id"] in _WIDTH_KEEPING_TYPES:
                yield _get_type(operand, is_exact=True)
        case {"qname": {"path": [*_, name]}, "children": operands, "return_type": _}:
            is_exact = is_in_try or name not in _WIDTH_INSENSITIVE_NAMES
            # The binder may fold a call of constants, but not of a placeholder. Only a number's width is then unknown.
            if is_in_try or _reads_column(node) or (is_exact and any(map(_is_computed_number, operands))):
                yield name, [_get_type(item, is_exact) for item in operands]
        case {"type": "COMPARE_IN" | "COMPARE_NOT_IN", "children": operands} if _reads_column(node):
            yield [_get_type(item, is_exact=False) for item in operands]
        case {"comparison": _, "left": dict(left), "right": dict(right)}:  # A join's key.
            yield [_get_type(item, is_exact=False) for item in (left, right)]
        case {"is_null": False, "value": str(text)} if text.partition("(")[0].strip("[]") in (*_MAX_VALUES, "DECIMAL"):
            yield text  # The binder has evaluated typeof().
    for child in node.values() if isinstance(node, dict) else node if isinstance(node, list) else ():
        yield from _list_argument_types(child, is_in_try)


def _reads_column(node: Any) -> bool:
    if isinstance(node, dict):
        return str(node.get("expression_class")).endswith("_REF") or any(map(_reads_column, node.values()))
    return isinstance(node, list) and any(map(_reads_column, node))


def _is_computed_number(expression: Any) -> bool:
    is_number = expression.get("return_type", {}).get("id") in (*_MAX_VALUES, "DECIMAL")
    return is_number and expression["type"] != "OPERATOR_CAST"


def _get_type(expression: Any, is_exact: bool) -> object:
    """Unless is_exact, returns only the scale of an integer or DECIMAL."""
    sql_type = expression.get("return_type") or expression.get("value", {}).get("type", {})
    if is_exact or sql_type.get("id") not in (*_MAX_VALUES, "DECIMAL"):
        return sql_type
    return sql_type["id"] == "DECIMAL" and ("DECIMAL", sql_type["type_info"].get("scale", 0))
