"""Replaces calls on text by equal ones that DuckDB evaluates faster. journal/text-calls.md has the measurements."""

import re

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    Literal,
    build_call,
    build_case,
    build_infix,
    build_not,
    build_string,
    get_integer_value,
)
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import BIGINT, BOOLEAN

_PRINTABLE_ASCII_LITERAL = re.compile(r"'([ -&(-~]*)'")
_SUBSTRING_PATTERN = re.compile(r"%([^%_\\ik]{2}[^%_\\]*)%")
"""RE2 is fast only if it can search for a prefix, which ends at the first letter of _NON_ASCII_CAPITALS."""
_NON_ASCII_CAPITALS = {"i": r"\x{130}", "k": r"\x{212a}"}
_SPACE_RUN_PATTERN = re.compile(r"(\\s| |\[(?: |\\[stnfr])+\])\+")
_REGEX_TERM = re.compile(
    r"(\\[bdswDSW.]|\[(?:\\[dswDSW.-]|[^][\\])*(?:\\[dswDSW.-]|[^][\\^])\]|[\w @:<>&#=/.-])([*+?]\??|\{\d+,?\d*\})?"
)
"""An atom and its quantifier, in a subset of RE2's syntax without groups and alternatives."""
_RARE_CHARACTERS = frozenset("@<>&#=/")
_SPACES = r"\x20\xa0\x{1680}\x{2000}-\x{200a}\x{202f}\x{205f}\x{3000}"
"""Unicode's space separators, which trim removes by default."""
_MAX_TRIMMED_BYTES = Literal("CAST(256 AS BIGINT)", BIGINT)
"""Up to this length, DuckDB's trim is about as fast as a regular expression."""


def simplify_text_calls(root: Operator, context: PlanContext) -> Operator:
    return rewrite_calls(root, _simplify_call)


def _simplify_call(call: Call) -> Expression:
    match call.name, [_read_string(argument) for argument in call.arguments[1:]]:
        case "rtrim", [str(characters)] if characters:
            return _remove_suffix(call.arguments[0], "".join(map(_escape_character, characters)), call)
        case "trim" | "rtrim", []:
            return _trim_spaces(call)
        case "~~*" | "!~~*", [str(pattern)] if substring := _SUBSTRING_PATTERN.fullmatch(pattern.lower()):
            # ILIKE first converts the whole string to lower case.
            pattern = "".join(map(_format_any_case, substring[1]))
            test = build_call("regexp_matches", (call.arguments[0], build_string(pattern)), BOOLEAN)
            return test if call.name == "~~*" else build_not(test)
        case "regexp_replace", [str(pattern), " ", "g"] if spaces := _SPACE_RUN_PATTERN.fullmatch(pattern):
            return _skip_single_spaces(call, spaces[1])
        case "regexp_replace", [str(pattern), str(replacement)] | [str(pattern), str(replacement), "g"]:
            return call if "\\" in replacement else _search_before_replacing(call, pattern)
        case "CASE", _:
            return _simplify_split_part(call)
    return call


def _read_string(value: Expression) -> str | None:
    match = _PRINTABLE_ASCII_LITERAL.fullmatch(value.sql) if isinstance(value, Literal) else None
    return match and match[1]


def _escape_character(character: str) -> str:
    return rf"\x{ord(character):02x}"


def _format_any_case(character: str) -> str:
    if not character.isalpha():
        return re.escape(character)
    return f"[{character}{character.upper()}{_NON_ASCII_CAPITALS.get(character, '')}]"


def _remove_suffix(text: Expression, character_class: str, call: Call) -> Expression:
    """DuckDB's trim and rtrim decode the whole string as UTF-8, while RE2 matches an anchored pattern from the end."""
    return build_call("regexp_replace", (text, build_string(rf"[{character_class}]+\z"), build_string("")), call.type)


def _trim_spaces(call: Call) -> Expression:
    """Short values of a column keep the call. A computed argument would be evaluated again to find its length."""
    (text,) = call.arguments
    trimmed = _remove_suffix(text if call.name == "rtrim" else build_call("ltrim", [text], call.type), _SPACES, call)
    if not isinstance(text, Attribute):
        return trimmed
    is_long = build_infix(">", [build_call("strlen", [text], BIGINT), _MAX_TRIMMED_BYTES])
    return build_case([(is_long, trimmed)], call)


def _skip_single_spaces(call: Call, spaces: str) -> Expression:
    """Each match costs as much as scanning 40 bytes, and replacing one space by another changes nothing."""
    others = r"\t\n\f\r" if r"\s" in spaces else spaces.strip("[]").replace(" ", "")
    pattern = f"{spaces}{{2,}}" + (f"|[{others}]" if others else "")
    return build_call(call.name, (call.arguments[0], build_string(pattern), *call.arguments[2:]), call.type)


def _search_before_replacing(call: Call, pattern: str) -> Expression:
    """A string that lacks a character of every match needs no regular expression."""
    text, terms = call.arguments[0], _REGEX_TERM.findall(pattern)
    required = [atom for atom, quantifier in terms if atom in _RARE_CHARACTERS and not quantifier]
    if (
        not required
        or not isinstance(text, Attribute)
        or text.type != call.type
        or "".join(map("".join, terms)) != pattern
    ):
        return call
    return build_case([(build_call("contains", (text, build_string(required[0])), BOOLEAN), call)], text)


def _simplify_split_part(call: Call) -> Expression:
    """The macro evaluates its string once more to test it for NULL, but every other string has a first part."""
    match call.arguments:
        case [
            Call("AND", tests),
            Call("COALESCE", [Call("array_extract", [Call("string_split", [text, separator]), index]) as part, _]),
            default,
        ] if _read_string(separator) and get_integer_value(index) == 1 and default.sql == "CAST(NULL AS VARCHAR)":
            if [test.sql for test in tests] == [f"({sql} IS NOT NULL)" for sql in (text.sql, separator.sql, "1")]:
                return part
    return call
