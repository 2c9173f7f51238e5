"""Checks the printing of bound expressions against DuckDB's own catalog of functions."""

from dataclasses import replace

import pytest

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import ExpressionReader
from partita.duckdb_adapter.function_registry import list_function_names
from partita.duckdb_adapter.round_trip import check_round_trip
from partita.ir.expressions import Attribute, Call
from partita.ir.types import VARCHAR
from partita.model.errors import PlanningError, UnsupportedQueryError


def test_documented_examples_keep_their_values(binder: Binder) -> None:
    examples = binder.run_statement(
        "SELECT DISTINCT unnest(examples) FROM duckdb_functions() "
        "WHERE function_type IN ('scalar', 'macro') AND stability IS DISTINCT FROM 'VOLATILE' ORDER BY ALL"
    )
    compared_count, refused = 0, []
    for (example,) in examples:
        try:
            expected = binder.run_statement(f"SELECT x::VARCHAR, typeof(x) FROM (SELECT {example} AS x)")
            plan = binder.bind_query(f"SELECT {example}")
        except PlanningError:
            continue  # The example names a column or a file.
        if not isinstance(plan.children[0], bound.DummyScan):
            continue
        reader = ExpressionReader(binder)
        try:
            expression = reader.read_scalar(plan.expressions[0], ())
            check_round_trip(reader, binder)
        except UnsupportedQueryError:
            refused.append(example)
            continue
        if not any(word in example for word in (*list_function_names("clock"), "ago(")):
            assert binder.run_statement(f"SELECT x::VARCHAR, typeof(x) FROM (SELECT {expression.sql} AS x)") == expected
            compared_count += 1
    assert compared_count > 20 * len(refused), refused


def test_constants_of_all_types_are_exact_or_refused(binder: Binder) -> None:
    """Uses each type's minimum, maximum and NULL."""
    refused = set()
    for name, _ in binder.describe_query("FROM test_all_types()"):
        for offset in range(3):
            binder.run_statement(f'SET VARIABLE v = (SELECT "{name}" FROM test_all_types() OFFSET {offset} LIMIT 1)')
            try:
                node = binder.bind_query("SELECT getvariable('v')").expressions[0]
                sql = ExpressionReader(binder).read_scalar(node, ()).sql
            except UnsupportedQueryError:
                refused.add(name)
                continue
            query = "SELECT x::VARCHAR, typeof(x) FROM (SELECT {} AS x)"
            assert binder.run_statement(query.format(sql)) == binder.run_statement(query.format("getvariable('v')"))
    assert refused <= {"bignum", "bit", "empty_struct", "geometry", "time_ns", "timestamp_tz_ns", "union"}


@pytest.mark.parametrize("wrong_fragments", [('"upper"(', ")"), ('"lower"(', " || 'x')"), ("no_such_function(", ")")])
def test_round_trip_detects_a_printing_fault(binder: Binder, wrong_fragments: tuple[str, str]) -> None:
    reader = ExpressionReader(binder)
    node = binder.bind_query("SELECT lower(url) FROM (SELECT 'a' AS url)").expressions[0]
    call = reader.read_scalar(node, [Attribute(1, "url", VARCHAR, 8)])
    assert isinstance(call, Call)
    check_round_trip(reader, binder)
    reader.scalars.append(replace(call, fragments=wrong_fragments))
    with pytest.raises(UnsupportedQueryError, match="does not bind its printed form"):
        check_round_trip(reader, binder)
