"""`partita logs`. Reads only storage, so it needs no driver."""

import argparse

from partita.cli import options
from partita.cli.terminal import format_json, format_time, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import open_storage
from partita.model.job import (
    Cancellation,
    CommitIntent,
    Expiration,
    Failure,
    Published,
    Resumption,
    RunDecision,
    UnknownOutcome,
)
from partita.storage.job_store import JobStore
from partita.storage.reports import read_logs


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_job_arguments(parser)


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> None:
    store = JobStore(open_storage(arguments.storage), arguments.job_id)
    spec = store.read_spec()
    decisions = store.read_history().decisions
    logs = read_logs(store)
    if arguments.json:
        print_result(format_json({"job": spec, "decisions": decisions, "logs": logs}))
        return
    print_result(f"{format_time(spec.submitted_at)} submitted by {spec.user} with output {spec.output_path}")
    for decision in decisions:
        print_result(f"{format_time(decision.decided_at)} {_describe_decision(decision)}")
    for name, text in logs.items():
        print_result(f"\n== {name}\n{text.rstrip()}")


def _describe_decision(decision: RunDecision) -> str:
    match decision:
        case CommitIntent():
            return "commit decided"
        case Published():
            return "output published"
        case UnknownOutcome():
            return f"outcome unknown: {decision.message}"
        case Failure():
            return f"failed: {decision.message}"
        case Cancellation():
            return f"cancelled by {decision.user}"
        case Resumption():
            return f"resumed by {decision.user}"
        case Expiration():
            return "saved work removed"
