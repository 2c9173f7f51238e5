"""Times jobs alternately with the integrity checks, and with a copy of the package from which all are removed."""

import argparse
import compileall
import shutil
import statistics
import sys
import tempfile
import textwrap
from collections.abc import Mapping
from pathlib import Path

import duckdb

from benchmarks.crawl import ROOT
from benchmarks.measurement import Measurement, format_seconds, measure_command, select_cores
from benchmarks.tpch_data import build_script, read_queries

UNCHECKED_DEFINITIONS = {
    "execution/ledger.py": """
        check_equal = lambda *arguments, **keywords: None
        _COMPARISONS = dict.fromkeys(_COMPARISONS, lambda *arguments: True)
    """,
    "execution/arrow/fingerprint.py": """
        digest_rows = lambda rows, *arguments: np.zeros(len(rows), np.uint64)
        summarize_plain_values = lambda content, offsets: offsets[1:]
        hash_digests = lambda digests: digests
        hash_exchange_rows = lambda rows, digests: digests.view(np.int64)
    """,
    "execution/scan/decoded_digests.py": """
        DecodedDigests.add_summaries = DecodedDigests.list_rows = lambda *arguments: None
        DecodedDigests.add_batches = lambda self, batches, rows: batches
        DecodedDigests.get_digests = lambda self, positions: np.zeros_like(positions)
    """,
    "execution/narrow_query.py": """
        NarrowResult.list_dropped_rows = lambda *arguments: []
        NarrowResult._tally_result = lambda self, result: Tally(len(result))
    """,
    "execution/parquet/text_writer.py": "_summarize_page = lambda *arguments: np.zeros(arguments[-1], np.uint64)",
    "execution/scan/decoding_check.py": "check_decoded_rows = lambda batches, *arguments: batches",
    "execution/pipeline.py": "Pipeline.is_sampled = lambda *arguments: False",
    "execution/arrow/cursor.py": """
        _define_view = Cursor.define_stream_view
        Cursor.define_stream_view = lambda *args, checks_sequence=False, **rest: _define_view(*args[:6], **rest)
    """,
    "execution/scan/source_input.py": """
        SourceRelation.count_view = lambda self, cursor, keys: predict_tally(self._listed_splits, self._source, keys)
    """,
    "execution/stage_query.py": """
        _ROW_NUMBER, _remove_row_numbers = None, iter
    """,
    "execution/sink/file_check.py": "check_footer = lambda footer: footer.parse_metadata().num_rows",
    "duckdb_adapter/profile.py": "PROFILING_STATEMENT, read_probes = 'SELECT 1', lambda *arguments: {}",
    "physical/steps.py": "StepPlanner._add_probe = lambda self, operator: operator",
    "model/ledger.py": "format_probe = lambda relation, step_index: f'SELECT * FROM {relation}'",
}
"""The code that is appended to each module."""


def copy_package(directory: Path, definitions: Mapping[str, str]) -> Path:
    shutil.copytree(ROOT / "src" / "partita", directory / "partita", ignore=shutil.ignore_patterns("__pycache__"))
    for name, code in definitions.items():
        path = directory / "partita" / name
        path.write_text(f"{path.read_text()}\n{textwrap.dedent(code)}\n")
    compileall.compile_dir(directory, quiet=1)
    return directory


def time_job(script: str, packages: Mapping[str, Path], directory: Path, args: argparse.Namespace) -> None:
    script_path, output_path = directory / "job.sql", directory / "output"
    script_path.write_text(script.replace("{data}", str(args.data_directory)).replace("{output}", str(output_path)))
    runs: dict[str, list[Measurement]] = {name: [] for name in packages}
    row_counts = set()
    for repeat in range(args.repeats):
        for name in sorted(packages, reverse=bool(repeat % 2)):
            command = ["env", f"PYTHONPATH={packages[name]}", sys.executable, "-m", "partita", "run", script_path]
            runs[name].append(measure_command(command, select_cores(args.cores)))
            row_counts.add(len(duckdb.read_parquet(str(output_path / "*.parquet"))))
            shutil.rmtree(output_path)
    if len(row_counts) > 1:
        sys.exit(f"the runs wrote different numbers of rows: {row_counts}")
    for metric in ("wall_seconds", "cpu_seconds"):
        checked, unchecked = ([getattr(run, metric) for run in runs[name]] for name in packages)
        ratio = statistics.median(first / second for first, second in zip(checked, unchecked, strict=True))
        print(f"{metric}: {ratio - 1:+.1%}; checked {format_seconds(checked)}; unchecked {format_seconds(unchecked)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("jobs", nargs="+", help="SQL files with {data} and {output}, or TPC-H queries such as Q6")
    parser.add_argument("--repeats", type=int, default=6)
    parser.add_argument("--cores", type=int, default=8)
    args, queries = parser.parse_args(), read_queries(1)
    with tempfile.TemporaryDirectory() as directory:
        variants = {"checked": {}, "unchecked": UNCHECKED_DEFINITIONS}
        packages = {name: copy_package(Path(directory, name), definitions) for name, definitions in variants.items()}
        for job in args.jobs:
            print(job)
            script = build_script(queries[job]) if job in queries else Path(job).read_text()
            time_job(script, packages, Path(directory), args)


if __name__ == "__main__":
    main()
