"""The load client: runs scenarios through the partita command, several at a time, and records the history."""

import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import duckdb

from tools.chaos import workload
from tools.chaos.history import Command, Content, HistoryWriter, Job, UncleanedJobs
from tools.chaos.reader import find_format_problems, observe_output, poll_output

COMMITTED, FAILED, REFUSED, CANCELLED, UNKNOWN = 0, 1, 3, 4, 5
MAX_RESUME_COUNT = 10
SCENARIO_WEIGHTS = {
    "plain": 7,
    "cancel": 3,
    "resume": 2,
    "kill_client": 2,
    "race": 1,
    "overwrite": 1,
    "cancel_overwrite": 1,
    "poll_status": 1,
    "repeat": 1,
    "chain": 1,
    "local": 1,
    "failure": 1,
    "refusal": 1,
}
Result = TypeVar("Result")
_MAX_BACKUP_SECONDS = 660
"""A replaced output is kept for 10 minutes, and gc may have started a minute ago."""


@dataclass(frozen=True)
class LoadOptions:
    storage_directory: Path
    data_directory: Path
    work_directory: Path
    """Holds the outputs. Must be on the storage directory's file system."""
    name: str
    """Prefix of the job ids, and the random seed."""
    duration_seconds: float
    concurrency: int
    typical_job_seconds: float
    """Cancels and client kills happen within twice this time, so that some of them race with the commit."""
    query_names: Sequence[str]
    scenario_names: Sequence[str]
    use_defaults: bool
    """Pass no planning options, in place of random ones."""


def run_load(options: LoadOptions, history: HistoryWriter, script_directory: Path) -> None:
    """Starts scenarios for duration_seconds, and returns when all have finished."""
    workload.write_scripts(script_directory)
    deadline = time.monotonic() + options.duration_seconds
    job_ids: list[str] = []

    def run_scenarios(client_index: int) -> None:
        scenario_index = 0
        while time.monotonic() < deadline:
            scenario = Scenario(f"{options.name}-{client_index}-{scenario_index}", options, history, script_directory)
            scenario.run()
            job_ids.extend(scenario.job_ids)
            scenario_index += 1

    with ThreadPoolExecutor(options.concurrency) as pool:
        list(pool.map(run_scenarios, range(options.concurrency)))
    Scenario(options.name, options, history, script_directory).collect_garbage()
    history.append_event(
        UncleanedJobs(retry_on_storage_error(lambda: _find_uncleaned_jobs(options.storage_directory, job_ids)))
    )


def _find_uncleaned_jobs(storage_directory: Path, job_ids: Sequence[str]) -> tuple[str, ...]:
    names = os.listdir(storage_directory)

    def has_overdue_backup(job_id: str) -> bool:
        directory = storage_directory / "jobs" / job_id
        decided_at = max((path.stat().st_mtime for path in directory.glob("decision-*")), default=0)
        return any(directory.glob("replaced-*/*.parquet")) and time.time() - decided_at > _MAX_BACKUP_SECONDS

    return tuple(job_id for job_id in job_ids if f"work-{job_id}" in names or has_overdue_backup(job_id))


def retry_on_storage_error(operation: Callable[[], Result], attempt_count: int = 100) -> Result:
    for _ in range(attempt_count - 1):
        with suppress(OSError, duckdb.IOException):
            return operation()
        time.sleep(1)
    return operation()


