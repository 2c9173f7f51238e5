"""A lazy table. Transformations only bind SQL; writers, count, show and conversions each run one job."""

import importlib.util
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import msgspec

from partita.api.catalog import Catalog
from partita.api.definition import Definition, SqlValue, format_script
from partita.api.error_messages import use_parameter_names
from partita.api.job import Job, JobLauncher
from partita.api.query_results import (
    DEFAULT_MAX_ROWS,
    DEFAULT_MAX_WIDTH,
    QueryResult,
    check_table_limits,
    format_result,
    run_query,
)
from partita.api.result_types import choose_stored_type, fetch_arrow_table
from partita.api.working_directory import check_working_directory
from partita.client.request import JobRequest
from partita.client.submission import parse_request
from partita.duckdb_adapter.error_texts import translate_duckdb_errors
from partita.ir.quoting import quote_identifier, quote_string_list
from partita.model.errors import PlanningError, UsageError
from partita.model.identifiers import fold_case
from partita.model.settings import MAX_BUCKET_COUNT, JobSettings
from partita.model.status import JobStatus
from partita.model.table import TableOptions
from partita.planner.explain import format_plan
from partita.planner.planner import plan_job
from partita.udf.definitions import build_batch_function, parse_function_options, resolve_file_paths


@dataclass(frozen=True)
class DatasetContext:
    """What the datasets of one session share."""

    catalog: Catalog
    launcher: JobLauncher
    settings: JobSettings

    def build_request(
        self, outputs: Mapping[str, "Dataset"], options: Mapping[str, SqlValue], **settings: Any
    ) -> JobRequest:
        """outputs is by path. settings replace fields of the session's."""
        definitions = {path: dataset.definition for path, dataset in outputs.items()}
        check_working_directory(definitions.values(), self.catalog)
        script = format_script(self.catalog.statements, definitions, options)
        settings["bucket_count"] = get_bucket_count(outputs.values()) or self.settings.bucket_count
        functions = self.catalog.capture_functions(script)
        if any(function.kind == "batch" for function in functions):  # It receives only the columns that it knows.
            for definition in definitions.values():
                self.catalog.check_columns(definition)
        return JobRequest(script, msgspec.structs.replace(self.settings, **settings), functions=functions)

    def submit_request(self, request: JobRequest, wait: bool, fields: Mapping[str, Any]) -> Job:
        job = self.launcher.submit(msgspec.structs.replace(request, **fields), will_wait=wait)
        if wait:
            try:
                job.wait()
            finally:
                job.close()
        return job


def get_bucket_count(datasets: Iterable["Dataset"]) -> int | None:
    return max((dataset.bucket_count for dataset in datasets if dataset.bucket_count), default=None)


