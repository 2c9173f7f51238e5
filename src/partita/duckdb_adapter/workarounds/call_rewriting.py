"""The traversal of the workarounds that replace one function call by another expression."""

from collections.abc import Callable
from dataclasses import replace

from partita.ir.expressions import Call, Expression
from partita.ir.operators import Filter, Operator, Project, Unnest, transform_bottom_up


def rewrite_calls(root: Operator, rewrite_call: Callable[[Call], Expression]) -> Operator:
    """Applies rewrite_call to each call of a built-in function, after it has been applied to the arguments."""

    def rewrite_expression(value: Expression) -> Expression:
        if not isinstance(value, Call):
            return value
        call = replace(value, arguments=tuple(map(rewrite_expression, value.arguments)))
        return call if call.is_python else rewrite_call(call)

    def rewrite_operator(operator: Operator) -> Operator:
        match operator:
            case Project(definitions=definitions):
                return replace(operator, definitions={a: rewrite_expression(v) for a, v in definitions.items()})
            case Unnest():
                return replace(operator, lists={a: rewrite_expression(value) for a, value in operator.lists.items()})
            case Filter():
                return replace(operator, predicates=tuple(map(rewrite_expression, operator.predicates)))
        return operator

    return transform_bottom_up(root, rewrite_operator)
