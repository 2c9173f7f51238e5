"""Scenarios that write a Parquet output through the partita command, and record what they send and get."""

import json
import os
import pwd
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
import pyarrow as pa
import pyarrow.parquet as pq

from tools.chaos import workload
from tools.chaos.history import Command, Content, Digest, HistoryWriter, Job
from tools.chaos.reader import (
    compute_shard_hashes,
    find_format_problems,
    find_mode_problems,
    observe_output,
    poll_output,
)

COMMITTED, FAILED, REFUSED, CANCELLED, UNKNOWN = 0, 1, 3, 4, 5
MAX_RESUME_COUNT = 10
Result = TypeVar("Result")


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
    user_names: Sequence[str] = ()
    """Each scenario runs its commands as one of these Unix users, with a random umask. Needs root."""
    cycles_scenarios: bool = False
    """Run all scenario_names in turn, in place of a weighted draw, so that a short load omits none."""


def retry_on_storage_error(operation: Callable[[], Result], attempt_count: int = 100) -> Result:
    for _ in range(attempt_count - 1):
        with suppress(OSError, duckdb.Error):
            return operation()
        time.sleep(1)
    return operation()


class Scenario:
    """The jobs that write one output path. Each scenario takes its jobs to a final state."""

    _observe_output = staticmethod(observe_output)
    _excluded_option_names: Sequence[str] = ()

    def __init__(self, name: str, options: LoadOptions, history: HistoryWriter, script_directory: Path) -> None:
        self.job_ids: list[str] = []
        self._unlisted_job_ids: set[str] = set()
        """The jobs that the cluster does not know by these ids."""
        self._name = name
        self._options = options
        self._history = history
        self._script_directory = script_directory
        self._random = random.Random(f"{name} choices")
        self._user_name = self._random.choice(options.user_names or [None])
        self._umask = self._random.choice([0o002, 0o007, 0o022, 0o027])
        self._output_path = options.work_directory / name / "output"
        self._output_location = str(self._output_path)
        """What the commands get in place of _output_path."""
        self._input_directory = options.work_directory / f"{name}.input"
        self._is_local = False
        self._run_arguments: dict[str, list[str]] = {}

    def run(self, scenario_name: str) -> None:
        self._observe_jobs(getattr(self, f"_run_{scenario_name}"))

    def collect_garbage(self) -> None:
        self._run_until_known("", "gc", [])

    def _observe_jobs(self, run_jobs: Callable[[], None]) -> None:
        if self._options.user_names:
            retry_on_storage_error(self._create_parent_directory)
        with poll_output(self._output_path, self._history, self._observe_output):
            run_jobs()
            self._record_content()
            if self._random.random() < 0.2 and not self._is_local:
                self.collect_garbage()
            # A late attempt or an old driver gets time to disturb the result, and the outcome must not change.
            time.sleep(self._options.typical_job_seconds / 4)
            for job_id in self.job_ids:
                if job_id not in self._unlisted_job_ids and not self._is_local:
                    self._run_until_known(job_id, "wait", [job_id])
                    self._run_until_known(job_id, "status", [job_id])
            if not self._is_local:
                self._run_command("", "list", [])
        self._remove_files()

    def _create_parent_directory(self) -> None:
        self._output_path.parent.mkdir(parents=True, exist_ok=True)
        self._output_path.parent.chmod(0o2775)

    def _remove_files(self) -> None:
        for directory in (self._output_path.parent, self._input_directory):
            shutil.rmtree(directory, ignore_errors=True)

    def _run_child(self, suffix: str, query_name: str, **definition: Any) -> None:
        """Runs one job that has an output path of its own."""
        child = Scenario(f"{self._name}-{suffix}", self._options, self._history, self._script_directory)
        child._observe_jobs(lambda: child._run_plain(query_name, **definition))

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
        self._run_child("next", "chained", options=["--var", f"url_counts={self._output_path}"], result="skewed_join")

    def _run_shared_read(self, priorities: Sequence[int] = (0, 0, 0), delay_seconds: float = 0) -> None:
        """Jobs that read the same texts start delay_seconds apart."""

        def run_job(index: int, query_name: str) -> None:
            time.sleep(index * delay_seconds)
            self._run_child(f"reader{index}", query_name, options=["--priority", str(priorities[index])])

        with ThreadPoolExecutor(len(priorities)) as pool:
            list(pool.map(run_job, range(len(priorities)), ("several_outputs", "clean", "ordered")))

    def _run_preemption(self) -> None:
        self._run_shared_read((-8, 0, 8), self._draw_delay() / 6)

    def _run_bad_file(self) -> None:
        """One file lacks its footer, or has a damaged page header that only the last stage reads."""
        retry_on_storage_error(lambda: self._link_input(self._input_directory))
        page_paths = self._list_page_paths()
        source_path = page_paths.pop(self._random.randrange(1, len(page_paths)))
        content = bytearray(retry_on_storage_error(source_path.read_bytes))
        row_group = pq.read_metadata(pa.BufferReader(content)).row_group(0)
        offset = self._random.choice([len(content) - 64, row_group.column(row_group.num_columns - 1).data_page_offset])
        content[offset : offset + 64] = b"\xff" * 64
        bad_path = self._replace_input_file(source_path.name, content, 0o644)
        self._run_plain(
            "clean",
            data_directory=self._input_directory,
            options=["--max-bad-files", "3"],
            result=self._compute_digest("clean", page_paths, {}),
            bad_files=(str(bad_path),),
        )

    def _run_other_user(self) -> None:
        """Another user can neither cancel the job, nor replace its output, nor read a file without permission."""
        owner_name, other_names = self._user_name, sorted(set(self._options.user_names) - {self._user_name})
        job_id, arguments = self._define_job("host_statistics")
        self._run_until_known(job_id, "submit", arguments)
        for self._user_name in other_names:
            self._run_until_known(job_id, "cancel_foreign", [job_id])
        self._user_name = owner_name
        self._resume_until_final(job_id, self._run_until_known(job_id, "wait", [job_id]))
        for self._user_name in other_names[:1]:
            self._run_plain("host_statistics", options=["--overwrite"], result="refusal")
            retry_on_storage_error(lambda: self._link_input(self._input_directory))
            source_path = self._list_page_paths()[-1]
            self._replace_input_file(source_path.name, retry_on_storage_error(source_path.read_bytes), 0o600)
            self._run_child("private", "clean", data_directory=self._input_directory, result="refusal")
        self._user_name = owner_name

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
        data_directory = self._input_directory
        hidden_path = data_directory / "pages" / "part-00001.parquet"
        retry_on_storage_error(lambda: self._link_input(data_directory))
        job_id, arguments = self._define_job(None, data_directory, str(hidden_path), ["--max-bad-files", "0"])
        self._run_until_known(job_id, "submit", arguments)
        time.sleep(self._draw_delay() / 6)
        retry_on_storage_error(lambda: hidden_path.unlink(missing_ok=True))
        exit_code = self._run_until_known(job_id, "wait", [job_id])
        retry_on_storage_error(lambda: self._link_input(data_directory))
        self._resume_until_final(job_id, exit_code)

    def _run_local(self) -> None:
        """Without --storage, the command runs a cluster of its own, which dies with it."""
        self._is_local = True
        retry_on_storage_error(self._create_parent_directory)
        self._run_kill_client(query_name="clean", options=["--slots", "2"])
        self._record_content()
        self._run_kill_client(query_name=self._draw_single_output_query(), options=["--slots", "2", "--overwrite"])

    def _run_kill_client(self, **definition: Any) -> None:
        """Repeats the command with the same job id, as a workflow scheduler would."""
        job_id, arguments = self._define_job(**definition)
        self._run_command(job_id, "run", arguments, kill_after_seconds=self._draw_delay() * self._random.random())
        exit_code = self._run_until_known(job_id, "run", arguments)
        self._resume_until_final(job_id, exit_code, arguments if self._is_local else None)

    def _run_race(self) -> None:
        self._run_competing_jobs([self._define_job(allowed_error="already exists") for _ in range(2)])

    def _run_competing_jobs(self, jobs: Sequence[tuple[str, list[str]]]) -> None:
        def run_job(job: tuple[str, list[str]]) -> None:
            if self._run_until_known(job[0], "run", job[1]) == FAILED:
                self._run_until_known(job[0], "cancel", [job[0]])

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(run_job, jobs))

    def _run_overwrite(self) -> None:
        """Replacing an output with partition directories must be refused, and must leave it whole."""
        query_name = self._random.choice(self._options.query_names)
        next_query_name = query_name if query_name == "several_outputs" else self._draw_single_output_query()
        self._run_plain(query_name)
        self._record_content()
        is_refused = "PARTITION_BY" in workload.SCRIPTS[query_name]
        self._run_plain(next_query_name, options=["--overwrite"], result="refusal" if is_refused else None)

    def _run_cancel_overwrite(self) -> None:
        """A job that fails or is cancelled must leave the old output whole."""
        self._run_plain("host_statistics")
        self._record_content()
        if self._random.choice([True, False]):
            self._run_cancel(query_name=self._draw_single_output_query(), options=["--overwrite"])
        else:
            self._run_failure(options=["--overwrite"])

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
        data_directory: Path | str | None = None,
        allowed_error: str | None = None,
        options: Sequence[str] = (),
        result: Digest | str | None = None,
        bad_files: tuple[str, ...] = (),
        shard_hashes: tuple[str, ...] = (),
    ) -> tuple[str, list[str]]:
        """Records a new job, and returns its id and the arguments of partita run.

        result is the expected digest, or the name of the query that the job must end like. It defaults to query_name.
        """
        job_id = f"{self._name}-{len(self.job_ids)}"
        self.job_ids.append(job_id)
        query_name = query_name or self._random.choice(self._options.query_names)
        digests = retry_on_storage_error(lambda: workload.read_expected_digests(self._options.data_directory))
        expected = {**digests, "failure": "failure", "refusal": "refusal", "update": "update"}.get(
            result or query_name, result
        )
        options = (*self._draw_options(), *options)
        self._history.append_event(
            Job(job_id, str(self._output_path), query_name, options, expected, allowed_error, bad_files, shard_hashes)
        )
        data_directory = data_directory or self._options.data_directory
        variables = ["--var", f"data={data_directory}", "--var", f"output={self._output_location}"]
        script_path = self._script_directory / f"{query_name}.sql"
        self._run_arguments[job_id] = [str(script_path), "--job-id", job_id, *variables, *options]
        return job_id, self._run_arguments[job_id]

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
            "--max-bad-files": ["3", None],
        }
        drawn = {name: self._random.choice(values) for name, values in choices.items()}
        names = [name for name, value in drawn.items() if value and name not in self._excluded_option_names]
        return [word for name in names for word in (name, drawn[name])]

    def _draw_delay(self) -> float:
        return self._random.uniform(0, 2 * self._options.typical_job_seconds)

    def _draw_single_output_query(self) -> str:
        return self._random.choice(sorted({*self._options.query_names, "clean"} - {"several_outputs"}))

    def _list_page_paths(self) -> list[Path]:
        return retry_on_storage_error(lambda: sorted((self._options.data_directory / "pages").iterdir()))

    def _compute_digest(self, query_name: str, page_paths: Sequence[Path], variables: dict[str, object]) -> Digest:
        variables = {"data": self._options.data_directory, **variables}
        return retry_on_storage_error(lambda: workload.compute_expected_digest(query_name, page_paths, variables))

    def _replace_input_file(self, name: str, content: bytes, mode: int) -> Path:
        """Gives the file to the cluster's user. Reads it back, because a power loss can damage it despite fsync."""
        path = self._input_directory / "pages" / name

        def write_file() -> None:
            path.unlink(missing_ok=True)
            with path.open("wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            os.chown(path, self._options.storage_directory.stat().st_uid, -1)
            path.chmod(mode)
            path.read_bytes()

        retry_on_storage_error(write_file)
        return path

    def _link_input(self, data_directory: Path) -> None:
        """A hard link would set the change time of a file that other jobs are reading, and so fail them."""
        for name in ("pages", "blocklist"):
            (data_directory / name).mkdir(parents=True, exist_ok=True)
            for file_name in os.listdir(self._options.data_directory / name):
                with suppress(FileExistsError):
                    os.symlink(self._options.data_directory / name / file_name, data_directory / name / file_name)

    def _link_pages(self, sources: dict[str, Path]) -> None:
        directory = self._input_directory / "pages"
        for path in list(directory.iterdir()):
            if path.name not in sources or not path.samefile(sources[path.name]):
                path.unlink()
        for name in sources.keys() - os.listdir(directory):
            os.symlink(sources[name], directory / name)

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
            problems = retry_on_storage_error(
                lambda: (*find_format_problems(self._output_path), *find_mode_problems(self._output_path, self._umask))
            )
            shard_hashes = retry_on_storage_error(lambda: compute_shard_hashes(self._output_path))
            self._history.append_event(Content(observation.job_id, digest, problems, shard_hashes))
            self._run_until_known(observation.job_id, "verify", [str(self._output_path)])

    def _run_until_known(self, job_id: str, name: str, arguments: list[str]) -> int:
        while (exit_code := self._run_command(job_id, name, arguments)) == UNKNOWN:
            time.sleep(1)
        if exit_code == REFUSED:
            self._unlisted_job_ids.add(job_id)
        return exit_code

    def _run_command(
        self, job_id: str, name: str, arguments: list[str], kill_after_seconds: float | None = None
    ) -> int:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            command = {
                "submit": ["run", "--detach"],
                "run_changed": ["run"],
                "run_new_input": ["run"],
                "cancel_foreign": ["cancel"],
                "status": ["status", "--json"],
                "list": ["status", "--json"],
                **{word: [word, "--report", str(report_path)] for word in ("run", "wait", "resume")},
            }.get(name, [name])
            is_standalone = name in ("verify", "vacuum") or self._is_local
            # Only the cluster's user can delete the files of a table that was written with umask 022.
            user = pwd.getpwnam(self._user_name) if self._user_name and name != "vacuum" else None
            credentials = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []} if user else {}
            if user:
                os.chown(directory, user.pw_uid, -1)
            storage = [] if is_standalone else ["--storage", str(self._options.storage_directory)]
            started_at = time.time()
            with subprocess.Popen(
                ["partita", *command, *arguments, *storage],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
                umask=self._umask,
                **credentials,
            ) as process:
                timer = threading.Timer(kill_after_seconds or threading.TIMEOUT_MAX, process.kill)
                timer.start()
                output, errors = process.communicate()
                timer.cancel()
            finished_at, exit_code, report = time.time(), process.returncode, None
            if name == "status" and exit_code == 0:
                report, output = json.loads(output), ""
            elif name == "list" and exit_code == 0:
                report, output = {"job_ids": [job["job_id"] for job in json.loads(output)["jobs"]]}, ""
            elif exit_code >= 0 and report_path.exists():
                report = json.loads(report_path.read_bytes())
        message = output[:500] + errors[-2000:]
        self._history.append_event(Command(job_id, name, started_at, finished_at, exit_code, message, report))
        return exit_code
