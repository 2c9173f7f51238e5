"""Finds the detected JSON columns that a query writes or uses as text. A string in one has quotes and escapes."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from itertools import starmap
from typing import Any

from msgspec.structs import replace

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.script import Script
from partita.duckdb_adapter.types import Json
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.plan import Column, RefusedField, Source

_JSON_NAME = re.compile(r"\bJSON\b(?=[,)\[]|$)")
"""Matches that type within the name of a nested type, and no field name."""
_TYPE_TOKEN = re.compile(rf""""[^"]*"|'[^']*'|\bMAP\(|[()]|{_JSON_NAME.pattern}""")
_JSON_LITERAL_PREFIXES = ('"', "{", "[")
_MAP_MESSAGE = (
    'column "{}" has map values of the type JSON, which the query uses as text, so a string would keep its quotes. '
    "Extract the text with ->> '$'."
)
_MEMBER_MESSAGE = (
    'column "{}" has the type JSON, and the query uses a member as text, so a string would keep its quotes. '
    "Extract the text with ->> 'key', or the JSON with -> 'key'."
)

_ORDERING_ARGUMENT_INDEXES = (
    dict.fromkeys(("max", "median", "min", "quantile_disc"), slice(0, 1))
    | dict.fromkeys(("arg_max", "arg_max_null", "arg_min", "arg_min_null", "argmax", "argmin"), slice(1, 2))
    | dict.fromkeys(("max_by", "min_by"), slice(1, 2))
    | dict.fromkeys(("<", "<=", ">", ">=", "greatest", "least"), slice(None))
)

_TableColumn = tuple[str, Column]
JsonOrigins = Mapping[tuple[str, str], frozenset[_TableColumn]]
"""By the names of a script's table and of its column, the columns of JSON files whose detected JSON it holds."""
_NodeCounts = Counter[tuple[int, int, str]]
"""Expressions by plan, location and result type, or JSON types by query, number and name of a result column."""
_Predicate = Callable[[Json], bool]


def add_json_usage(
    sources: Mapping[str, Source],
    queries: Sequence[str],
    script: Script,
    binder: Binder,
    *,
    has_text_result: bool,
    origins: JsonOrigins,
) -> tuple[Source, ...]:
    """Adds the columns without whose JSON type the queries would convert or order JSON in fewer places.

    sources are by the name of the table from which the queries read them. With has_text_result, JSON in the results
    counts as text. Otherwise the queries are those of script.outputs, and only their partition keys do. A use of a
    table's column counts as one of its origins.
    """
    sources = _refuse_text_members(sources, queries, script, binder, origins)
    # A copy keeps the MAP(VARCHAR, JSON) of a sparse object, so that type counts as detected in Parquet too.
    text_types = {
        (table_name, column): text_type
        for table_name, source in sources.items()
        for column in source.columns
        if source.has_detected_types and "JSON" in column.type
        for is_text in [source.is_text or (table_name, column.name) in origins]
        for text_type in [_replace_json(column.type, is_map_value=None if is_text else True)]
        if text_type != column.type
    }
    columns = list(text_types)
    if not columns:
        return tuple(sources.values())
    text_columns = extracted_columns = ordered_columns = set(columns)
    written_columns = set[_TableColumn]()
    with suppress(PlanningError):  # DuckDB cannot serialize every query of a variable.
        key_names = [None] if has_text_result else [output.options.partition_by for output in script.outputs]
        text_queries = [_format_text_query(*item, binder) for item in zip(queries, key_names, strict=True)]
        bind_plans = cache(partial(_bind_plans, text_queries, binder, text_types))

        def find_columns(predicate: _Predicate) -> set[_TableColumn]:
            return _find_columns(columns, lambda retyped_columns: _count_nodes(bind_plans(retyped_columns), predicate))

        text_columns = find_columns(partial(_is_conversion, _list_batch_names(script)))
        ordered_columns = find_columns(_orders_json)
        find_indexed_columns = cache(partial(find_columns, _is_extraction))
        extracted_columns = text_columns and text_columns & find_indexed_columns()
        if not has_text_result:
            # A JSON output stores such a value as the input had it.
            queries = [q for q, output in zip(queries, script.outputs, strict=True) if output.options.format != "json"]
            json_columns = _list_json_columns(sources, origins)
            written_columns = _find_written_columns(json_columns, queries, binder, is_map_value=False)
            has_written_json = written_columns or _count_written_types(queries, binder, {})
            indexed_columns = find_indexed_columns().intersection(json_columns) if has_written_json else ()
            member_columns = _find_written_members(indexed_columns, queries, binder)
            text_columns |= member_columns | _find_written_columns(json_columns, queries, binder, is_map_value=True)
            extracted_columns = extracted_columns | member_columns
    text_columns, extracted_columns, ordered_columns, written_columns = (
        _resolve_origins(items, origins)
        for items in (text_columns, extracted_columns, ordered_columns, written_columns)
    )

    def add_usage(table_name: str, source: Source) -> Source:
        def list_names(selected_columns: Collection[_TableColumn]) -> tuple[str, ...]:
            return tuple(column.name for column in source.columns if (table_name, column) in selected_columns)

        if not source.is_text:
            fields = (RefusedField((fold_case(name),), _MAP_MESSAGE.format(name)) for name in list_names(text_columns))
            return replace(source, refused_fields=(*source.refused_fields, *fields))
        usage = replace(
            source.field_usage,
            json_text_names=list_names(text_columns),
            json_extracted_names=list_names(extracted_columns),
            json_ordered_names=list_names(ordered_columns),
            json_written_names=list_names(written_columns),
        )
        return replace(source, field_usage=usage)

    return tuple(starmap(add_usage, sources.items()))


