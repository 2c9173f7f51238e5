"""Checks the registry against DuckDB's catalog, and its claims against DuckDB's behaviour."""

from itertools import product

import pytest

from partita.duckdb_adapter import bound_plan
from partita.duckdb_adapter.bound_expressions import ExpressionReader
from partita.duckdb_adapter.function_properties import COMPARISONS
from partita.duckdb_adapter.function_registry import COLLATION_PREFIXES, REGISTRY, get_properties
from partita.ir.expressions import Attribute
from partita.ir.types import INTEGER, VARCHAR
from partita.model.errors import PlanningError, UnsupportedQueryError

CATALOG = "duckdb_functions() WHERE function_type IN ('scalar', 'aggregate', 'window') AND function_name[:2] <> '__'"
VALUES = {
    "VARCHAR": "['', 'a\\', '%_', '(', 'é' || chr(0), '[1]']",
    "BIGINT": "[-9223372036854775808, -1, 0, 2, 9223372036854775807]",
    "DOUBLE": "['-inf', '0', '1e308', 'nan']",
    "BLOB": "['', '\\xFF']",
    "DATE": "['-infinity', '2020-01-01', '5881580-07-10']",
    "TIMESTAMP WITH TIME ZONE": "['infinity', '2020-01-01']",
    "BIGINT[]": "[[], [NULL], [1, 2]]",
}


def test_the_registry_lists_exactly_the_functions_of_the_catalog(binder):
    names = {name for (name,) in binder.run_statement(f"SELECT function_name FROM {CATALOG}")}
    syntax = {name for name in REGISTRY if name.isupper()} | {"<>"}
    assert {name for name in names if not name.startswith(COLLATION_PREFIXES)} | syntax == set(REGISTRY)


def test_no_volatile_function_counts_as_deterministic(binder):
    rows = binder.run_statement(
        f"SELECT function_name FROM {CATALOG} "
        "AND (stability = 'VOLATILE' OR (stability = 'CONSISTENT_WITHIN_QUERY' AND len(parameters) = 0))"
    )
    assert rows and not [name for (name,) in rows if get_properties(name).stability == "deterministic"]


def test_a_function_that_is_not_listed_is_refused(binder, monkeypatch):
    monkeypatch.delitem(REGISTRY, "lower")
    (node,) = binder.bind_select("SELECT lower('A')").expressions
    with pytest.raises(UnsupportedQueryError, match="lower"):
        ExpressionReader(binder).read_scalar(node, ())
    assert get_properties("lower").is_order_sensitive


def list_calls(binder, name):
    """Yields each call of the function without casts, its arguments up to a list, and extreme rows for them."""
    for types in (types for count in (1, 2) for types in product(VALUES, repeat=count)):
        rows = ", ".join(f"unnest({VALUES[t]}::{t}[] || [NULL]) t{i}(x{i})" for i, t in enumerate(types))
        arguments = [f"x{index}" for index in range(len(types))]
        call = f'"{name}"({", ".join(arguments)})'
        try:
            (node,) = binder.serialize_plan(f"SELECT {call} FROM {rows}")["plans"][0]["expressions"]
        except PlanningError:
            continue
        if all(child["type"] == "BOUND_REF" for child in node["children"]):
            yield call, arguments[:1] if types[0] == "BIGINT[]" else arguments, rows


def test_total_functions_do_not_fail_and_strict_ones_propagate_null(binder):
    call_count = 0
    for name, properties in REGISTRY.items():
        if name.isupper() or name in COMPARISONS or not (properties.is_strict or properties.failure == "never"):
            continue
        for call, arguments, rows in list_calls(binder, name):
            call_count += 1
            if properties.failure == "never":
                binder.run_statement(f"SELECT ({call})::VARCHAR FROM {rows}")
            if properties.is_strict and binder.describe_query(f"SELECT {call} FROM {rows}")[0][1] != "BIGINT[]":
                has_null = " OR ".join(f"{argument} IS NULL" for argument in arguments)
                assert binder.evaluate_expression(f"count({call}) FROM {rows} WHERE {has_null}") == 0, call
    assert call_count > 100


def test_aggregates_that_ignore_order_give_one_result_for_every_order(binder):
    approximate = {"approx_quantile", "approx_top_k", "reservoir_quantile"}
    rows = "SELECT range AS x, 1 + range // 19 AS y FROM range(1, 21) ORDER BY hash(range, {})"
    checked = set()
    for (name,) in binder.run_statement(
        f"SELECT DISTINCT function_name FROM {CATALOG} AND function_type = 'aggregate'"
    ):
        for arguments in (
            ("y", "y, x::DOUBLE") if not get_properties(name).is_order_sensitive and name not in approximate else ()
        ):
            try:
                texts = [
                    binder.evaluate_expression(f"{name}({arguments})::VARCHAR FROM ({rows.format(i)})")
                    for i in range(30)
                ]
            except PlanningError:
                continue
            assert len(set(texts)) == 1 or list(map(float, texts)) == pytest.approx([float(texts[0])] * 30), name
            checked.add(name)
    assert len(checked) > 50


def test_no_accepted_function_reads_the_collation_or_the_name_of_a_column(binder):
    binder.run_statement(
        "CREATE TABLE original (a VARCHAR COLLATE nocase, b VARCHAR COLLATE nocase, n INTEGER);"
        "INSERT INTO original VALUES ('a', 'B', 1), ('B', 'a', 2), ('b', 'B', 1), ('xAx', 'a', 2);"
        "CREATE TABLE renamed (a_1 VARCHAR, b_2 VARCHAR, n_3 INTEGER); INSERT INTO renamed FROM original"
    )
    columns = [Attribute(1, "a", VARCHAR, 1), Attribute(2, "b", VARCHAR, 1), Attribute(3, "n", INTEGER, 1)]
    signatures = binder.run_statement(
        f"SELECT DISTINCT function_name, if(varargs IS NULL, parameter_types, ['ANY', 'ANY']) FROM {CATALOG} "
        "AND function_type <> 'window' AND stability <> 'VOLATILE'"
    )
    calls = {
        f'"{name}"({", ".join("n" if "INT" in t else "ab"[i % 2] for i, t in enumerate(types))})'
        for name, types in signatures
        if {"VARCHAR", "ANY", "T"} & set(types)
    }
    compared_count, differing_calls = 0, []
    for call in sorted(calls):
        query = f"SELECT ({call})::VARCHAR FROM (SELECT a, b, n FROM original)"
        try:
            expected, plan = binder.run_statement(query), binder.bind_select(query)
            if isinstance(child := plan.children[0], bound_plan.Aggregate):
                printed = ExpressionReader(binder).read_aggregate(child.expressions[0], columns, lambda value: value)
            else:
                printed = ExpressionReader(binder).read_scalar(plan.expressions[0], columns)
        except PlanningError:
            continue
        compared_count += 1
        if binder.run_statement(f"SELECT ({printed.sql})::VARCHAR FROM renamed") != expected:
            differing_calls.append(call)
    assert compared_count > 100 and not differing_calls
