"""`partita sql`. Imports that take time come after the start of the local cluster, so that the two overlap."""

import argparse
import json
import re
import sys
from collections.abc import Iterable
from contextlib import ExitStack, closing

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.interrupts import defer_interrupts, restore_interrupts
from partita.cli.terminal import print_message, print_result
from partita.client.local_cluster import LocalCluster
from partita.control.arguments import parse_positive_integer

_STRING_OR_NON_FINITE = re.compile(r'"(?:[^"\\]+|\\.)*+"|(NaN|-?Infinity)')
_NON_ASCII = re.compile(r"[^ -~]+")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "query", metavar="QUERY", help="a SELECT or DESCRIBE, after any other statements of a script; - for stdin"
    )
    options.add_storage_option(parser, is_required=False)
    options.add_definition_options(parser)
    parser.add_argument(
        "--max-rows", metavar="N", type=parse_positive_integer, help="rows to print (default: 40; all with --json)"
    )
    parser.add_argument(
        "--max-width", metavar="N", type=parse_positive_integer, help="width of a table's column (default: 60)"
    )
    options.add_priority_option(parser)
    options.add_max_bad_files_option(parser, default=0)
    options.add_json_option(parser)
    options.add_cluster_size_options(parser)


def run_command(arguments: argparse.Namespace) -> ExitCode:
    options.refuse_cluster_size(arguments)
    with ExitStack() as stack:
        cluster = arguments.storage or stack.enter_context(LocalCluster(options.get_cluster_size(arguments)))
        with defer_interrupts():
            from partita.api import query_results
            from partita.api.job import JobCancelledError, JobFailedError, JobLauncher
            from partita.cli.progress import open_progress_display
            from partita.client.request import JobRequest
            from partita.duckdb_adapter.query_scripts import ends_with_describe, format_query_script
            from partita.model.settings import JobSettings

        text, functions = options.apply_definitions(
            sys.stdin.read() if arguments.query == "-" else arguments.query, arguments
        )
        max_rows = arguments.max_rows or query_results.DEFAULT_MAX_ROWS
        row_limit = arguments.max_rows if arguments.json else max_rows + 1  # The last shows whether there are more.

        def build_request(path: str) -> JobRequest:
            return JobRequest(
                format_query_script(text, path, row_limit),
                JobSettings(),
                priority=arguments.priority,
                functions=functions,
                max_bad_files=arguments.max_bad_files,
            )

        launcher = stack.enter_context(closing(JobLauncher(cluster)))
        try:
            with restore_interrupts(), open_progress_display() as display:
                result = stack.enter_context(query_results.run_query(launcher, build_request, display.show_status))
        except (JobFailedError, JobCancelledError) as error:
            print_message(f"error: {type(error)(error.status)}")  # The message of error names Python parameters.
            return ExitCode.FAILED if isinstance(error, JobFailedError) else ExitCode.CANCELLED
        for path, defect in result.status.skipped_files.items():
            print_message(f"warning: skipped the input file {path}: {defect}")
        if error_count := result.status.function_error_count:
            print_message(f"warning: {error_count:,} function calls failed and returned NULL")
        if ends_with_describe(text):
            result = result.describe_columns()
            max_rows = arguments.max_rows or result.row_count
        if arguments.json:
            _print_json_array(result.read_lines())
        else:
            max_width = arguments.max_width or query_results.DEFAULT_MAX_WIDTH
            print_result(query_results.format_result(result, max_rows, max_width))
    return ExitCode.SUCCESS


def _print_json_array(lines: Iterable[str]) -> None:
    """Prints printable ASCII, as format_json does. JSON has no NaN or Infinity, so they become strings."""
    separator = "\n"
    sys.stdout.write("[")
    for line in lines:
        text = line
        if "NaN" in text or "Infinity" in text:
            text = _STRING_OR_NON_FINITE.sub(lambda match: f'"{match[1]}"' if match[1] else match[0], text)
        sys.stdout.write(separator + _NON_ASCII.sub(lambda match: json.dumps(match[0])[1:-1], text))
        separator = ",\n"
    sys.stdout.write("\n]\n")