def _refuse_text_members(
    sources: Mapping[str, Source], queries: Sequence[str], script: Script, binder: Binder, origins: JsonOrigins
) -> Mapping[str, Source]:
    """Refuses value.key as text if Parquet declares the JSON, as does a copy of objects that were detected as JSON."""
    text_types = {
        (table_name, column): _replace_json(column.type, is_map_value=False)
        for table_name, source in sources.items()
        for column in source.columns
        if "JSON" in column.type and not source.is_text and (table_name, column.name) not in origins
    }
    text_types = {item: sql_type for item, sql_type in text_types.items() if sql_type != item[1].type}
    is_conversion, matches = partial(_is_conversion, _list_batch_names(script)), set[_TableColumn]()

    def count_conversions(text_columns: frozenset[_TableColumn]) -> _NodeCounts:
        """As a map, a column has members of the type JSON, or for text_columns VARCHAR."""
        member_types = dict.fromkeys(matches, "JSON") | dict.fromkeys(text_columns, "VARCHAR")
        types = {item: _JSON_NAME.sub(f"MAP(VARCHAR, {name})", item[1].type) for item, name in member_types.items()}
        return _count_nodes(_bind_plans(queries, binder, types, frozenset(types)), is_conversion)

    with suppress(PlanningError):  # If the query does not bind over maps, every indexed column counts.
        bind_plans = cache(partial(_bind_plans, queries, binder, text_types))
        if text_types and _count_nodes(bind_plans(frozenset()), is_conversion):
            matches = _find_columns(text_types, lambda columns: _count_nodes(bind_plans(columns), _is_extraction))
            matches = _find_columns(matches, count_conversions)
    sources = dict(sources)
    for table_name, column in sorted(matches, key=lambda item: item[1].name):
        field = RefusedField((fold_case(column.name),), _MEMBER_MESSAGE.format(column.name))
        sources[table_name] = replace(sources[table_name], refused_fields=(*sources[table_name].refused_fields, field))
    return sources


def _list_batch_names(script: Script) -> set[str]:
    return {fold_case(function.name) for function in script.functions if function.kind == "batch"}


def find_json_origins(
    sources: Mapping[str, Source], query: str, binder: Binder, origins: JsonOrigins
) -> dict[int, frozenset[_TableColumn]]:
    """Returns, by the index of a result column, the columns of JSON files whose detected JSON it may hold."""
    types = {item: _replace_json(item[1].type, is_map_value=None) for item in _list_json_columns(sources, origins)}
    if not types or not (counts := _count_written_types([query], binder, {}, includes_maps=True)):
        return {}

    def count_lost_types(columns: Iterable[_TableColumn]) -> _NodeCounts:
        with suppress(PlanningError):  # For example, text has no value.key.
            return counts - _count_written_types([query], binder, {c: types[c] for c in columns}, includes_maps=True)
        return counts

    losses = {item: count_lost_types([item]) for item in types}
    # The union or coalesce of several columns is JSON as long as one of them is.
    shared_losses = count_lost_types(types) - sum(losses.values(), Counter())
    return {
        node[1]: frozenset(_resolve_origins(columns, origins))
        for node in counts
        if (columns := [item for item in types if node in losses[item] or node in shared_losses])
    }


