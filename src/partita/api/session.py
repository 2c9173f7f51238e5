"""Creates datasets and submits jobs."""

import dataclasses
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, BinaryIO, Literal, Self

import msgspec

from partita.api.catalog import Catalog
from partita.api.dataset import Dataset, DatasetContext, get_bucket_count
from partita.api.definition import SqlValue, extract_query, format_reader_query, format_value, substitute_datasets
from partita.api.error_messages import use_parameter_names
from partita.api.job import Job, JobLauncher
from partita.api.partition_check import check_partial_query
from partita.client.request import JobRequest
from partita.client.watchdog import call_unless_blocked
from partita.duckdb_adapter.variables import check_variable_names, substitute_variables
from partita.model.errors import UnsupportedQueryError, UsageError
from partita.model.functions import DEFAULT_MAX_ERROR_SHARE
from partita.model.settings import JobSettings
from partita.model.table import build_table_options
from partita.udf.definitions import (
    build_generator_function,
    describe_arrow_schema,
    parse_function_options,
    resolve_file_paths,
)

if TYPE_CHECKING:
    from partita.storage.verification import VerificationReport

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]


@use_parameter_names
class Session:
    """Made by partita.connect. Not for use by several threads."""

    def __init__(self, launcher: JobLauncher, settings: JobSettings) -> None:
        JobRequest("", settings)  # Validates the settings.
        self._context = DatasetContext(Catalog(), launcher, settings)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops local clusters, whose unfinished jobs resume when submitted again. Jobs on a shared one continue."""
        self._context.launcher.close()
        self._context.catalog.connection.close()

    def read_parquet(self, paths: Paths, **options: SqlValue) -> Dataset:
        """paths and options are the arguments of DuckDB's function of the same name."""
        return self._read_files("read_parquet", paths, options)

    def read_csv(self, paths: Paths, **options: SqlValue) -> Dataset:
        return self._read_files("read_csv", paths, options)

    def read_json(self, paths: Paths, **options: SqlValue) -> Dataset:
        return self._read_files("read_json", paths, options)

    def read_files(
        self,
        paths: Paths,
        generator: Callable[[BinaryIO], Iterable[Any]],
        schema: Any,
        *,
        version: str | None = None,
        files: Sequence[str | os.PathLike[str]] = (),
        memory: int | str | None = None,
    ) -> Dataset:
        """The rows that generator yields for each file, which it receives open, with the absolute path as its name.

        It yields tuples, dictionaries, RecordBatches or Tables with the columns of schema, a pyarrow.Schema. An
        exception makes the file a bad file. version, files and memory are those of create_function.
        """
        catalog, options = self._context.catalog, parse_function_options(version, memory=memory)
        name, columns = catalog.generate_function_name("read_files"), describe_arrow_schema(catalog.connection, schema)
        catalog.add_function(
            partial(build_generator_function, name, generator, columns, schema, resolve_file_paths(files), options)
        )
        types = format_value({column.name: column.type for column in columns})
        query = f"SELECT * FROM read_files({format_value(paths)}, generator = {name}, columns = {types})"
        return Dataset(self._context, catalog.define_query(query, ()))

    def sql(self, query: str, /, *datasets: Dataset, **arguments: object) -> Dataset:
        """A SELECT over all rows, in which {0} or {name} is a dataset. Other arguments are replaced as by --var."""
        query, inputs = self._expand_query(query, datasets, arguments)
        definition = self._context.catalog.define_query(query, [dataset.definition for dataset in inputs])
        return Dataset(self._context, definition, bucket_count=get_bucket_count(inputs))

    def partial_sql(self, query: str, /, *datasets: Dataset, **arguments: object) -> Dataset:
        """A SELECT over each partition of co-partitioned datasets, with the arguments of sql.

        Raises PlanningError if the result would depend on the partitioning, as when it deduplicates on another key.
        """
        query, inputs = self._expand_query(query, datasets, arguments)
        catalog = self._context.catalog
        definition = catalog.define_query(query, [dataset.definition for dataset in inputs])
        input_keys = {dataset.definition: dataset.partition_columns for dataset in inputs}
        functions = catalog.capture_functions(";\n".join([*catalog.statements, query]))
        partition_columns = check_partial_query(query, input_keys, catalog.statements, functions)
        return Dataset(self._context, definition, partition_columns, get_bucket_count(inputs))

    def execute(self, statements: str, /, **variables: object) -> None:
        """Adds SET, CREATE MACRO and CREATE VIEW statements to every later job of the session."""
        self._context.catalog.add_statements(_substitute_values(statements, variables))

    def create_function(
        self,
        name: str,
        function: Callable[..., Any],
        parameter_types: Sequence[str] | None = None,
        return_type: str | None = None,
        *,
        kind: Literal["scalar", "arrow"] = "scalar",
        files: Sequence[str | os.PathLike[str]] = (),
        version: str | None = None,
        timeout: float | str | None = None,
        on_error: Literal["raise", "null"] = "raise",
        max_error_share: float = DEFAULT_MAX_ERROR_SHARE,
        memory: int | str | None = None,
        resources: Mapping[str, int] | None = None,
        batch_size: int | None = None,
        cache: bool = False,
        replace: bool = False,
    ) -> None:
        """Makes a deterministic Python function callable from SQL. The types default to its annotations.

        A scalar function is not called if an argument is NULL. An Arrow function receives and returns whole arrays.
        Each submission stores the function, its variables and files; partita.get_file_path locates the copies.
        A refresh reuses its results only if it has a version, and that, its code and its files are unchanged,
        and never with on_error="null".
        timeout limits each call. With on_error="null", a row that raises or times out gives NULL, and is counted in
        JobStatus.function_error_count. Under that option or TRY, at most 10 calls plus max_error_share of all calls may
        fail in each task, on each worker and in the job.
        memory is what the function holds in each executor, such as its model.
        resources, such as {"gpu": 1}, is what each task that calls it holds of a worker's `--resource` units.
        batch_size limits the rows in one call of an Arrow function.
        With cache and a version, a shared cluster keeps the results, and later jobs pass only new arguments.
        """
        arguments = name, function, parameter_types, return_type, kind, files, version
        self._context.catalog.create_function(
            *arguments,
            replace=replace,
            timeout=timeout,
            on_error=on_error,
            memory=memory,
            max_error_share=max_error_share,
            resources=resources,
            batch_size=batch_size,
            cache=cache,
        )

    def submit(
        self,
        script: str,
        variables: Mapping[str, object] | None = None,
        *,
        job_id: str | None = None,
        overwrite: bool = False,
        priority: int = 0,
        resume: bool = False,
        force: bool = False,
        max_bad_files: int = 0,
        output_format: Literal["parquet", "delta"] = "parquet",
        append: bool = False,
        full_refresh: bool = False,
        purge_deleted: bool = False,
        max_deleted_rows: float | None = None,
        shards: int | None = None,
        shuffle_seed: int | None = None,
    ) -> Job:
        """Submits a script that ends with COPY, as `partita run` does, and returns without waiting."""
        catalog = self._context.catalog
        script = ";\n".join([*catalog.statements, _substitute_values(script, variables or {})])
        functions = catalog.capture_functions(script)
        table = build_table_options(
            output_format, max_deleted_rows, append=append, full_refresh=full_refresh, purge_deleted=purge_deleted
        )
        settings = msgspec.structs.replace(
            self._context.settings, table=table, shard_count=shards, shuffle_seed=shuffle_seed
        )
        request = JobRequest(
            script,
            settings,
            job_id,
            overwrite,
            priority,
            functions=functions,
            resume=resume,
            force=force,
            max_bad_files=max_bad_files,
        )
        return self._context.launcher.submit(request)

    def write_parquet(
        self,
        outputs: Mapping[str | os.PathLike[str], Dataset],
        *,
        wait: bool = True,
        job_id: str | None = None,
        overwrite: bool = False,
        priority: int = 0,
        resume: bool = False,
        force: bool = False,
        max_bad_files: int = 0,
        **options: SqlValue,
    ) -> Job:
        """Commits each dataset to its path, in one job. The paths must lie directly under one new directory.

        The other arguments are those of Dataset.write_parquet.
        """
        datasets = {os.fspath(path): dataset for path, dataset in outputs.items()}
        if not outputs or len(datasets) < len(outputs):
            raise UsageError("outputs must name at least one path, and each path once")
        self._check_ownership(datasets)
        fields = {"job_id": job_id, "overwrite": overwrite, "priority": priority, "resume": resume, "force": force}
        may_bucket = len(datasets) == 1 and "format" not in options
        bucket_columns = _choose_bucket_columns(*datasets.values()) if may_bucket else ()
        request = self._context.build_request(datasets, options, bucket_output_by=bucket_columns)
        return self._context.submit_request(request, wait, fields | {"max_bad_files": max_bad_files})

    def write_json(self, outputs: Mapping[str | os.PathLike[str], Dataset], **arguments: Any) -> Job:
        """Like write_parquet, for JSON Lines."""
        return self.write_parquet(outputs, format="json", **arguments)

    def write_csv(self, outputs: Mapping[str | os.PathLike[str], Dataset], **arguments: Any) -> Job:
        """Like write_parquet, for CSV."""
        return self.write_parquet(outputs, format="csv", **arguments)

    def get_job(self, job_id: str) -> Job:
        """Returns a handle of any job of the shared cluster."""
        return self._context.launcher.open_job(job_id)

    def verify_output(self, path: str | os.PathLike[str]) -> "VerificationReport":
        """Checks an output or a Delta table, as `partita verify` does. A shared cluster reads the files."""
        from partita.api.verification import check_files_on_cluster  # These import PyArrow, which submission avoids.
        from partita.client.verification import verify_path

        launcher = self._context.launcher
        run_checks = partial(check_files_on_cluster, launcher, None) if launcher.storage else None
        return call_unless_blocked(partial(verify_path, path, run_checks))

    def _check_ownership(self, datasets: Mapping[str, Dataset]) -> None:
        if any(dataset.context is not self._context for dataset in datasets.values()):
            raise UsageError("a dataset belongs to another session, whose macros and functions this one lacks")

    def _read_files(self, function_name: str, paths: Paths, options: Mapping[str, SqlValue]) -> Dataset:
        query = format_reader_query(function_name, paths, options)
        return Dataset(self._context, self._context.catalog.define_query(query, ()))

    def _expand_query(
        self, query: str, positional_datasets: Sequence[Dataset], arguments: Mapping[str, object]
    ) -> tuple[str, list[Dataset]]:
        if not all(isinstance(dataset, Dataset) for dataset in positional_datasets):
            raise UsageError("a positional argument of a query must be a Dataset. Pass values by name.")
        datasets = {str(index): dataset for index, dataset in enumerate(positional_datasets)}
        datasets |= {name: value for name, value in arguments.items() if isinstance(value, Dataset)}
        self._check_ownership(datasets)
        query = _substitute_values(query, arguments)
        view_names: dict[str, str] = {}
        for name in datasets:
            # Under one name, a subquery's table would hide the outer table from a correlated column.
            while datasets[name].definition.view_name in view_names.values():
                datasets[name] = dataclasses.replace(datasets[name], definition=datasets[name].select("*").definition)
            view_names[name] = datasets[name].definition.view_name
        query, used_names = substitute_datasets(extract_query(query), view_names)
        return query, [datasets[name] for name in dict.fromkeys(used_names)]


def _substitute_values(text: str, variables: Mapping[str, object]) -> str:
    """Leaves the placeholders of datasets."""
    values = {name: str(value) for name, value in variables.items() if not isinstance(value, Dataset)}
    substituted_text = substitute_variables(text, values)
    check_variable_names(text, variables)
    return substituted_text


def _choose_bucket_columns(dataset: Dataset) -> tuple[str, ...]:
    """Returns none if the planner refuses to bucket dataset, as for an ORDER BY or a nested key."""
    try:
        if dataset.bucket_columns:
            dataset.explain()
    except UnsupportedQueryError:
        return ()
    return dataset.bucket_columns
