"""Tells whether DuckDB's CSV or JSON reader changes a value when it casts the value's text."""

from duckdb.sqltypes import DuckDBPyType

from partita.ir.types import INTEGER_TYPES

_EXACT_NUMBER_TYPES = {sql_type.value for sql_type in INTEGER_TYPES} | {"DECIMAL"}
NONZERO_OFFSET_PATTERN = r":[0-9.]+ ?[+-][0:]*[1-9]"
NON_ISO_DATE_PATTERN = r"(\s*\d\d?-\d\d?-\d|[-\d T]+:[\d:.]+ [A-Za-z])"
"""JSON detection reads 20-01-02 as 2020. The columns option casts it to the year 20, and drops a zone's name."""
_ISO_TIME_PATTERNS = {"date": "", "timestamp": r"( +\d+:\d+:\d+(\.\d{1,6})?|T\d+:\d+:\d+((\.\d{1,6})?(Z|[+-][0:]+))?)"}


def format_date_format_condition(text_sql: str, planned: DuckDBPyType) -> str:
    """Whether the columns option casts a JSON date that detection parses to another value, or rejects, as 24/01/02."""
    iso_pattern = rf"\D*|\s*\d{{4}}-\d+-\d+{_ISO_TIME_PATTERNS[planned.id]}\s*"
    is_cast = f"NOT regexp_full_match({text_sql}, '{iso_pattern}') AND TRY_CAST({text_sql} AS {planned}) IS NOT NULL"
    return f"(regexp_matches({text_sql}, '^{NON_ISO_DATE_PATTERN}') OR ({is_cast}))"


def format_text_change_condition(text_sql: str, planned: DuckDBPyType, parses_offsets: bool) -> str:
    """Compares values, because text has many spellings of one: 1.50 is 1.5, but 007 is an identifier.

    If the cast fails, the reader either knows the format of the text, or reports it, or was told to ignore errors.
    parses_offsets tells that the reader's timestamp format applies UTC offsets.
    """
    converted_sql = f"TRY_CAST({text_sql} AS {planned})"
    has_leading_zero = f"regexp_matches({text_sql}, '^-?0[0-9]')"
    match planned.id:
        case "double":
            is_rounded = f"TRY_CAST({text_sql} AS HUGEINT) != TRY_CAST({converted_sql} AS HUGEINT)"
            is_changed = f"{has_leading_zero} OR (regexp_full_match({text_sql}, '-?[0-9]{{16,}}') AND {is_rounded})"
        case "date":
            is_changed = f"TRY_CAST({text_sql} AS TIMESTAMP) != TRY_CAST({converted_sql} AS TIMESTAMP)"
        case "timestamp" if not parses_offsets:
            is_changed = f"regexp_matches({text_sql}, '{NONZERO_OFFSET_PATTERN}')"
        case "time":
            is_changed = f"NOT regexp_full_match({text_sql}, '[0-9:. ]+(Z|[+-][0:]+)?')"
        case type_id if type_id.upper() in _EXACT_NUMBER_TYPES:
            is_changed = f"{has_leading_zero} OR TRY_CAST({text_sql} AS DOUBLE) != {converted_sql}"
        case _:
            return "false"
    return f"({converted_sql} IS NOT NULL AND ({is_changed}))"