def _list_json_columns(sources: Mapping[str, Source], origins: JsonOrigins) -> list[_TableColumn]:
    return [
        (table_name, column)
        for table_name, source in sources.items()
        for column in source.columns
        if source.has_detected_types and _JSON_NAME.search(column.type)
        if source.format == "json" or (table_name, column.name) in origins
    ]


def _resolve_origins(columns: Iterable[_TableColumn], origins: JsonOrigins) -> set[_TableColumn]:
    return {origin for item in columns for origin in origins.get((item[0], item[1].name), [item])}


def _find_columns(
    columns: Collection[_TableColumn], count_nodes: Callable[[frozenset[_TableColumn]], _NodeCounts]
) -> set[_TableColumn]:
    """Returns the columns whose JSON type causes a node. count_nodes gets the columns that it must retype as text."""
    if not columns or not (counts := count_nodes(frozenset())):
        return set()
    matches, retypable_columns = set(), frozenset[_TableColumn]()
    for column in columns:
        try:
            if counts - count_nodes(frozenset([column])):
                matches.add(column)
            retypable_columns |= {column}
        except PlanningError:  # For example, text has no value.key.
            matches.add(column)
    # The union or coalesce of several columns is JSON as long as one of them is.
    if counts := counts - count_nodes(retypable_columns):
        matches |= {item for item in retypable_columns - matches if counts & count_nodes(retypable_columns - {item})}
    return matches


def _find_written_columns(
    columns: Iterable[_TableColumn], queries: Sequence[str], binder: Binder, *, is_map_value: bool
) -> set[_TableColumn]:
    """Returns the columns whose JSON outside maps reaches a result or, with is_map_value, whose JSON leaves its map."""
    types = {item: _replace_json(item[1].type, is_map_value=is_map_value) for item in columns}
    return _find_columns(
        [item for item, sql_type in types.items() if sql_type != item[1].type],
        lambda items: _count_written_types(queries, binder, {item: types[item] for item in items}, not is_map_value),
    )


def _find_written_members(columns: Iterable[_TableColumn], queries: Sequence[str], binder: Binder) -> set[_TableColumn]:
    """Returns those of columns, which the queries index as in value.key, with such a member as JSON in a result."""

    def count_types(column: _TableColumn, member_type: str) -> _NodeCounts:
        sql_type = _JSON_NAME.sub(f"MAP(VARCHAR, {member_type})", column[1].type)
        return _count_written_types(queries, binder, {column: sql_type})

    matches = set(columns)
    for column in list(matches):
        with suppress(PlanningError):
            if not count_types(column, "JSON") - count_types(column, "VARCHAR"):
                matches.remove(column)
    return matches


def _count_written_types(
    queries: Sequence[str], binder: Binder, types: Mapping[_TableColumn, str], includes_maps: bool = False
) -> _NodeCounts:
    """Counts the JSON in the type of each result column, while the source columns have types."""
    with _retype_columns(binder, types):
        return Counter(
            (index, number, name)
            for index, query in enumerate(queries)
            for number, (name, sql_type) in enumerate(binder.describe_query(query))
            for _ in _JSON_NAME.finditer(sql_type if includes_maps else _replace_json(sql_type, is_map_value=True))
        )


def _replace_json(sql_type: str, *, is_map_value: bool | None) -> str:
    """Returns sql_type with VARCHAR for each JSON within a map (True), outside all maps (False), or anywhere."""
    open_tokens: list[str] = []

    def replace_token(match: re.Match[str]) -> str:
        if match[0] in ("(", "MAP("):
            open_tokens.append(match[0])
        elif match[0] == ")":
            open_tokens.pop()
        return "VARCHAR" if match[0] == "JSON" and is_map_value in (None, "MAP(" in open_tokens) else match[0]

    return _TYPE_TOKEN.sub(replace_token, sql_type)


def _bind_plans(
    queries: Sequence[str], binder: Binder, text_types: Mapping[_TableColumn, str], columns: frozenset[_TableColumn]
) -> list[Json]:
    """Binds the queries while columns have their text_types."""
    with _retype_columns(binder, {item: text_types[item] for item in columns}):
        return list(map(binder.serialize_plan, queries))


