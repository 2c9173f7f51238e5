"""Scenarios for pipelines, shards, Python functions, prefixes and the compare-and-swap commit."""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from benchmarks.pipeline import run_in_duckdb
from tools.chaos import workload
from tools.chaos.history import Digest, FunctionCalls, WriterList
from tools.chaos.reader import compute_shard_hashes, list_file_sizes
from tools.chaos.scenario import Scenario, retry_on_storage_error

MECHANISM_SCENARIO_NAMES = (
    *("pipeline", "shards", "recursion", "cached", "slow", "large_scan", "groups"),
    *("overwrite_conflict", "update"),
)
_ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
_SHARD_OPTIONS = {
    "pipeline": (
        "--shards",
        "5",
        "--shuffle-seed",
        "1",
        f"--functions={_ROOT_DIRECTORY}/examples/pipeline_functions.py",
    ),
    "clean_shards": ("--shards", "7", "--shuffle-seed", "2"),
}
_PREEMPTION_INTERVAL_SECONDS = 20
_SLEEP_FUNCTION = """import time

def sleep_in_python(milliseconds: int) -> int | None:
    time.sleep(milliseconds / 1000)
"""
_GATE_FUNCTION = """import os, time

def wait_for_gate(value: int) -> int:
    while not os.path.exists("{directory}/gate"):
        time.sleep(0.1)
    return value
"""
_CACHED_FUNCTION = """import hashlib, partita, pyarrow

@partita.declare_function(["VARCHAR"], "BIGINT", kind="arrow", version="{version}", cache=True)
def score(urls):
    with open("{directory}/version") as version_file, open("{directory}/calls", "a") as call_file:
        version = version_file.read()
        call_file.write("." * len(urls))
    return pyarrow.array([int(hashlib.md5((url + version).encode()).hexdigest()[:12], 16) for url in urls.to_pylist()])
"""
"""Its code is the same for all versions, so only the version argument can keep their results apart."""


def generate_data(data_directory: Path, file_count: int, rows_per_file: int, seed: int) -> None:
    """Writes the crawl, the other inputs of these scenarios, and the expected results."""

    def run_generator(module: str, name: str, file_count: int, row_count: int, *options: str) -> None:
        options += (f"--files={file_count}", f"--rows-per-file={row_count}", f"--seed={seed}", "--processes=4")
        command = [sys.executable, "-m", module, str(data_directory / name), *options]
        subprocess.run(command, check=True, cwd=_ROOT_DIRECTORY)

    run_generator("examples.generate_crawl", "", file_count, rows_per_file, "--hot-fraction=0.2")
    run_generator("examples.generate_crawl", "slow", 160, 15)
    run_generator("examples.recipes.generate_data", "pipeline", 4, 250)
    id_query = f"SELECT CASE WHEN range < {file_count * rows_per_file} THEN range END AS id FROM range(70_000_000)"
    duckdb.execute(f"SET enable_progress_bar = false; COPY ({id_query}) TO '{data_directory}/ids.parquet'")
    workload.write_expected_digests(data_directory)
    for query_name, script in workload.SHARD_SCRIPTS.items():
        input_directory = _get_shard_input(data_directory, query_name)
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            run_in_duckdb(script, input_directory, directory / "duckdb")
            (directory / "job.sql").write_text(script)
            variables = [f"--var=data={input_directory}", f"--var=output={directory}/partita"]
            command = ["partita", "run", f"{directory}/job.sql", *variables, *_SHARD_OPTIONS[query_name], "--slots=3"]
            subprocess.run(command, check=True, capture_output=True)
            digest = workload.compute_json_digest(sorted((directory / "duckdb").iterdir()))
            reference = [digest.columns, digest.row_count, digest.hash_sum], compute_shard_hashes(directory / "partita")
        (data_directory / f"{query_name}.json").write_text(json.dumps(reference))


def _get_shard_input(data_directory: Path, query_name: str) -> Path:
    return data_directory / "pipeline" if query_name == "pipeline" else data_directory


