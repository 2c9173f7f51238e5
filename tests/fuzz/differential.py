"""Runs one seeded query in Partita and in plain DuckDB, and compares the outputs."""

import random
import re
import shutil
import traceback
from contextlib import nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal
from unittest import mock

import duckdb
import msgspec
import pyarrow as pa

from partita.client.request import JobRequest
from partita.client.submission import submit_to_cluster
from partita.model.errors import PermanentTaskError, PlanningError, UnsupportedQueryError
from partita.model.plan import BucketedInput, ExchangeInput, FetchInput, Plan, ShardedSink
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.planner.planner import plan_job
from tests.fuzz.arbitration import (
    ORACLE_SETTINGS,
    WITHOUT_OPTIMIZER,
    is_internal_error_of_file,
    matches_other_row_order,
    matches_simpler_plan,
    run_alternative,
)
from tests.fuzz.case import Query
from tests.fuzz.comparison import describe_difference, read_rows
from tests.fuzz.expressions import UNGUARDED
from tests.fuzz.generators import create_query_source
from tests.fuzz.queries import SETTINGS
from tests.fuzz.scaling import emulate_mount, exhaust_unbounded_state, force_fallback, scale_estimates, shrink_buffers
from tests.support.groups import force_groups
from tests.support.in_process_cluster import FAULT_KINDS, InProcessCluster, draw_scaled_config
from tests.support.inline import run_script
from tests.support.prefixes import force_prefixes

SCRIPT_NAME = "job.sql"
"""Exists in the data set's directory from the time that DuckDB has computed a seed's expected result."""
_JOB_TIMEOUT_SECONDS = 120
_MAX_ATTEMPT_COUNT = 200
_MAX_FAULT_COUNT = 4
_OBSERVED_FEATURES = {
    *FAULT_KINDS,
    "MergeTask",
    "GroupTask",
    "CopyTask",
    "CompactionTask",
    "CommitSplit",
    "CommitFallback",
}
_EMPTY_RESULT_ACCEPTANCE = 0.15
_DATA_ERROR = re.compile("Conversion Error|Out of Range Error")
_LOST_NANOSECONDS = re.compile(r":\d\d\.\d{6}0*[1-9].*, which would be lost: .* reads it as TIME(STAMP)?[. ]")
"""Such a message proves the loss by itself, because these types hold microseconds."""
_CSV_REFUSAL = re.compile(r"is unusable: ((the row in )?line \d+ |skip = |ignore_errors would drop)")
_DOUBLED_BACKSLASHES = re.compile("input file (.*) is unusable: the backslashes of its quoted values are all doubled")
_ROUNDED_TEXT_INTEGER = re.compile(r"holds '(-?\d{16,})', which would be lost: .* reads it as DOUBLE")
_ROUNDED_INTEGER = re.compile(r"the output would round the value (.*) of column")

Status = Literal[
    "matched",
    "refused",
    "refused_if_large",
    "data_error",
    "lossy_input",
    "order_dependent",
    "oracle_fault",
    "failed",
]


@dataclass(frozen=True)
class Outcome:
    seed: int
    status: Status
    """refused_if_large: refused with the tables estimated at a billion times their size.
    data_error: an unguarded cast failed the job, as it does in DuckDB without its optimizer.
    lossy_input: the job failed on a value or a CSV row that DuckDB silently alters or drops.
    order_dependent: a NaN, an infinity or the sign of a zero differs, as in DuckDB with the input in another order.
    oracle_fault: DuckDB crashed, fails on an input file as the job did, or returns the output with a simpler plan."""
    detail: str = ""
    reproduction: str = ""
    features: tuple[str, ...] = ()
    """The physical mechanisms that the job used."""
    subjects: tuple[str, ...] = ()