class Scenario:
    """The jobs that write one output path. Each scenario takes its jobs to a final state."""

    def __init__(self, name: str, options: LoadOptions, history: HistoryWriter, script_directory: Path) -> None:
        self.job_ids: list[str] = []
        self._refused_job_ids: set[str] = set()
        self._name = name
        self._options = options
        self._history = history
        self._script_directory = script_directory
        self._random = random.Random(name)
        self._output_path = options.work_directory / name / "output"
        self._is_local = False

    def run(self) -> None:
        names = self._options.scenario_names
        [scenario_name] = self._random.choices(names, [SCENARIO_WEIGHTS[name] for name in names])
        self._observe_jobs(getattr(self, f"_run_{scenario_name}"))

    def collect_garbage(self) -> None:
        self._run_until_known("", "gc", [])

    def _observe_jobs(self, run_jobs: Callable[[], None]) -> None:
        with poll_output(self._output_path, self._history):
            run_jobs()
            self._record_content()
            if self._random.random() < 0.2 and not self._is_local:
                self.collect_garbage()
            # A late attempt or an old driver gets time to disturb the result, and the outcome must not change.
            time.sleep(self._options.typical_job_seconds / 4)
            for job_id in self.job_ids:
                if job_id not in self._refused_job_ids and not self._is_local:
                    self._run_until_known(job_id, "wait", [job_id])
                    self._run_until_known(job_id, "status", [job_id])
        shutil.rmtree(self._output_path.parent, ignore_errors=True)

    def _run_plain(self, query_name: str | None = None, **definition: Any) -> tuple[str, list[str]]:
        job_id, arguments = self._define_job(query_name, **definition)
        self._resume_until_final(job_id, self._run_until_known(job_id, "run", arguments))
        return job_id, arguments

    def _run_poll_status(self) -> None:
        job_id, arguments = self._define_job()
        self._run_until_known(job_id, "submit", arguments)
        with ThreadPoolExecutor(1) as pool:
            waiter = pool.submit(self._run_until_known, job_id, "wait", [job_id])
            while not waiter.done():
                self._run_until_known(job_id, "status", [job_id])
                time.sleep(0.5)
        self._resume_until_final(job_id, waiter.result())

    def _run_repeat(self) -> None:
        """No later command with the id of a committed job may change it."""
        job_id, arguments = self._run_plain()
        self._run_until_known(job_id, "run", arguments)
        self._run_until_known(job_id, "run_changed", [*arguments, "--buckets", "3"])
        self._run_until_known(job_id, "cancel", [job_id])
        self._run_until_known(job_id, "resume", [job_id])

    def _run_chain(self) -> None:
        """A second job joins the bucketed output of the first as soon as that is reported committed."""
        self._run_plain("url_counts", options=["--bucket-output-by", "url_key"])
        consumer = Scenario(f"{self._name}-next", self._options, self._history, self._script_directory)
        options = ["--var", f"url_counts={self._output_path}"]
        consumer._observe_jobs(lambda: consumer._run_plain("chained", options=options, result_name="skewed_join"))

    def _run_cancel(self, **definition: Any) -> None:
        job_id, arguments = self._define_job(**definition)
        self._run_until_known(job_id, "submit", arguments)
        with ThreadPoolExecutor(1) as pool:
            waiter = pool.submit(self._run_until_known, job_id, "wait", [job_id])
            time.sleep(self._draw_delay())
            self._run_until_known(job_id, "cancel", [job_id])
            waiter.result()
        self._resume_until_final(job_id, self._run_until_known(job_id, "run", arguments))

    def _run_resume(self) -> None:
        """Hides an input file after submission, which fails the job unless it has already been read."""
        data_directory = self._output_path.parent.with_suffix(".input")
        hidden_path = data_directory / "pages" / "part-00001.parquet"
        retry_on_storage_error(lambda: self._link_input(data_directory))
        job_id, arguments = self._define_job(data_directory=data_directory, allowed_error=str(hidden_path))
        self._run_until_known(job_id, "submit", arguments)
        time.sleep(self._draw_delay() / 6)
        retry_on_storage_error(lambda: hidden_path.unlink(missing_ok=True))
        exit_code = self._run_until_known(job_id, "wait", [job_id])
        retry_on_storage_error(lambda: self._link_input(data_directory))
        self._resume_until_final(job_id, exit_code)
        shutil.rmtree(data_directory, ignore_errors=True)

    def _run_local(self) -> None:
        """Without --storage, the command runs a cluster of its own, which dies with it."""
        self._is_local = True
        retry_on_storage_error(lambda: self._output_path.parent.mkdir(parents=True, exist_ok=True))
        self._run_kill_client(query_name="clean", options=["--slots", "2"])
        self._record_content()
        self._run_kill_client(options=["--slots", "2", "--overwrite"])

    def _run_kill_client(self, **definition: Any) -> None:
        """Repeats the command with the same job id, as a workflow scheduler would."""
        job_id, arguments = self._define_job(**definition)
        self._run_command(job_id, "run", arguments, kill_after_seconds=self._draw_delay() * self._random.random())
        exit_code = self._run_until_known(job_id, "run", arguments)
        self._resume_until_final(job_id, exit_code, arguments if self._is_local else None)

    def _run_race(self) -> None:
        def run_job(job: tuple[str, list[str]]) -> None:
            if self._run_until_known(job[0], "run", job[1]) == FAILED:
                self._run_until_known(job[0], "cancel", [job[0]])

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(run_job, [self._define_job(allowed_error="already exists") for _ in range(2)]))

    def _run_overwrite(self) -> None:
        """Replacing an output with partition directories must be refused, and must leave it whole."""
        query_name = self._random.choice(self._options.query_names)
        self._run_plain(query_name)
        self._record_content()
        is_refused = "PARTITION_BY" in workload.SCRIPTS[query_name]
        self._run_plain(options=["--overwrite"], result_name="refusal" if is_refused else None)

    def _run_cancel_overwrite(self) -> None:
        """A job that fails or is cancelled must leave the old output whole."""
        self._run_plain("host_statistics")
        self._record_content()
        self._random.choice([self._run_cancel, self._run_failure])(options=["--overwrite"])

    def _run_failure(self, **definition: Any) -> None:
        job_id, arguments = self._define_job("failure", **definition)
        self._run_until_known(job_id, "run", arguments)
        self._run_until_known(job_id, "cancel", [job_id])

    def _run_refusal(self) -> None:
        job_id, arguments = self._define_job("refusal")
        self._run_until_known(job_id, "run", arguments)

    def _define_job(
        self,
        query_name: str | None = None,
        data_directory: Path | None = None,
        allowed_error: str | None = None,
        options: Sequence[str] = (),
        result_name: str | None = None,
    ) -> tuple[str, list[str]]:
        """Records a new job, and returns its id and the arguments of partita run.

        The job must end as the query result_name does, which defaults to query_name.
        """
        job_id = f"{self._name}-{len(self.job_ids)}"
        self.job_ids.append(job_id)
        query_name = query_name or self._random.choice(self._options.query_names)
        digests = retry_on_storage_error(lambda: workload.read_expected_digests(self._options.data_directory))
        expected = {**digests, "failure": "failure", "refusal": "refusal"}[result_name or query_name]
        options = (*self._draw_options(), *options)
        self._history.append_event(Job(job_id, str(self._output_path), query_name, options, expected, allowed_error))
        data_directory = data_directory or self._options.data_directory
        variables = ["--var", f"data={data_directory}", "--var", f"output={self._output_path}"]
        return job_id, [str(self._script_directory / f"{query_name}.sql"), "--job-id", job_id, *variables, *options]

    def _draw_options(self) -> list[str]:
        if self._options.use_defaults:
            return []
        choices = {
            "--late-materialization": ["on", "off", None],
            "--buckets": ["7", "64", None, None],
            "--task-size": ["8MB", "32MB", None],
            "--broadcast-limit": ["0", None],
            "--shuffle-compression": ["none", "fast", None, None],
            "--priority": ["-2", "2", None, None],
            "--stall-timeout": ["10s", None, None],
        }
        drawn = {name: self._random.choice(values) for name, values in choices.items()}
        return [word for name, value in drawn.items() if value for word in (name, value)]

    def _draw_delay(self) -> float:
        return self._random.uniform(0, 2 * self._options.typical_job_seconds)

    def _link_input(self, data_directory: Path) -> None:
        for name in ("pages", "blocklist"):
            (data_directory / name).mkdir(parents=True, exist_ok=True)
            for file_name in os.listdir(self._options.data_directory / name):
                with suppress(FileExistsError):
                    os.link(self._options.data_directory / name / file_name, data_directory / name / file_name)

    def _resume_until_final(self, job_id: str, exit_code: int, run_arguments: list[str] | None = None) -> None:
        """With run_arguments, repeats partita run, which is how a local run resumes."""
        name, arguments = ("run", run_arguments) if run_arguments else ("resume", [job_id])
        for _ in range(MAX_RESUME_COUNT):
            if exit_code != FAILED:
                return
            exit_code = self._run_until_known(job_id, name, arguments)

    def _record_content(self) -> None:
        while (observation := observe_output(self._output_path)).result == "error":
            time.sleep(1)
        if observation.result != "absent":
            digest = retry_on_storage_error(lambda: workload.compute_output_digest(self._output_path))
            problems = retry_on_storage_error(lambda: tuple(find_format_problems(self._output_path)))
            self._history.append_event(Content(observation.job_id, digest, problems))
            self._run_until_known(observation.job_id, "verify", [str(self._output_path)])

    def _run_until_known(self, job_id: str, name: str, arguments: list[str]) -> int:
        while (exit_code := self._run_command(job_id, name, arguments)) == UNKNOWN:
            time.sleep(1)
        if exit_code == REFUSED:
            self._refused_job_ids.add(job_id)
        return exit_code

    def _run_command(
        self, job_id: str, name: str, arguments: list[str], kill_after_seconds: float | None = None
    ) -> int:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            command = {
                "submit": ["run", "--detach"],
                "run_changed": ["run"],
                "status": ["status", "--json"],
                **{word: [word, "--report", str(report_path)] for word in ("run", "wait", "resume")},
            }.get(name, [name])
            storage = [] if name == "verify" or self._is_local else ["--storage", str(self._options.storage_directory)]
            started_at = time.time()
            with subprocess.Popen(
                ["partita", *command, *arguments, *storage], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
            ) as process:
                timer = threading.Timer(kill_after_seconds or threading.TIMEOUT_MAX, process.kill)
                timer.start()
                output, errors = process.communicate()
                timer.cancel()
            finished_at, exit_code, report = time.time(), process.returncode, None
            if name == "status" and exit_code == 0:
                report, output = json.loads(output), ""
            elif exit_code >= 0 and report_path.exists():
                report = json.loads(report_path.read_bytes())
        message = (output + errors)[-2000:]
        self._history.append_event(Command(job_id, name, started_at, finished_at, exit_code, message, report))
        return exit_code
