"""Makes a variable that the job computes a constant in regular expressions, which DuckDB then compiles only once."""

from collections.abc import Callable, Mapping
from dataclasses import replace

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, Call, Expression, Literal, find_attributes, substitute_attributes
from partita.ir.uniqueness import is_unique
from partita.model.plan import CONSTANT_MACRO_PREFIX
from partita.optimizer.late_materialization.push_expressions import map_operands

_REGEX_FUNCTIONS = frozenset(
    [
        "regexp_extract",
        "regexp_extract_all",
        "regexp_full_match",
        "regexp_matches",
        "regexp_replace",
        "regexp_split_to_array",
        "str_split_regex",
        "string_split_regex",
    ]
)
"""Their second argument is the pattern."""


def bind_constant_patterns(
    root: op.Operator, is_input: Callable[[op.Operator], bool], context: PlanContext
) -> tuple[op.Operator, dict[Attribute, str]]:
    """Returns the operators of a stage, and the name of the macro that replaces each variable of a broadcast input."""
    macro_names: dict[Attribute, str] = {}

    def rewrite_operator(operator: op.Operator) -> tuple[op.Operator, set[Attribute]]:
        """Also returns the variables that have their value in every row, so not those that a join pads with NULL."""
        if is_input(operator) or not operator.children:
            return operator, set()
        results = list(map(rewrite_operator, operator.children))
        variables: set[Attribute] = set()
        match operator:
            case op.Join(kind="inner", right=op.Shuffle(kind="broadcast") as right) if is_unique(right, set(), context):
                variables = results[0][1] | {item for item in right.attributes if item.name == op.TEXT_VARIABLE_NAME}
            case op.Join(kind="inner"):
                variables = results[0][1] | results[1][1]
            case op.Join(kind="left" | "semi" | "anti" | "mark") | op.Filter() | op.Project() | op.Unnest():
                variables = results[0][1]
            case op.Aggregate() | op.Window() | op.TopK():
                variables = results[0][1]
        if any(child is not old_child for (child, _), old_child in zip(results, operator.children, strict=True)):
            operator = operator.replace_children([child for child, _ in results])
        if variables:
            operator = map_operands(operator, lambda value: _rewrite_patterns(value, variables, macro_names))
        return operator, variables.intersection(operator.attributes)

    return rewrite_operator(root)[0], macro_names


def _rewrite_patterns(value: Expression, variables: set[Attribute], macro_names: dict[Attribute, str]) -> Expression:
    if not isinstance(value, Call) or variables.isdisjoint(value.attributes):
        return value
    arguments = [_rewrite_patterns(argument, variables, macro_names) for argument in value.arguments]
    if value.name in _REGEX_FUNCTIONS and not value.is_python and (used := find_attributes(arguments[1])) <= variables:
        macro_names |= {item: f"{CONSTANT_MACRO_PREFIX}{item.id}" for item in used}
        calls: Mapping[Attribute, Expression] = {item: Literal(f"{macro_names[item]}()", item.type) for item in used}
        arguments[1] = substitute_attributes(arguments[1], calls)
    return replace(value, arguments=tuple(arguments))