class DifferentialCheck:
    """Checks the seeds of one data set. Each query and its settings depend on the generator and the seed alone.

    The jobs run on the cluster that serves storage_directory, or without one in this process.
    """

    def __init__(
        self, generator_name: str, dataset_index: int, directory: Path, storage_directory: str | None = None
    ) -> None:
        self._database = duckdb.connect(config=ORACLE_SETTINGS)
        self._generate_query = create_query_source(generator_name, dataset_index, self._database, directory)
        self._storage_directory = storage_directory
        self._script_path = directory / SCRIPT_NAME
        self._expected_path = directory / "expected"
        self._alternative_path = directory / "alternative"
        for path in (self._expected_path, self._alternative_path):
            path.mkdir(exist_ok=True)
        self._output_directory = directory / "actual"
        self._own_storage_directory = directory / "storage"

    def check_seed(self, seed: int) -> Outcome:
        generator = random.Random(seed)
        self._script_path.unlink(missing_ok=True)
        shutil.rmtree(self._output_directory, ignore_errors=True)
        query = self._generate_valid_query(generator)
        settings = JobSettings(
            bucket_count=generator.choice([None, 1, 2, 3, 5, 12]),
            task_size_bytes=generator.choice([None, 1, 3000]),
            broadcast_limit_bytes=generator.choice([None, 0, 0, 2000]),
            late_materialization=generator.choice(["auto", "on", "on", "off"]),
            bucket_output_by=query.bucket_columns if generator.random() < 0.15 else (),
        )
        if seed % 8 == 5 and not (settings.bucket_output_by or query.other_outputs or query.copy_options):
            settings = msgspec.structs.replace(settings, shard_count=seed % 7 + 1)
        script = f"{query.setup}\n{query.format_copy(self._output_directory)}"
        size_factor = generator.choice([1, 1, 1, 1, 1, 100, 10**9])
        size_factor = 10**9 if query.is_recursive and seed % 3 else size_factor  # Small inputs give one task.
        buffer_divisor = generator.choice([1, 1, 1 if query.is_quadratic else 8192])
        is_remote = seed % 3 == 0
        is_scheduled = seed % 5 < 2 or query.needs_fallback
        is_exhausted = query.needs_fallback or (is_scheduled and seed % 3 == 1)
        reproduction = f"-- {settings}, {size_factor=}, {buffer_divisor=}, {is_remote=}, {is_scheduled=}\n{script}"
        self._script_path.write_text(reproduction)
        try:
            with (
                scale_estimates(size_factor, generator),
                shrink_buffers(buffer_divisor),
                emulate_mount(is_remote),
                exhaust_unbounded_state() if is_exhausted else nullcontext(),
            ):
                if seed % 10 == 0 and self._run_table_jobs(query, settings, seed):
                    query, features = replace(query, is_ordered=False), {"table refresh"}
                else:
                    features = self._run_job(script, settings, seed, is_scheduled)
        except UnsupportedQueryError as error:
            return Outcome(seed, "refused" if size_factor < 10**9 else "refused_if_large", str(error), reproduction)
        except Exception as error:
            if "read_parquet" in query.sql and self._has_rounded_integer(str(error)):
                with mock.patch("partita.binding.front_end.find_large_integer_columns", return_value=[]):
                    return self.check_seed(seed)  # Without that check, the job must round as DuckDB does.
            status: Status = "failed"
            if isinstance(error, PermanentTaskError) and _DATA_ERROR.search(str(error)) and UNGUARDED in script:
                unoptimized_query = replace(query, setup=WITHOUT_OPTIMIZER + query.setup)
                succeeds = run_alternative(unoptimized_query, "", self._alternative_path)
                status = "failed" if succeeds else "data_error"
            elif isinstance(error, PermanentTaskError | PlanningError) and _reports_loss(str(error), query):
                status = "lossy_input"
            elif isinstance(error, PermanentTaskError) and is_internal_error_of_file(str(error)):
                status = "oracle_fault"
            return Outcome(
                seed, status, "".join(traceback.format_exception(error, limit=-3, chain=False)), reproduction
            )
        difference = self._describe_difference(query, self._expected_path)
        if difference is None:
            return Outcome(seed, "matched", "", reproduction, tuple(sorted(features)), query.subjects)
        return Outcome(seed, self._classify_mismatch(query), difference, reproduction)

    def _run_job(self, script: str, settings: JobSettings, seed: int, is_scheduled: bool) -> set[str]:
        """Returns the job's features. If is_scheduled, the real scheduler runs it, with scaled limits and faults."""
        if self._storage_directory is not None:
            job = submit_to_cluster(self._storage_directory, JobRequest(script, settings)).job
            if job.wait(timeout_seconds=_JOB_TIMEOUT_SECONDS).state != "committed":
                raise PermanentTaskError(job.store.read_history().failure_message)
            return _find_features(job.store.read_plan())
        if not is_scheduled:
            return _find_features(run_script(script, settings, seed=seed).plan)
        shutil.rmtree(self._own_storage_directory, ignore_errors=True)
        config = draw_scaled_config(random.Random(seed))
        if seed % 11 < 4:
            config, settings = force_groups(config), msgspec.structs.replace(settings, task_size_bytes=None)
        cluster = InProcessCluster(self._own_storage_directory, seed, config, _MAX_FAULT_COUNT)
        if seed % 2:
            self._retain_other_listing(cluster, JobRequest(script, settings))
        prefixes = force_prefixes(random.Random(seed)) if seed % 5 == 0 else nullcontext()
        with force_fallback() if seed % 7 < 2 else nullcontext(), prefixes:
            job = cluster.submit_request(JobRequest(script, settings))
            status = cluster.run_job(job)
        summaries = [stage.buckets for stage in status.stages if stage.buckets]
        skew_actions = {f"skew: {item.action}" for summary in summaries for item in summary.skew_actions}
        features = _find_features(job.store.read_plan()) | ({"retained run"} if status.reused_file_count else set())
        features.update(["bounded fallback"] if "did not fit" in (status.fallback_reason or "") else [])
        return features | skew_actions | (cluster.observations.keys() & _OBSERVED_FEATURES)

    def _retain_other_listing(self, cluster: InProcessCluster, request: JobRequest) -> None:
        """Leaves runs that lack one file of each source, have one more, and hold the others in reverse order."""

        def plan_other_job(*arguments, **options):
            job = plan_job(*arguments, **options)
            listings = (
                (msgspec.structs.replace(files[-1], occurrence=len(files)), *files[:0:-1]) if files[1:] else files
                for files in job.listings
            )
            return msgspec.structs.replace(job, listings=tuple(listings))

        with mock.patch("partita.client.planning.plan_job", plan_other_job), suppress(PermanentTaskError):
            cluster.run_request(request)
        shutil.rmtree(self._output_directory, ignore_errors=True)

    def _run_table_jobs(self, query: Query, settings: JobSettings, seed: int) -> bool:
        """Writes a Delta table, loses a file, refreshes and exports it. Returns False if no table can hold the rows."""
        if query.other_outputs or query.copy_options or settings.bucket_output_by or settings.shard_count:
            return False
        table_directory = self._output_directory.with_name("table")
        for path in (self._own_storage_directory, table_directory):
            shutil.rmtree(path, ignore_errors=True)
        cluster = InProcessCluster(self._own_storage_directory, seed)
        script = f"{query.setup}\n{query.format_copy(table_directory)}"
        request = JobRequest(script, msgspec.structs.replace(settings, table=TableOptions()), overwrite=True)
        try:
            cluster.run_request(request)
        except PlanningError as error:
            if "Delta" in str(error):
                return False
            raise
        for path in sorted(table_directory.glob("0/_data/*/*.data"))[1:2]:
            path.unlink()
        cluster.run_request(request)
        run_script(Query("", f"FROM delta_scan('{table_directory}/0')").format_copy(self._output_directory))
        return True

    def _describe_difference(self, query: Query, expected_directory: Path) -> str | None:
        differences = (
            describe_difference(self._database, output, path, self._output_directory / path.name)
            for path, output in query.locate_outputs(expected_directory).items()
        )
        return next(filter(None, differences), None)

    def _generate_valid_query(self, generator: random.Random) -> Query:
        """Returns a query whose output DuckDB wrote and read back. Few of those with an empty result are accepted."""
        last_error = None
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                with self._database.cursor() as cursor:
                    cursor.execute("".join(f"RESET {name};" for name in SETTINGS))
                    query = self._generate_query(cursor, generator)
                    oracle_query = replace(query, sql=query.oracle_sql or query.sql)
                    cursor.execute(f"{query.setup} {oracle_query.format_copy(self._expected_path)}")
                rows = read_rows(self._database, [self._expected_path / "0"])
            except (duckdb.InternalException, duckdb.FatalException):
                self._database = duckdb.connect(config=ORACLE_SETTINGS)
            except (duckdb.Error, UnicodeError) as error:
                last_error = error
            else:
                if rows or generator.random() < _EMPTY_RESULT_ACCEPTANCE:
                    return query
        raise RuntimeError(f"DuckDB rejected {_MAX_ATTEMPT_COUNT} queries in a row") from last_error

    def _has_rounded_integer(self, message: str) -> bool:
        """Whether DuckDB's output holds the rounded form of an integer that message reports."""
        example = message.partition("the output would round the value ")[2].partition(" of column ")[0]
        rounded_values = {float(text) for text in re.findall(r"-?\d+", example) if float(text) != int(text)}
        rows = read_rows(self._database, [self._expected_path / "0"]) if rounded_values else []
        return not rounded_values.isdisjoint(map(float, re.findall(r"-?\d+\.\d+(?:e\+\d+)?", str(rows))))

    def _classify_mismatch(self, query: Query) -> Status:
        if not query.needs_optimizer and matches_simpler_plan(query, self._output_directory, self._alternative_path):
            return "oracle_fault"
        paths = (self._expected_path / "0", self._output_directory / "0", self._alternative_path)
        return "order_dependent" if query.reordered_forms and matches_other_row_order(query, *paths) else "failed"


