"""Traces the executors, driver and client of any Partita tree that has this directory on its PYTHONPATH.

Each process appends JSON lines to a file in $TRACE_DIRECTORY. Storage calls are timed for paths below $TRACE_MOUNT.
"""

import functools
import json
import math
import os
import sys
import threading
import time
from collections import Counter, defaultdict

_CALL_KINDS = {
    **dict.fromkeys(("pread", "preadv"), "read"),
    **dict.fromkeys(("stat", "fstat"), "stat"),
    **{name: name for name in ("write", "fsync", "link", "close")},
}
_NEW_FILE_KINDS = {"open": "create", "fsync": "fsync"}
_BUCKETS_PER_OCTAVE = 8


def _open_trace(role):
    path = f"{os.environ['TRACE_DIRECTORY']}/{os.getpid()}.{role}"
    descriptor, write = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.write
    return lambda *record: write(descriptor, json.dumps([time.time(), *record]).encode() + b"\n")


def _time_storage_calls(histograms):
    """histograms counts each kind's calls by their rounded seconds, which include the wait for the GIL."""
    import subprocess

    mount_point, descriptors = os.environ["TRACE_MOUNT"], {}

    def is_remote(target, options):
        if isinstance(target, int):
            return target in descriptors
        if os.path.isabs(target):
            return os.fsdecode(target).startswith(mount_point)
        return options.get("dir_fd", options.get("src_dir_fd")) in descriptors

    def wrap_call(function, kind):
        @functools.wraps(function)
        def call(target, *arguments, **options):
            if kind != "checksum query" and not is_remote(target, options):
                result = function(target, *arguments, **options)
                descriptors.pop(result if kind == "open" else None, None)  # A file object may have closed it.
                return result
            flags = arguments[0] if kind == "open" else descriptors[target] if kind == "fsync" else 0
            name = _NEW_FILE_KINDS[kind] if flags & os.O_CREAT else kind.replace("fsync", "fsync of a directory")
            if kind == "close":
                del descriptors[target]
            started_at = time.perf_counter()
            try:
                result = function(target, *arguments, **options)
            finally:
                bucket = round(math.log2(time.perf_counter() - started_at) * _BUCKETS_PER_OCTAVE)
                histograms[name][f"{2 ** (bucket / _BUCKETS_PER_OCTAVE):.3g}"] += 1
            if kind == "open":
                descriptors[result] = flags
            return result

        return call

    for name, kind in (_CALL_KINDS | {"open": "open"}).items():
        setattr(os, name, wrap_call(getattr(os, name), kind))
    subprocess.run = wrap_call(subprocess.run, "checksum query")


def _trace_executor():
    import msgspec

    from partita.worker.attempt import AttemptRunner

    add_record, run_attempt, histograms = _open_trace("executor"), AttemptRunner.run_attempt, defaultdict(Counter)
    _time_storage_calls(histograms)

    def run_traced_attempt(runner, request):
        attempt, cpu_seconds = request.assignment.attempt, sum(os.times()[:4])
        add_record("start", {"id": attempt.attempt_id, "task": attempt.task_id})
        report = run_attempt(runner, request)
        record, fields = getattr(report, "record", None), {"cpu_seconds": sum(os.times()[:4]) - cpu_seconds}
        if getattr(record, "attempt_id", None) == attempt.attempt_id:
            metrics = msgspec.structs.asdict(record.result.metrics)
            size_names = ("input_bytes", "shuffle_read_bytes", "shuffle_write_bytes", "output_bytes")
            fields |= {"has_won": True, "bytes": sum(metrics[name] for name in size_names)}
        add_record("end", fields, {kind: dict(histograms.pop(kind)) for kind in list(histograms)})
        return report

    AttemptRunner.run_attempt = run_traced_attempt


def _trace_driver():
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from partita.scheduler import commands, events
    from partita.scheduler.scheduler import Scheduler

    add_record, handle_event = _open_trace("driver"), Scheduler.handle

    def handle_traced_event(scheduler, event, *arguments, **options):
        started_at = time.perf_counter()
        result = handle_event(scheduler, event, *arguments, **options)
        seconds, records = time.perf_counter() - started_at, []
        if isinstance(event, events.AttemptFinished | events.AttemptFailed):
            records.append(["report", event.attempt_id, getattr(getattr(event, "failure", None), "kind", None)])
        elif isinstance(event, events.StorageEvent | events.Computed):
            records.append(["result", id(event.command)])
        for command in result:
            if isinstance(command, commands.StartAttempt):
                attempt, is_queued = command.assignment.attempt, command.job_slot_count > 0
                records.append(["dispatch", attempt.attempt_id, attempt.slot_count, is_queued])
            elif isinstance(command, commands.StorageCommand | commands.Compute):
                records.append(["command", id(command), type(command).__name__])
        if records or seconds > 0.001:
            add_record(round(seconds, 5), records)
        return result

    Scheduler.handle = handle_traced_event


def _trace_client():
    """Records each change of the main thread's innermost module of Partita."""
    add_record, thread_id = _open_trace("client"), threading.get_ident()

    def find_module():
        frame = sys._current_frames().get(thread_id)
        while frame and not (name := frame.f_globals.get("__name__", "")).startswith(("partita.", "importlib")):
            frame = frame.f_back
        return name if frame else "importlib"

    def record_modules(previous_name=None):
        while True:
            if (name := find_module()) != previous_name:
                add_record(previous_name := name)
            time.sleep(0.02)

    threading.Thread(target=record_modules, daemon=True).start()


if "partita.worker.fork_server" in sys.orig_argv:
    os.register_at_fork(after_in_child=_trace_executor)
elif "partita" in sys.orig_argv and "driver" in sys.orig_argv:
    _trace_driver()
elif "partita" in sys.orig_argv and "run" in sys.orig_argv:
    _trace_client()
