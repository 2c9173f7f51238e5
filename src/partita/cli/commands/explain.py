"""`partita explain`."""

import argparse

from partita.cli import options
from partita.cli.interrupts import restore_interrupts
from partita.cli.terminal import print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.submission import parse_request
from partita.planner.explain import format_plan
from partita.planner.planner import plan_job


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_script_arguments(parser)


@restore_interrupts()
@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> None:
    request = options.read_request(arguments)
    print_result(format_plan(plan_job(parse_request(request), request.settings, has_state_directory=True).plan))