def _reports_loss(message: str, query: Query) -> bool:
    if match := _ROUNDED_INTEGER.search(message):  # Another query may not write the value.
        return query.sql.startswith("FROM read_") and any(
            float(n) != int(n) for n in re.findall(r"-?\d{16,}", match[1])
        )
    if _LOST_NANOSECONDS.search(message):
        return "CAST(#2 AS" not in query.sql  # That query does not read the only column that can hold times.
    if match := _ROUNDED_TEXT_INTEGER.search(message):
        return float(match[1]) != int(match[1]) and "CAST(#2 AS" not in query.sql
    if re.search('holds ".*, which would keep its quotes', message):
        return "CAST(#3 AS" in query.sql or query.sql.startswith("FROM read_json")
    if match := _DOUBLED_BACKSLASHES.search(message):
        return '"escape"' not in query.sql and _has_only_doubled_backslashes(match[1])
    if re.search(r"holds -?\d.*, which would be ordered as text", message):
        return "ORDER BY" in query.sql
    if _CSV_REFUSAL.search(message):
        return query.contradicts_csv_dialect
    return "which would be lost" in message and query.may_lose_values


def _has_only_doubled_backslashes(path: str) -> bool:
    """Whether the quoted values of a CSV file hold backslashes, all of them in pairs, and no doubled quote."""
    with pa.input_stream(path) as stream:
        text = b" ".join(re.findall(rb'"([^"]*(?:""[^"]*)*)"', stream.read()))
    return b"\\" in text and b"\\" not in text.replace(b"\\\\", b"") and b'"' not in text


def _find_features(plan: Plan) -> set[str]:
    features = {f"{exchange.kind} exchange" for exchange in plan.exchanges}
    features.update("hot key filter" for exchange in plan.exchanges if exchange.hot_key_filter)
    features.update("grouping within ranges" for e in plan.exchanges if e.hot_key_filter and e.kind == "range")
    features.update("unique key bypass" for note in plan.notes if "unique key bypass" in note)
    features.update("selected position" for note in plan.notes if "aggregates select" in note)
    features.update("repeated fetch" for note in plan.notes if note.startswith("Each reader"))
    features.update("fan-out" for stage in plan.stages if len(stage.destinations) > 1)
    features.update("distributed recursion" for exchange in plan.exchanges if exchange.recursion_name)
    features.update("local recursion" for stage in plan.stages if "WITH RECURSIVE" in stage.sql)
    features.update(["shards"] if isinstance(plan.sink, ShardedSink) else [])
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
