"""Options that several commands share."""

import argparse
import os
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any, TypeVar

from partita.control.arguments import STORAGE_VARIABLE, parse_positive_integer, parse_storage_directory
from partita.model.errors import UsageError
from partita.model.units import parse_duration, parse_size

if TYPE_CHECKING:
    from partita.client.local_cluster import ClusterSize
    from partita.client.request import JobRequest
    from partita.model.functions import PythonFunction

Value = TypeVar("Value")


def _create_argument_type(parse: Callable[[str], Value]) -> Callable[[str], Value]:
    """argparse shows the message of ArgumentTypeError, with the option's name."""

    def parse_argument(text: str) -> Value:
        try:
            return parse(text)
        except UsageError as error:
            raise argparse.ArgumentTypeError(str(error)) from error

    return parse_argument


parse_size_argument = _create_argument_type(parse_size)
parse_duration_argument = _create_argument_type(parse_duration)


def add_storage_option(parser: argparse.ArgumentParser, *, is_required: bool = True) -> None:
    default = os.environ.get(STORAGE_VARIABLE) or None
    parser.add_argument(
        "--storage",
        metavar="DIR",
        type=parse_storage_directory,
        default=default,
        required=is_required and default is None,
        help=f"the cluster's storage directory (default: ${STORAGE_VARIABLE})",
    )


def add_json_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print the result as JSON")


def add_job_arguments(parser: argparse.ArgumentParser, *, is_required: bool = True) -> None:
    parser.add_argument("job_id", metavar="JOB_ID", nargs=None if is_required else "?")
    add_storage_option(parser)
    add_json_option(parser)


def add_report_option(parser: argparse._ActionsContainer) -> None:
    parser.add_argument(
        "--report", metavar="FILE", type=_parse_report_path, help="write the job's final status to FILE as JSON"
    )


def add_detach_option(parser: argparse._ActionsContainer) -> None:
    parser.add_argument("--detach", action="store_true", help="print the job id and return without waiting")


def add_max_bad_files_option(parser: argparse.ArgumentParser, default: int | None) -> None:
    parser.add_argument(
        "--max-bad-files",
        metavar="N",
        type=int,
        default=default,
        help="skip up to N damaged or missing input files as a whole, and list them "
        f"(default: {'as in the previous run' if default is None else default})",
    )


def add_priority_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--priority", metavar="N", type=int, default=0, help="-16 to 16; each step doubles the job's share of the slots"
    )


def add_definition_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--var",
        metavar="NAME=VALUE",
        type=_parse_variable,
        action="append",
        default=[],
        help="replace {NAME} in the script; repeatable",
    )
    parser.add_argument("--functions", metavar="FILE.py", help="a Python module whose functions the script may call")


def add_script_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("script", metavar="JOB.sql", help="settings, macros, views, tables and variables, then COPY")
    add_definition_options(parser)
    group = parser.add_argument_group("output options")
    group.add_argument(
        "--output-format",
        choices=("parquet", "delta"),
        type=str.lower,
        default="parquet",
        help="a directory of files in the FORMAT of COPY (default), or a Delta table",
    )
    for name, description in {
        "--overwrite": "replace an existing Partita output on commit; refresh a Delta table",
        "--append": "add the rows to a Delta table",
        "--full-refresh": "reuse no row of the Delta table",
        "--purge-deleted": "rewrite every file of the Delta table that has deleted rows",
    }.items():
        group.add_argument(name, action="store_true", help=description)
    group.add_argument(
        "--max-deleted-rows",
        metavar="PERCENT",
        type=_parse_percentage,
        help="fail instead of committing a version that deletes more of the Delta table's rows, such as 5%%",
    )
    parser.add_argument(
        "--sample-files",
        metavar="PERCENT",
        type=lambda text: _parse_percentage(text) / 100,
        help="try the job on this share of the files of its largest input, such as 0.1%%",
    )
    group = parser.add_argument_group("plan options (the defaults need no tuning)")
    group.add_argument("--buckets", metavar="N", type=int, help="buckets of each hash exchange, 1 to 65536")
    group.add_argument("--task-size", metavar="SIZE", type=parse_size_argument, help="input bytes of each scan task")
    group.add_argument(
        "--broadcast-limit", metavar="SIZE", type=parse_size_argument, help="largest join input to broadcast; 0: none"
    )
    group.add_argument(
        "--late-materialization",
        choices=("auto", "on", "off"),
        default="auto",
        help="exchange keys and row positions instead of whole rows",
    )
    group.add_argument(
        "--shuffle-compression",
        choices=("auto", "none", "fast", "zstd"),
        default="auto",
        help="codec of exchange files; auto: fast on a local disk, else zstd",
    )
    group.add_argument("--no-state", action="store_true", help="neither read nor write the cluster's retained state")
    group.add_argument(
        "--bucket-output-by",
        metavar="COLUMNS",
        type=_parse_column_names,
        default=(),
        help="hash-bucket the output by these comma-separated columns",
    )
    group.add_argument("--shards", metavar="N", type=int, help="write exactly N files with equal row counts")
    group.add_argument(
        "--shuffle-seed",
        metavar="S",
        type=int,
        help="shuffle the rows of the shards (default: ORDER BY, or else seed 0)",
    )