@use_parameter_names
@dataclass(frozen=True, eq=False)
class Dataset:
    context: DatasetContext = field(repr=False)
    definition: Definition = field(repr=False)
    partition_columns: tuple[str, ...] = ()
    """The declared hash partitioning, against which Session.partial_sql is checked."""
    bucket_count: int | None = None
    is_repartitioned: bool = field(default=False, repr=False)
    """The last transformation was repartition, so write_parquet buckets the output."""

    @property
    def schema(self) -> dict[str, str]:
        """The DuckDB type of each column, by name."""
        return {column.name: column.type for column in self.definition.columns}

    def filter(self, predicate: str) -> "Dataset":
        """Keeps the rows for which an SQL expression is true."""
        definition = self._define(f"SELECT * FROM {self.definition.view_name} WHERE (\n{predicate}\n)")
        return Dataset(self.context, definition, self.partition_columns, self.bucket_count)

    def select(self, *expressions: str) -> "Dataset":
        """Evaluates SQL select-list items, such as "*" and "lower(url) AS url_key". Ends a declared partitioning."""
        select_list = "\n, ".join(expressions)
        return self._derive(f"SELECT {select_list}\nFROM {self.definition.view_name}")

    def limit(self, row_count: int) -> "Dataset":
        return self._derive(f"SELECT * FROM {self.definition.view_name} LIMIT {row_count:d}")

    def repartition(self, bucket_count: int | None = None, *, hash_by: str | Sequence[str]) -> "Dataset":
        """Declares a hash partitioning. The planner moves only the columns that later operators need to move."""
        if bucket_count is not None and not 1 <= bucket_count <= MAX_BUCKET_COUNT:
            raise UsageError(f"bucket_count is {bucket_count}: it must be from 1 to {MAX_BUCKET_COUNT}")
        # A view of its own, because one query may read the same rows under two partitionings.
        columns = self._resolve_columns(hash_by)
        definition = self._define(f"SELECT * FROM {self.definition.view_name} AS {quote_identifier(str(columns))}")
        return Dataset(self.context, definition, columns, bucket_count or self.bucket_count, is_repartitioned=True)

    def map_batches(
        self,
        function: Callable[[Any], Any],
        schema: Any = None,
        *,
        files: Sequence[str | os.PathLike[str]] = (),
    ) -> "Dataset":
        """Replaces each pyarrow.RecordBatch by the RecordBatch, Table or dictionary of columns that function returns.

        schema is the pyarrow.Schema of the result, by default that of the input. function may add and drop rows, but
        what it makes of a row must not depend on the other rows of the batch. Ends a declared partitioning.
        files are those of Session.create_function.
        """
        catalog, options = self.context.catalog, parse_function_options(None)
        name, paths = catalog.generate_function_name("map_batches"), resolve_file_paths(files)
        arguments = catalog.connection, name, function, self.definition.columns, schema, paths, options
        catalog.add_function(partial(build_batch_function, *arguments))
        # Unlike a list of columns, the whole row also selects those that only a later input file has.
        results = f"SELECT unnest({name}(__partita_row)) AS result FROM {self.definition.view_name} AS __partita_row"
        return self._derive(f"SELECT result.* FROM ({results})")

    def write_parquet(
        self,
        path: str | os.PathLike[str],
        *,
        wait: bool = True,
        job_id: str | None = None,
        overwrite: bool = False,
        priority: int = 0,
        resume: bool = False,
        force: bool = False,
        max_bad_files: int = 0,
        shards: int | None = None,
        shuffle_seed: int | None = None,
        **options: SqlValue,
    ) -> Job:
        """Commits the rows as the directory path. options are those of COPY, such as compression="zstd".

        The result of repartition is written hash-bucketed, as with --bucket-output-by, unless shards is given.
        An unfinished job that calls Python functions is continued only with resume=True.
        """
        fields = {"job_id": job_id, "overwrite": overwrite, "priority": priority, "resume": resume, "force": force}
        request = self.context.build_request(
            {os.fspath(path): self},
            options,
            bucket_output_by=() if shards or "format" in options else self.bucket_columns,
            shard_count=shards,
            shuffle_seed=shuffle_seed,
        )
        return self.context.submit_request(request, wait, fields | {"max_bad_files": max_bad_files})

    def write_json(self, path: str | os.PathLike[str], **arguments: Any) -> Job:
        """Like write_parquet, for JSON Lines. The files are never bucketed."""
        return self.write_parquet(path, format="json", **arguments)

    def write_csv(self, path: str | os.PathLike[str], **arguments: Any) -> Job:
        """Like write_parquet, for CSV. The files are never bucketed."""
        return self.write_parquet(path, format="csv", **arguments)

    def write_delta(
        self,
        path: str | os.PathLike[str],
        *,
        wait: bool = True,
        job_id: str | None = None,
        overwrite: bool = False,
        append: bool = False,
        full_refresh: bool = False,
        purge_deleted: bool = False,
        max_deleted_rows: float | None = None,
        priority: int = 0,
        resume: bool = False,
        force: bool = False,
        max_bad_files: int = 0,
        **options: SqlValue,
    ) -> Job:
        """Like write_parquet, for a version of the Delta table at path. overwrite reuses the rows that it can."""
        fields = {"job_id": job_id, "overwrite": overwrite, "priority": priority, "resume": resume, "force": force}
        table = TableOptions(append, full_refresh, purge_deleted, max_deleted_rows)
        request = self.context.build_request({os.fspath(path): self}, options, table=table)
        return self.context.submit_request(request, wait, fields | {"max_bad_files": max_bad_files})

    def count(self) -> int:
        return int(self.select("count(*)").fetch_result(lambda relation: relation.fetchall()[0][0]))

    def to_arrow(self) -> Any:
        """Returns all rows as a pyarrow.Table in this process's memory."""
        return self._fetch_exact_values(fetch_arrow_table)

    def to_pandas(self) -> Any:
        """Returns all rows as a pandas.DataFrame in this process's memory, with the types of DuckDB's df()."""
        if importlib.util.find_spec("pandas") is None:
            raise UsageError("to_pandas needs pandas: run `pip install pandas`, or use to_arrow")
        return self._fetch_exact_values(lambda relation: relation.df())

    def show(self, max_rows: int = DEFAULT_MAX_ROWS, max_width: int = DEFAULT_MAX_WIDTH) -> None:
        """Prints the first max_rows rows as a table, with columns of at most max_width characters."""
        check_table_limits(max_rows, max_width)
        with self.limit(max_rows + 1)._run_query({"format": "json"}) as result:
            print(format_result(result, max_rows, max_width))

    def _fetch_exact_values(self, fetch: Callable[[Any], Any]) -> Any:
        self.context.catalog.check_columns(self.definition)  # A cast to an outdated type could round values.
        connection = self.context.catalog.connection
        store_casts, restore_casts = [], []
        for column in self.definition.columns:
            name = quote_identifier(column.name)
            data_type = connection.sqltype(column.type)
            if (stored_type := choose_stored_type(connection, data_type)) != data_type:
                store_casts.append(f"CAST({name} AS {stored_type}) AS {name}")
            restore_casts.append(f"CAST({name} AS {column.type}) AS {name}")
        # The checks of the input would take a list of columns, or a cast to JSON, for the user's choice.
        stored = self.select(f"* REPLACE ({', '.join(store_casts)})") if store_casts else self
        return stored.fetch_result(lambda relation: fetch(relation.project(", ".join(restore_casts))))

    def explain(self) -> str:
        """Returns the stages and exchanges of write_parquet, as `partita explain` prints them."""
        request = self.context.build_request({"output": self}, {}, bucket_output_by=self.bucket_columns)
        is_shared = self.context.launcher.storage is not None
        return format_plan(plan_job(parse_request(request), request.settings, has_state_directory=is_shared).plan)

    @property
    def bucket_columns(self) -> tuple[str, ...]:
        return self.partition_columns if self.is_repartitioned else ()

    def _define(self, query: str) -> Definition:
        return self.context.catalog.define_query(query, [self.definition])

    def _derive(self, query: str) -> "Dataset":
        return replace(self, definition=self._define(query), partition_columns=(), is_repartitioned=False)

    def _resolve_columns(self, names: str | Sequence[str]) -> tuple[str, ...]:
        requested_names = [names] if isinstance(names, str) else list(names)
        names_by_key = {fold_case(name): name for name in self.schema}
        if not requested_names or any(fold_case(name) not in names_by_key for name in requested_names):
            raise PlanningError(
                f"hash_by is {names!r}, but the columns are {', '.join(self.schema)}. "
                "Name a column, or add the key with select first."
            )
        return tuple(dict.fromkeys(names_by_key[fold_case(name)] for name in requested_names))

    def fetch_result(self, fetch: Callable[[Any], Any], on_progress: Callable[[JobStatus], None] | None = None) -> Any:
        """Runs a job into a temporary directory, and returns what fetch makes of a DuckDB relation of its rows."""
        with self._run_query({}, on_progress) as result:
            paths = quote_string_list(result.paths)
            # The session's SET statements have also changed this connection.
            connection = self.context.catalog.connection.execute("SET preserve_insertion_order = true")
            with translate_duckdb_errors():
                return fetch(connection.sql(f"FROM read_parquet({paths}, hive_partitioning = 0, binary_as_string = 0)"))

    def _run_query(
        self, options: Mapping[str, SqlValue], on_progress: Callable[[JobStatus], None] | None = None
    ) -> AbstractContextManager[QueryResult]:
        context = self.context
        return run_query(context.launcher, lambda path: context.build_request({path: self}, options), on_progress)
