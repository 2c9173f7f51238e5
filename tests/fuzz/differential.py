"""Runs one seeded query in Partita and in plain DuckDB, and compares the outputs."""

import random
import re
import shutil
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import duckdb

from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.ir.quoting import quote_string, quote_string_list
from partita.model.errors import PermanentTaskError, UnsupportedQueryError
from partita.model.plan import BucketedInput, ExchangeInput, FetchInput, Plan
from partita.model.settings import JobSettings
from tests.fuzz.datasets import Relation, create_tables
from tests.fuzz.expressions import UNGUARDED
from tests.fuzz.queries import SETTINGS, Query, QueryGenerator, format_names
from tests.fuzz.scaling import scale_estimates, shrink_buffers
from tests.support.inline import run_script
from tests.support.outputs import write_output_with_manifest

SEEDS_PER_DATASET = 25
_JOB_TIMEOUT_SECONDS = 120
_EMPTY_RESULT_ACCEPTANCE = 0.15
_DATA_ERROR = re.compile("Conversion Error|Out of Range Error")
_ORACLE_SETTINGS = {"threads": 1, "disabled_optimizers": "top_n_window_elimination"}  # duckdb#23677

Status = Literal["matched", "refused", "refused_if_large", "data_error", "skipped_row_error", "oracle_fault", "failed"]


class _OracleCrashError(Exception):
    """An internal error has invalidated the database that computes the expected results."""


@dataclass(frozen=True)
class Outcome:
    seed: int
    status: Status
    """refused_if_large: refused with the tables estimated at a billion times their size.
    data_error: an unguarded cast failed the job, as it does in DuckDB without its optimizer.
    skipped_row_error: an unguarded cast failed on a row that DuckDB skips, as when the other side of a join is empty.
    oracle_fault: DuckDB crashed, or the output differs from DuckDB's and equals DuckDB's without its optimizer."""
    detail: str = ""
    reproduction: str = ""
    features: tuple[str, ...] = ()
    """The physical mechanisms that the job used."""


