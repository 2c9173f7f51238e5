"""Checks the content of the files that SET VARIABLE reads. DuckDB reads them in the client, so no task checks them."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import combinations

import duckdb

from partita.binding.variable_readers import FileFilters
from partita.duckdb_adapter.error_texts import PATH_ERRNOS, is_storage_fault, shorten_message
from partita.files.interface import VersionMismatchError
from partita.files.stores import select_store
from partita.formats.file_checker import FileChecker
from partita.formats.hive import StoredKeyError
from partita.formats.registry import get_format
from partita.model.duration_units import DurationField, check_duration_units
from partita.model.errors import DateFormatError, DurationUnitError, PlanningError, StorageUnavailableError
from partita.model.plan import InputFile, Source


def check_variable_input(connection: duckdb.DuckDBPyConnection, source: Source, filters: FileFilters) -> None:
    """source.field_usage must describe the variable's query. filters is slow, so it gets only bad files."""
    checker = get_format(source.format).create_checker(connection, source)
    for path in filters.paths:
        try:
            checker.check_client_file(path)
        except (ValueError, OSError, DateFormatError, duckdb.Error) as error:
            _raise_outage(path, error)
            if defect := _find_key_mismatch(checker, path) if filters.is_excluded(path) else error:
                message = shorten_message(defect) if isinstance(defect, duckdb.Error) else str(defect)
                raise PlanningError(f"input file {path} of SET VARIABLE is unusable: {message}") from defect
    _check_units_of_each_scan(checker.duration_fields, filters)


def _check_units_of_each_scan(fields: Sequence[DurationField], filters: FileFilters) -> None:
    groups: dict[tuple[str, ...], dict[str, list[DurationField]]] = {}
    for field in fields:
        groups.setdefault(field.field_path, {}).setdefault(field.unit, []).append(field)
    for first, second in (pair for by_unit in groups.values() for pair in combinations(by_unit.values(), 2)):
        if not filters.are_separated([field.path for field in first], [field.path for field in second]):
            try:
                check_duration_units(field for field in (*first, *second) if not filters.is_excluded(field.path))
            except DurationUnitError as error:
                raise PlanningError(f"in an input of SET VARIABLE, {error}") from error


def _find_key_mismatch(checker: FileChecker, path: str) -> StoredKeyError | None:
    """No other defect of an excluded file matters."""
    try:
        checker.check_stored_keys(path)
    except StoredKeyError as error:
        return error
    except (ValueError, OSError, duckdb.Error) as error:
        _raise_outage(path, error)
    return None


def _raise_outage(path: str, error: Exception) -> None:
    is_outage = isinstance(error, OSError) and error.errno and error.errno not in PATH_ERRNOS
    if is_outage or (isinstance(error, duckdb.Error) and is_storage_fault(error)):
        raise StorageUnavailableError(f"cannot read {path}: {error}") from error


def check_unchanged(files: Sequence[InputFile], is_excluded: Callable[[str], bool]) -> None:
    """Called after the evaluation. With another version than the listed one, rows may have moved to another file."""
    for file in files:
        assert file.planned_version is not None
        with (
            suppress(OSError, VersionMismatchError),
            select_store(file.path).open_file(file.path, file.planned_version),
        ):
            continue
        if not is_excluded(file.path):
            raise StorageUnavailableError(
                f"input file {file.path} changed or became unreadable while SET VARIABLE was evaluated"
            )
