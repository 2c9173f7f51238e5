"""Scenarios that write several versions of one Delta table."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from tools.chaos import workload
from tools.chaos.scenario import Scenario, retry_on_storage_error
from tools.chaos.table_reader import find_latest_version, observe_table, read_version

_STEP_COUNT = 6
_READ_TIMEOUT_SECONDS = 180
_TABLE_OPTIONS = ("--output-format", "delta")
_CONFLICT_ERROR = "another writer committed it first"


class TableScenario(Scenario):
    _observe_output = staticmethod(observe_table)
    _recorded_version_count = 0

    def remove_table(self) -> None:
        """First reads the latest version again, which shows what later faults have done to it."""
        self._recorded_version_count = max(self._recorded_version_count - 1, 0)
        self._record_content()
        super()._remove_files()

    def _remove_files(self) -> None:
        """The table stays until remove_table."""

    def _run_refresh_clean(self) -> None:
        self._run_refresh("refresh_clean")

    def _run_refresh(self, query_name: str | None = None) -> None:
        """Between two refreshes, files are added, removed and replaced, and the threshold may change."""
        query_name = query_name or self._random.choice(["refresh_clean", *workload.REFRESH_SCRIPTS])
        unused_paths = self._list_page_paths()
        self._random.shuffle(unused_paths)
        sources = {f"first-{index}.parquet": unused_paths.pop() for index in range(len(unused_paths) // 2)}
        data_directory = retry_on_storage_error(self._create_input)
        committed_job_id = None
        for step_index in range(_STEP_COUNT):
            retry_on_storage_error(lambda: self._link_pages(sources))
            if committed_job_id:
                self._run_until_known(committed_job_id, "run_new_input", self._run_arguments[committed_job_id])
            min_quality = self._random.choice([0.3, 0.3, 0.4, 0.5])
            expected = self._compute_digest(query_name, list(sources.values()), {"min_quality": min_quality})
            options = [*_TABLE_OPTIONS, "--overwrite", "--var", f"min_quality={min_quality}"]
            options += self._random.choices([[], ["--full-refresh"], ["--purge-deleted"]], [18, 1, 1])[0]
            steps = [self._run_plain, self._run_kill_client, self._run_beside_vacuum]
            run_step = self._random.choice(steps + [self._run_cancel] * (step_index < _STEP_COUNT - 1))
            run_step(query_name=query_name, data_directory=data_directory, options=options, result=expected)
            version_count = self._recorded_version_count
            self._record_content()
            committed_job_id = self.job_ids[-1] if self._recorded_version_count > version_count else None
            name = self._random.choice(sorted(sources))
            unused_paths.insert(0, sources.pop(name))
            sources[self._random.choice([name, f"added-{step_index}.parquet"])] = unused_paths.pop()
        self._run_child("next", "read_table", options=["--var", f"table={self._output_location}"], result=expected)

    def _run_append(self) -> None:
        steps = [self._run_plain, self._run_kill_client, self._run_cancel, self._run_beside_vacuum]
        steps += [self._run_kill_client, self._run_kill_client, self._run_twice, self._run_competing_appends]
        for batch in range(_STEP_COUNT):
            expected = self._compute_digest("append", self._list_page_paths(), {"batch": batch})
            options = [*_TABLE_OPTIONS, "--append", "--var", f"batch={batch}"]
            run_step = self._random.choice(steps if self._recorded_version_count else steps[:-1])
            run_step(query_name="append", options=options, result=expected)
            self._record_content()

    def _run_beside_vacuum(self, **definition: Any) -> None:
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(self._run_plain, **definition)
            while not job.done() and self._recorded_version_count:
                self._run_command("", "vacuum", [self._output_location, "--retention", "0"])
                time.sleep(1)
        job.result()

    def _run_twice(self, **definition: Any) -> None:
        """After a commit, the command is refused without its job id, writes nothing with it, and again with another."""
        job_id, arguments = self._run_plain(**definition)
        self._run_until_known(job_id, "run_changed", [item for item in arguments if item not in ("--job-id", job_id)])
        self._run_until_known(job_id, "run", arguments)
        self._run_plain(**definition)

    def _run_competing_appends(self, **definition: Any) -> None:
        define_job = partial(self._define_job, allowed_error=_CONFLICT_ERROR, **definition)
        self._run_competing_jobs([define_job(), define_job()])

    def _create_input(self) -> Path | str:
        """Returns the data directory whose pages _link_pages sets."""
        self._link_input(self._input_directory)
        return self._input_directory

    def _record_content(self) -> None:
        latest_version = retry_on_storage_error(lambda: find_latest_version(self._output_path))
        versions = range(self._recorded_version_count, latest_version + 1)
        for version in versions:
            deadline = time.monotonic() + _READ_TIMEOUT_SECONDS
            while not (content := read_version(self._output_path, version)).digest and time.monotonic() < deadline:
                time.sleep(1)
            self._history.append_event(content)
        if versions:
            self._recorded_version_count = versions.stop
            self._run_until_known(self.job_ids[-1], "verify", [self._output_location])
