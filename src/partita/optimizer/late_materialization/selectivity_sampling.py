"""Measures the selectivity of the filters above a scan on a few of its rows, for choices that a guess could spoil."""

from collections.abc import Sequence

from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.context import PlanContext
from partita.ir.expressions import Expression, find_attributes
from partita.ir.operators import Fetch, Filter, Operator, Project, Scan, extend_operator
from partita.ir.quoting import quote_identifier
from partita.ir.sharing import calls_python
from partita.model.errors import PlanningError
from partita.model.plan import POSITION_COLUMN
from partita.sources.reader import format_reader_call

_ROWS_PER_FILE = 256


def sample_selectivities(reader: Scan | Fetch, ancestors: Sequence[Operator], context: PlanContext) -> None:
    """Measures each predicate of the ancestors that reads only the source row, by itself, on all sampled rows."""
    scan = reader if isinstance(reader, Scan) else Scan(reader.fetched, reader.source_index, reader.source)
    operator: Operator = scan
    predicates: list[Expression] = []
    for ancestor in ancestors:
        if not isinstance(ancestor, Filter | Project) or calls_python(ancestor):
            continue
        available = set(operator.attributes)
        if isinstance(ancestor, Filter):
            predicates += [p for p in ancestor.predicates if find_attributes(p) <= available]
        else:
            definitions = ancestor.definitions.items()
            operator = extend_operator(
                operator,
                {a: value for a, value in definitions if a not in available and find_attributes(value) <= available},
            )
    predicates = [predicate for predicate in predicates if predicate not in context.sampled_selectivities]
    if not predicates:
        return
    rows = build_select(operator, lambda node: _select_sample(scan) if node is scan else None).format_source()
    shares = ", ".join(f"(count(*) FILTER ({predicate.sql}) + 1) / (count(*) + 2)" for predicate in predicates)
    try:
        (selectivities,) = context.engine.run_statement(f"SELECT {shares} FROM {rows}")
    except PlanningError:
        return  # A predicate may need the guard of another. The guesses stay, and a task reports any real error.
    context.sampled_selectivities.update(zip(predicates, selectivities, strict=True))
    context.row_count_cache.clear()


def _select_sample(scan: Scan) -> Select:
    samples = (
        f"(FROM {format_reader_call(scan.source, [path])} LIMIT {_ROWS_PER_FILE})" for path in scan.source.sample_paths
    )
    values = {
        a: quote_identifier(a.name) if a.name != POSITION_COLUMN else "(row_number() OVER ())::UBIGINT"
        for a in scan.outputs
    }
    return Select(values, f"({' UNION ALL '.join(samples)})")