def add_cluster_size_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("cluster on this machine (default: all permitted cores and most of the memory)")
    group.add_argument("--workers", metavar="N", type=parse_positive_integer, help="worker processes (default: 1)")
    group.add_argument("--slots", metavar="N", type=parse_positive_integer, help="concurrent tasks of each worker")
    group.add_argument("--task-memory", metavar="SIZE", type=parse_size_argument, help="memory limit of each task")


def get_cluster_size(arguments: argparse.Namespace) -> "ClusterSize":
    from partita.client.local_cluster import ClusterSize

    return ClusterSize(arguments.workers or 1, arguments.slots, arguments.task_memory)


def refuse_cluster_size(arguments: argparse.Namespace) -> None:
    """Raises UsageError if the options of add_cluster_size_options are given for a shared cluster."""
    if arguments.storage is not None and (arguments.workers, arguments.slots, arguments.task_memory) != (None,) * 3:
        raise UsageError(
            f"--workers, --slots and --task-memory size a local cluster, but the job goes to the cluster of "
            f"{arguments.storage}. Give them to `partita cluster start` or `partita worker`."
        )


def apply_definitions(text: str, arguments: argparse.Namespace) -> "tuple[str, tuple[PythonFunction, ...]]":
    """Returns the script and the functions that the options of add_definition_options give. Imports DuckDB."""
    from pathlib import Path

    from partita.duckdb_adapter.variables import check_variable_names, substitute_variables

    variables = dict(arguments.var)
    if conflicts := [name for name, value in arguments.var if variables[name] != value]:
        raise UsageError(f"--var {conflicts[0]} has two different values: give it once")
    script = substitute_variables(text, variables)
    check_variable_names(text, variables)
    if arguments.functions is None:
        return script, ()
    from partita.api.function_file import load_functions

    return script, load_functions(Path(arguments.functions), script)


def read_request(arguments: argparse.Namespace, **fields: Any) -> "JobRequest":
    """Builds the request from the options of add_script_arguments and further JobRequest fields. Imports DuckDB."""
    from pathlib import Path

    from partita.client.request import JobRequest
    from partita.duckdb_adapter.script import read_script_file
    from partita.model.settings import JobSettings
    from partita.model.table import build_table_options

    settings = JobSettings(
        bucket_count=arguments.buckets,
        task_size_bytes=arguments.task_size,
        broadcast_limit_bytes=arguments.broadcast_limit,
        late_materialization=arguments.late_materialization,
        shuffle_compression=arguments.shuffle_compression,
        bucket_output_by=arguments.bucket_output_by,
        shard_count=arguments.shards,
        uses_state=not arguments.no_state,
        shuffle_seed=arguments.shuffle_seed,
        sampled_file_share=arguments.sample_files,
        table=build_table_options(
            arguments.output_format,
            arguments.max_deleted_rows,
            append=arguments.append,
            full_refresh=arguments.full_refresh,
            purge_deleted=arguments.purge_deleted,
        ),
    )
    script, functions = apply_definitions(read_script_file(Path(arguments.script)), arguments)
    return JobRequest(script, settings, overwrite=arguments.overwrite, functions=functions, **fields)


def _parse_report_path(text: str) -> str:
    """Checked before the job runs, which may take hours."""
    directory = os.path.dirname(os.path.abspath(text))
    if os.path.isdir(text) or not os.access(text if os.path.exists(text) else directory, os.W_OK):
        raise argparse.ArgumentTypeError(f"cannot write {text}: name a file in an existing, writable directory")
    return text


def _parse_percentage(text: str) -> float:
    with suppress(ValueError):
        if text.endswith("%"):
            return float(text[:-1])
    raise argparse.ArgumentTypeError(f"{text!r} is not a percentage: write a number and a percent sign")


def _parse_variable(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} has no value: write NAME=VALUE")
    return name, value


def _parse_column_names(text: str) -> tuple[str, ...]:
    """A name that contains a comma is written in double quotes, as in SQL."""
    import csv

    names = tuple(name.strip() for name in next(csv.reader([text], skipinitialspace=True), []))
    if not names or not all(names):
        raise argparse.ArgumentTypeError(f"{text!r} is not a comma-separated list of column names")
    return names
