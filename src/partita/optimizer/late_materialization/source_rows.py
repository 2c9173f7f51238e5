"""Restores the attributes that a chain of operators derives from a scan, given only the position of the row."""

from collections.abc import Iterable, Sequence

from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Expression, SortKey, build_formula, build_sort_key, find_attributes
from partita.ir.operators import Filter, Operator, Project, Scan, extend_operator
from partita.ir.positions import add_scan_position
from partita.ir.types import BOOLEAN
from partita.model.plan import POSITION_COLUMN
from partita.optimizer.estimates import estimate_width
from partita.optimizer.late_materialization.chains import rebuild_narrowed
from partita.optimizer.late_materialization.deferral import fetch_columns
from partita.optimizer.late_materialization.selectivity_sampling import sample_selectivities


class SourceRows:
    def __init__(self, scan: Scan, steps: Sequence[Operator], context: PlanContext) -> None:
        """Each step reads the one before it, and keeps the rows of the scan unchanged."""
        self._scan = scan
        self._steps = steps
        self._context = context
        self._positioned_scan, self.position = add_scan_position(scan, context)
        self.attributes = {attribute for attribute in scan.attributes if attribute.name != POSITION_COLUMN}
        """Those that depend only on stored columns."""
        self._projections: list[dict[Attribute, Expression]] = []
        for step in steps:
            if isinstance(step, Project):
                self._projections.append(
                    {a: v for a, v in step.definitions.items() if find_attributes(v) <= self.attributes}
                )
                self.attributes.update(self._projections[-1])

    def confirm_width(self, attributes: Iterable[Attribute]) -> bool:
        """Whether most sampled rows reach a quarter of the estimated width. Also samples the chain's filters.

        A function such as regexp_extract is estimated to be as wide as its input.
        """
        keys = [SortKey(attribute) for attribute in attributes if attribute in self.attributes]
        min_width = round(estimate_width(key.attribute for key in keys) / 4)
        is_wide = build_formula(f"octet_length({{0}}) >= {min_width}", [build_sort_key(keys)], BOOLEAN)
        are_stored = all(key.attribute in self._scan.attributes for key in keys)
        probe = Filter(self._scan, () if are_stored else (is_wide,))
        sample_selectivities(self._scan, [*self._steps, probe], self._context)
        return are_stored or self._context.sampled_selectivities.get(is_wide, 0) > 0.5

    def build_chain(self, definitions: dict[Attribute, Expression]) -> Operator:
        """Returns the last step with position and definitions added, which are computed as early as is safe."""
        steps = [*self._steps, Project(self._scan, (), definitions)]
        return rebuild_narrowed(self._positioned_scan, steps, {self._scan, *self._steps}, self._context)[0]

    def fetch_attributes(self, operator: Operator, position: Attribute) -> Operator:
        """Replaces or adds all of attributes."""
        carried = tuple(attribute for attribute in operator.attributes if attribute not in self.attributes)
        operator = fetch_columns(Project(operator, carried, {}), position, self._scan, self._context)
        for definitions in self._projections:
            operator = extend_operator(operator, definitions)
        return operator