def check_seeds(seeds: Sequence[int], directory: Path, storage_directory: str | None = None) -> Iterator[Outcome]:
    """The seeds must share a data set. Each query and its settings depend on its seed alone.

    The jobs run on the cluster that serves storage_directory, or without one in this process.
    """
    (dataset_index,) = {seed // SEEDS_PER_DATASET for seed in seeds}
    generator = random.Random(f"dataset {dataset_index}")
    tables = create_tables(directory, generator)
    tables.append(_create_bucketed_table(directory / "bucketed", generator.choice(tables), generator))
    database = duckdb.connect(config=_ORACLE_SETTINGS)
    for seed in seeds:
        try:
            yield _check_seed(seed, tables, database, directory, storage_directory)
        except (_OracleCrashError, TimeoutError) as error:
            yield Outcome(seed, "oracle_fault", str(error))
            database = duckdb.connect(config=_ORACLE_SETTINGS)


def _create_bucketed_table(directory: Path, table: Relation, generator: random.Random) -> Relation:
    fields = table.fields[:4]
    key_names = tuple(field.name for field in generator.sample(fields[:3], generator.choice([1, 1, 1, 2])))
    settings = JobSettings(bucket_count=generator.choice([1, 3, 8]), bucket_output_by=key_names)
    write_output_with_manifest(f"SELECT {format_names(fields)} FROM {table.sql}", directory, settings)
    return Relation(f"read_parquet({quote_string(f'{directory}/*.parquet')})", fields, table.max_row_count)


def _check_seed(
    seed: int,
    tables: Sequence[Relation],
    database: duckdb.DuckDBPyConnection,
    directory: Path,
    storage_directory: str | None,
) -> Outcome:
    generator = random.Random(seed)
    expected_path, actual_path = directory / "expected.parquet", directory / "actual"
    shutil.rmtree(actual_path, ignore_errors=True)
    with database.cursor() as connection:
        query = _generate_valid_query(connection, generator, tables, expected_path)
        settings = JobSettings(
            bucket_count=generator.choice([None, 1, 2, 3, 5, 12]),
            task_size_bytes=generator.choice([None, 1, 3000]),
            broadcast_limit_bytes=generator.choice([None, 0, 0, 2000]),
            late_materialization=generator.choice(["auto", "on", "on", "off"]),
            bucket_output_by=query.bucket_columns if generator.random() < 0.15 else (),
        )
        script = f"{query.setup}\n{_format_copy(query, actual_path)}"
        size_factor = generator.choice([1, 1, 1, 1, 1, 100, 10**9])
        buffer_divisor = generator.choice([1, 1, 8192])
        reproduction = f"{settings}, {size_factor=}, {buffer_divisor=}\n{script}"
        try:
            with scale_estimates(size_factor, generator), shrink_buffers(buffer_divisor):
                plan = _run_job(script, settings, seed, storage_directory)
        except UnsupportedQueryError as error:
            return Outcome(seed, "refused" if size_factor < 10**9 else "refused_if_large", str(error), reproduction)
        except Exception as error:
            status: Status = "failed"
            if isinstance(error, PermanentTaskError) and _DATA_ERROR.search(str(error)) and UNGUARDED in script:
                status = "skipped_row_error" if _run_unoptimized(query, expected_path) else "data_error"
            return Outcome(seed, status, traceback.format_exc(-4), reproduction)
        difference = _describe_difference(connection, expected_path, actual_path, query.is_ordered)
        if difference is None:
            return Outcome(seed, "matched", "", reproduction, tuple(sorted(_find_features(plan))))
        # Without its optimizer, DuckDB would also evaluate the casts of unused columns.
        query = replace(query, setup=query.setup.replace(UNGUARDED, "TRY"), sql=query.sql.replace(UNGUARDED, "TRY"))
        is_oracle_fault = _run_unoptimized(query, expected_path) and not _describe_difference(
            connection, expected_path, actual_path, query.is_ordered
        )
        return Outcome(seed, "oracle_fault" if is_oracle_fault else "failed", difference, reproduction)


def _run_job(script: str, settings: JobSettings, seed: int, storage_directory: str | None) -> Plan:
    if storage_directory is None:
        return run_script(script, settings, seed=seed).plan
    job = submit_to_cluster(storage_directory, JobRequest(script, settings)).job
    plan = job.store.read_plan()
    if job.wait(timeout_seconds=_JOB_TIMEOUT_SECONDS).state != "committed":
        raise PermanentTaskError(job.store.read_history().failure_message)
    return plan


def _run_unoptimized(query: Query, output_path: Path) -> bool:
    """Returns False if the query raises an error."""
    try:
        with duckdb.connect(config=_ORACLE_SETTINGS) as connection:
            connection.execute(f"{query.setup} PRAGMA disable_optimizer; {_format_copy(query, output_path)}")
    except duckdb.Error:
        return False
    return True


def _format_copy(query: Query, path: Path) -> str:
    return f"COPY ({query.sql}) TO {quote_string(str(path))} (FORMAT parquet)"


def _generate_valid_query(
    connection: duckdb.DuckDBPyConnection, generator: random.Random, tables: Sequence[Relation], output_path: Path
) -> Query:
    """Returns a query that DuckDB ran without an error. Few of those with an empty result are accepted."""
    while True:
        query = QueryGenerator(generator, tables).generate_query()
        with connection.cursor() as cursor:
            try:
                cursor.execute("".join(f"RESET {name};" for name in SETTINGS))
                cursor.execute(query.setup)
                ((row_count,),) = cursor.execute(_format_copy(query, output_path)).fetchall()
            except (duckdb.InternalException, duckdb.FatalException) as error:
                raise _OracleCrashError(str(error).partition("\n")[0]) from error
            except duckdb.Error:
                continue
        if row_count or generator.random() < _EMPTY_RESULT_ACCEPTANCE:
            connection.execute(query.setup)
            return query


def _describe_difference(
    connection: duckdb.DuckDBPyConnection, expected_path: Path, actual_path: Path, is_ordered: bool
) -> str | None:
    """Compares with SQL equality, because a query may return either of 0.0 and -0.0, or of 1 month and 30 days."""
    actual_paths = quote_string_list(sorted(map(str, actual_path.glob("*.parquet"))))
    sources = [f"read_parquet({paths})" for paths in (quote_string(str(expected_path)), actual_paths)]
    expected_columns, actual_columns = (
        [row[:2] for row in connection.execute(f"DESCRIBE FROM {source}").fetchall()] for source in sources
    )
    if actual_columns != expected_columns:
        return f"columns are {actual_columns}, expected {expected_columns}"
    queries = [f"SELECT *, {'row_number() OVER ()' if is_ordered else '0'} FROM {source}" for source in sources]
    missing_rows, extra_rows = (
        connection.execute(f"SELECT left(COLUMNS(*)::VARCHAR, 30) FROM ({first} EXCEPT ALL {second})").fetchall()
        for first, second in (queries, queries[::-1])
    )
    if missing_rows or extra_rows:
        return f"{len(missing_rows)} missing rows {missing_rows[:3]}, {len(extra_rows)} extra rows {extra_rows[:3]}"
    return None


def _find_features(plan: Plan) -> set[str]:
    features = {f"{exchange.kind} exchange" for exchange in plan.exchanges}
    features.update("hot key filter" for exchange in plan.exchanges if exchange.hot_key_filter)
    features.update("grouping within ranges" for e in plan.exchanges if e.hot_key_filter and e.kind == "range")
    features.update("unique key bypass" for note in plan.notes if "unique key bypass" in note)
    features.update("selected position" for note in plan.notes if "aggregates select" in note)
    features.update("repeated fetch" for note in plan.notes if note.startswith("Each reader"))
    for stage_input in (stage_input for stage in plan.stages for stage_input in stage.inputs):
        match stage_input:
            case FetchInput():
                features.add("late materialization")
            case BucketedInput():
                features.add("bucketed input")
            case ExchangeInput(is_broadcast=True):
                features.add("broadcast")
            case ExchangeInput(is_divisible=True):
                features.add("divisible input")
    return features