class MechanismScenario(Scenario):
    """The functions use files in the script directory, so the workers must run on the client's machine."""

    _excluded_option_names = ("--task-size", "--buckets")
    """--task-size prevents scan groups, and --buckets multiplies the tasks of the many stages."""

    def _run_pipeline(self) -> None:
        self._write_shards("pipeline")

    def _run_shards(self) -> None:
        self._write_shards("clean_shards")

    def _write_shards(self, query_name: str) -> None:
        content = retry_on_storage_error((self._options.data_directory / f"{query_name}.json").read_text)
        (columns, row_count, hash_sum), shard_hashes = json.loads(content)
        self._random.choice([self._run_plain, self._run_kill_client])(
            query_name=query_name,
            data_directory=_get_shard_input(self._options.data_directory, query_name),
            options=_SHARD_OPTIONS[query_name],
            result=Digest(tuple(map(tuple, columns)), row_count, hash_sum),
            shard_hashes=tuple(shard_hashes),
        )

    def _run_recursion(self) -> None:
        expected = self._compute_digest("recursion", self._list_page_paths(), {})
        self._run_plain("recursion", options=["--task-size", "200MB"], result=expected)

    def _run_groups(self) -> None:
        """The texts pass through the exchange."""
        self._run_plain("clean", options=["--late-materialization", "off"])

    def _run_large_scan(self) -> None:
        expected = self._compute_digest("large_scan", self._list_page_paths(), {})
        self._run_plain("large_scan", options=["--late-materialization", "off"], result=expected)

    def _run_slow(self) -> None:
        """Jobs of a higher priority arrive while its tasks hold the slots."""
        query_name = self._random.choice(["slow_sql", "slow_function"])
        data_directory = self._options.data_directory / "slow"
        page_paths = retry_on_storage_error(lambda: sorted((data_directory / "pages").iterdir()))
        options = ["--var", "delay_ms=25", "--task-size", "1MB", "--late-materialization", "off", "--priority", "-1"]
        options += self._write_functions(_SLEEP_FUNCTION) if query_name == "slow_function" else []
        expected = self._compute_digest(query_name, page_paths, {"delay_ms": 0})
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(
                self._run_plain, query_name, data_directory=data_directory, options=options, result=expected
            )
            while not wait([job], _PREEMPTION_INTERVAL_SECONDS).done:
                suffix = f"urgent{self._random.randrange(10**6)}"
                self._run_child(suffix, "url_counts", options=["--priority", "8", "--task-size", "1KB"])
        job.result()

    def _run_cached(self) -> None:
        """Each job reads other files, half of which the previous one has read. The third has a new version."""
        page_paths = self._random.sample(self._list_page_paths(), 10)
        retry_on_storage_error(lambda: self._link_input(self._input_directory))
        for step_index, version in enumerate("1122"):
            paths = page_paths[2 * step_index : 2 * step_index + 4]
            retry_on_storage_error(lambda paths=paths: self._link_pages({path.name: path for path in paths}))
            options = [*self._write_functions(_CACHED_FUNCTION, version), "--overwrite"]
            (self._function_directory / "version").write_text(version)
            (call_path := self._function_directory / "calls").write_text("")
            expected = self._compute_digest("cached", paths, {"version": version})
            job_id, _ = self._run_plain(
                "cached", data_directory=self._input_directory, options=options, result=expected
            )
            self._history.append_event(FunctionCalls(job_id, expected.row_count, call_path.stat().st_size))
            self._record_content()

    def _run_overwrite_conflict(self) -> None:
        """A job commits while an earlier overwrite waits. That one must fail, and commit only when it is resumed."""
        self._run_plain("host_statistics")
        self._record_content()
        job_id, arguments = self._define_job(
            "gated",
            allowed_error=self._output_location,
            options=[*self._write_functions(_GATE_FUNCTION), "--overwrite", "--stall-timeout", "1h"],
            result=self._compute_digest("gated", self._list_page_paths(), {}),
        )
        self._run_until_known(job_id, "submit", arguments)
        self._run_plain("url_counts", options=["--overwrite"])
        self._record_content()
        (self._function_directory / "gate").touch()
        self._resume_until_final(job_id, self._run_until_known(job_id, "wait", [job_id]))

    def _run_update(self) -> None:
        """Each job reads the output and adds its own id. Pairs of them compete, and single ones lose their client."""

        def build_definition(query_name: str = "update") -> dict[str, object]:
            options = ["--overwrite", "--var", f"writer={self._name}-{len(self.job_ids)}"]
            return {"query_name": query_name, "options": options, "result": "update"}

        self._run_plain(**build_definition("first_update"))
        for _ in range(2):
            self._run_competing_jobs(
                [self._define_job(allowed_error=self._output_location, **build_definition()) for _ in range(2)]
            )
            self._record_content()
            self._run_kill_client(**build_definition())

    def _record_content(self) -> None:
        if not self._run_arguments[self.job_ids[0]][0].endswith("first_update.sql"):
            return super()._record_content()

        def read_writers() -> tuple[str, ...]:
            paths = [self._output_path / name for name, _ in list_file_sizes(self._output_path)]
            return tuple(writer for path in paths for writer in pq.ParquetFile(path).read()["writer"].to_pylist())

        self._history.append_event(
            WriterList(str(self._output_path), retry_on_storage_error(read_writers), time.time())
        )

    @property
    def _function_directory(self) -> Path:
        return self._script_directory / self._name

    def _write_functions(self, source: str, version: str = "") -> list[str]:
        """Returns the options that pass them to a job."""
        self._function_directory.mkdir(exist_ok=True)
        path = self._function_directory / "functions.py"
        path.write_text(source.format(directory=self._function_directory, version=version))
        return ["--functions", str(path)]
