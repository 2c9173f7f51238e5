"""Describes how a projection stores its rows, so that the next run can make the same choices or name what changed."""

from collections.abc import Sequence

from msgspec.structs import asdict

from partita.ir.context import PlanContext
from partita.ir.expressions import Call
from partita.model.identifiers import fold_case
from partita.model.plan import ParquetOptions
from partita.model.table import RowLayout, ValueConstraint
from partita.model.version import RESULT_VERSION
from partita.optimizer.fingerprints import compute_fingerprint, fingerprint_reader
from partita.optimizer.incremental.identity import fingerprint_branches
from partita.optimizer.incremental.projection import Projection, walk_definitions


def describe_layout(
    projection: Projection,
    names: tuple[str, ...],
    options: ParquetOptions,
    constraints: Sequence[ValueConstraint],
    context: PlanContext,
) -> RowLayout:
    """Leaves RowLayout.key_fingerprint empty."""
    file_parts: dict[str, object] = {
        "the way in which Partita computes values": RESULT_VERSION,
        "a SET statement or the time zone": context.setting_statements,
        "an option of COPY": {name: value for name, value in asdict(options).items() if value not in (None, ())},
        "the list of columns": (names, [str(column.type) for column in projection.columns]),
        "a constraint": list(map(asdict, constraints)),  # No task checks a deleted row that a refresh restores.
    }
    hidden_types = (bool(projection.origin), bool(projection.carried), bool(projection.filters))
    values = (*projection.columns, *projection.predicates)
    parts = file_parts | {"an option of the reader": {fingerprint_reader(b.scan.source) for b in projection.branches}}
    if not projection.origin:
        parts.popitem()
    for branch in projection.branches:
        for node in walk_definitions(values, projection.list_definitions(branch)):
            if isinstance(node, Call) and node.is_python:
                digests = context.functions[fold_case(node.name)].variable_digests
                parts |= {f"the variable {name} of the function {node.name}": digests[name] for name in digests}
                parts[f"the function {node.name}"] = context.function_identities[fold_case(node.name)]
    fingerprints = [projection.fingerprint_values(values, branch, context) for branch in projection.branches]
    parts |= {f"the column {name}": {row[index] for row in fingerprints} for index, name in enumerate(names)}
    parts["a filter that reads a wide column or calls a function"] = [item.fingerprint for item in projection.filters]
    return RowLayout(
        file_tag=compute_fingerprint(list(file_parts.values()), hidden_types)[:16],
        branch_fingerprints=tuple(fingerprint_branches(projection, context)) or ("",),
        filter_fingerprints=tuple(item.fingerprint for item in projection.filters),
        parts={name: compute_fingerprint(value)[:16] for name, value in parts.items()},
    )


def is_compatible(stored: RowLayout, layout: RowLayout) -> bool:
    """Whether some rows can have the same identity under both."""
    return stored.file_tag == layout.file_tag and not set(stored.branch_fingerprints).isdisjoint(
        layout.branch_fingerprints
    )


def describe_change(stored: RowLayout, layout: RowLayout) -> str:
    """Names the first part that differs. The later ones may depend on it."""
    names = [name for name, fingerprint in layout.parts.items() if stored.parts.get(name, fingerprint) != fingerprint]
    # A function's variable is a part only while it differs from its value after an import.
    variables = sorted(
        name for name in layout.parts.keys() ^ stored.parts.keys() if names and name.endswith(f" of {names[0]}")
    )
    return f"{next(iter(variables + names), 'the input that the rows come from')} has changed"