@contextmanager
def _retype_columns(binder: Binder, types: Mapping[_TableColumn, str]) -> Iterator[None]:
    binder.run_statement("BEGIN")
    try:
        for (table_name, column), sql_type in types.items():
            binder.run_statement(f"ALTER TABLE {table_name} ALTER {quote_identifier(column.name)} TYPE {sql_type}")
        yield
    finally:
        binder.run_statement("ROLLBACK")


def _format_text_query(query: str, column_names: Collection[str] | None, binder: Binder) -> str:
    """Casts each JSON within those result columns to VARCHAR. None stands for all columns."""
    items = [
        f"CAST(#{number} AS {_JSON_NAME.sub('VARCHAR', sql_type)})"
        for number, (name, sql_type) in enumerate(binder.describe_query(query), start=1)
        if _JSON_NAME.search(sql_type) and (column_names is None or fold_case(name) in map(fold_case, column_names))
    ]
    return f"SELECT {', '.join(items)} FROM ({query}\n)" if items else query


def _count_nodes(plans: Sequence[Json], predicate: _Predicate) -> _NodeCounts:
    return Counter(
        (index, node.get("query_location", 0), str(node.get("return_type")))
        for index, plan in enumerate(plans)
        for node in _iterate_nodes(plan)
        if predicate(node)
    )


def _is_conversion(batch_names: Collection[str], node: Json) -> bool:
    """hash, concat_ws and the Python functions of batch_names take the text of JSON without a cast in the plan."""
    if node.get("type") == "OPERATOR_CAST":
        return _is_text_cast(node["arguments"][0], node["return_type"]) and not _is_json_literal(node["children"][0])
    match _get_function_name(node):
        case "hash":
            return any(_is_json(child.get("return_type", {})) for child in node["children"])
        case "concat_ws":
            return any(_contains_json(child.get("return_type", {})) for child in node["children"])
        case name if fold_case(name) in batch_names:  # A cast restores the declared type of a retyped column.
            (row,) = node["children"]
            return _contains_json(row["arguments"][0] if row["type"] == "OPERATOR_CAST" else row["return_type"])
    return False


def _orders_json(node: Json) -> bool:
    """Whether node is a sort key or a call that compares the text of JSON, in which 10 precedes 9."""
    if "null_order" in node and "expression" in node:
        operands = [node["expression"]]
    elif node.get("comparison", "").startswith(("COMPARE_LESS", "COMPARE_GREATER")):  # A join's condition.
        operands = [node["left"], node["right"]]
    else:
        name = node["qname"]["path"][-1] if "qname" in node and "return_type" in node else ""
        operands = node["children"][_ORDERING_ARGUMENT_INDEXES[name]] if name in _ORDERING_ARGUMENT_INDEXES else []
    return any(_is_json(operand.get("return_type", {})) for operand in operands)


def _is_json_literal(node: Json) -> bool:
    """Whether node is a constant that spells a JSON string, object or array, so that it expects the quotes."""
    return node["type"] == "VALUE_CONSTANT" and str(node["value"].get("value")).startswith(_JSON_LITERAL_PREFIXES)


def _is_extraction(node: Json) -> bool:
    """DuckDB binds value.key and value[index] to this function."""
    return _get_function_name(node) == "json_extract"


def _get_function_name(node: Json) -> str:
    return node["qname"]["path"][-1] if node.get("type") == "BOUND_FUNCTION" else ""


def _is_text_cast(source_type: Json, target_type: Json) -> bool:
    """False for a whole struct or list as one text, in which quotes are expected."""
    if _is_json(source_type) != _is_json(target_type):
        return {source_type["id"], target_type["id"]} <= {"VARCHAR", "BLOB", "ENUM"}
    return any(map(_is_text_cast, _list_member_types(source_type), _list_member_types(target_type)))


def _is_json(sql_type: Json) -> bool:
    return bool((sql_type.get("type_info") or {}).get("alias") == "JSON")


def _contains_json(sql_type: Json) -> bool:
    return _is_json(sql_type) or any(map(_contains_json, _list_member_types(sql_type)))


def _list_member_types(sql_type: Json) -> list[Json]:
    details = sql_type.get("type_info") or {}
    return [details["child_type"]] if "child_type" in details else [m["second"] for m in details.get("child_types", ())]


def _iterate_nodes(root: Any) -> Iterator[Json]:
    pending = [root]
    while pending:
        node = pending.pop()
        if isinstance(node, dict):
            yield node
            pending += node.values()
        elif isinstance(node, list):
            pending += node
