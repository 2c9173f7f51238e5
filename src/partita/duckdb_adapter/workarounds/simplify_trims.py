"""Replaces rtrim(text, 'constant') by a regular expression, which DuckDB evaluates three times as fast."""

import re
from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, Literal, build_call, build_string
from partita.ir.operators import Operator, Project, transform_bottom_up

_PRINTABLE_ASCII_LITERAL = re.compile(r"'([ -&(-~]+)'")


def simplify_trims(root: Operator, context: PlanContext) -> Operator:
    r"""DuckDB's rtrim decodes the whole string as UTF-8, while RE2 matches an anchored pattern from the end.

    Safe because both compare code points, return NULL only for NULL, and cannot fail:
    rtrim(url, '/') becomes regexp_replace(url, '[\x2f]+\z', '').
    """
    return transform_bottom_up(root, _simplify_projection)


def _simplify_projection(operator: Operator) -> Operator:
    if not isinstance(operator, Project):
        return operator
    definitions = {attribute: _simplify_expression(value) for attribute, value in operator.definitions.items()}
    return replace(operator, definitions=definitions)


def _simplify_expression(expression: Expression) -> Expression:
    if not isinstance(expression, Call):
        return expression
    arguments = tuple(map(_simplify_expression, expression.arguments))
    match expression.name, expression.is_python, arguments:
        case "rtrim", False, (text, Literal(sql=sql)) if characters := _PRINTABLE_ASCII_LITERAL.fullmatch(sql):
            pattern = "[" + "".join(rf"\x{ord(character):02x}" for character in characters[1]) + r"]+\z"
            return build_call("regexp_replace", (text, build_string(pattern), build_string("")), expression.type)
    return replace(expression, arguments=arguments)
