"""Refuses the SET VARIABLE statements whose value would differ from DuckDB's if the client evaluated them."""

from collections.abc import Collection, Sequence

from partita.binding.source_tables import refuse_reading_variable
from partita.duckdb_adapter.plan_scans import PlanScans
from partita.duckdb_adapter.reader_options import PATH_FUNCTION_NAMES, READER_FORMATS
from partita.duckdb_adapter.references import References
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.session_settings import check_readable_setting
from partita.model.errors import UnsupportedQueryError
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case

_FILE_FUNCTION_NAMES = PATH_FUNCTION_NAMES | READER_FORMATS.keys()
_STATELESS_FUNCTION_NAMES = frozenset(
    {"generate_series", "json_each", "json_tree", "range", "repeat", "repeat_row", "summary", "unnest"}
    | {"duckdb_keywords", "icu_calendar_names", "pg_timezone_names", "pragma_platform", "pragma_version"}
    | {"test_all_types"}
)
"""The table functions whose rows depend only on their arguments and on the installation."""


def may_read_files(references: References, table_names: Collection[str] = ()) -> bool:
    """Ignores the definitions that references name. A path whose name is among table_names is no file."""
    return (
        references.is_dynamic
        or not references.table_function_names.isdisjoint(_FILE_FUNCTION_NAMES)
        or any(name not in table_names for name in references.path_names)
    )


def check_variable_scans(statement: SetupStatement, scans: PlanScans) -> None:
    """The client's catalog differs from DuckDB's: its tables are empty, and it has other views and variables."""
    if names := scans.function_names & READER_FORMATS.keys():  # The files may be allowed for another variable.
        raise UnsupportedQueryError(
            f"An indirect call of {min(names)} in SET VARIABLE {statement.name}",
            "Partita would neither list nor check its files",
            "call the reader in the query of the variable",
        )
    if names := scans.function_names - _STATELESS_FUNCTION_NAMES - _FILE_FUNCTION_NAMES:
        raise UnsupportedQueryError(
            f"The table function {min(names)} in SET VARIABLE {statement.name}",
            "it would describe the database of the submitting process, which lacks the script's rows",
            "use count(*) for the size of a table, and DESCRIBE for its columns",
        )


def check_client_variable(
    statement: SetupStatement,
    references: Sequence[References],
    table_names: Collection[str],
    macro_names: Collection[str],
) -> None:
    """references are those of statement, followed by those of the views and macros that it may use."""
    if any(may_read_files(item, table_names) for item in references[1:]):
        raise refuse_reading_variable()
    if "delta_scan" in references[0].table_function_names and "delta_scan" not in macro_names:
        raise UnsupportedQueryError(
            "delta_scan in SET VARIABLE",
            "only a job's tasks read Delta tables",
            "write the value as a subquery of the main query",
        )


def check_client_functions(
    statement: SetupStatement, references: Sequence[References], functions: Sequence[PythonFunction]
) -> None:
    """references are those of all SQL that statement may run."""
    for name in {name for item in references for name in item.setting_names}:
        check_readable_setting(name or "a computed name")
    # Only tasks can limit the errors of a Python function that TRY suppresses.
    python_names = {fold_case(function.name) for function in functions}
    if any(item.has_try for item in references) and any(item.function_names & python_names for item in references):
        raise UnsupportedQueryError(
            f"TRY with a Python function in SET VARIABLE {statement.name}",
            "it would turn a missing model into NULL",
            "write the value as a subquery of the main query",
        )
