"""Times examples/pipeline.sql beside DuckDB, its near-duplicate step beside datatrove, and its later runs."""

import argparse
import json
import re
import sys
import tempfile
from pathlib import Path

import duckdb

from benchmarks.measurement import format_seconds, measure_command, select_cores
from benchmarks.refresh_support import start_cluster
from examples import pipeline_functions

SCRIPT = Path(pipeline_functions.__file__).with_name("pipeline.sql").read_text()
FUNCTIONS = f"--functions={pipeline_functions.__file__}"
SHARDS = ("--shards=16", "--shuffle-seed=1")
NEW_FILE_SHARE = 0.02


def extract_statements(*names: str) -> str:
    return "".join(re.findall(rf"(?ms)^CREATE (?:MACRO|TABLE) (?:{'|'.join(names)})\b.*?;\n", SCRIPT))


NEAR_DUPLICATE_SCRIPT = f"""
{extract_statements("separate_characters", "simplify_text", "hash_words")}
CREATE TABLE unique_pages AS SELECT *, hash_bands(hash_words(text)) AS bands FROM '{{data}}/pages/*.parquet';
{extract_statements("links", "edges", "components", "distinct_pages")}
COPY (SELECT * EXCLUDE (bands) FROM distinct_pages) TO '{{output}}'
(FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1)
"""


def run_in_duckdb(script: str, data: object, output: object, thread_count: int | str = 2) -> None:
    """Writes a file for each thread, without a shuffle or an order, which is DuckDB's fastest way."""
    with duckdb.connect(config={"threads": thread_count, "preserve_insertion_order": False}) as connection:
        connection.create_function(
            "hash_bands",
            lambda words: pipeline_functions.hash_bands(words.combine_chunks()),
            ["UBIGINT[]"],
            "UBIGINT[]",
            type="arrow",
        )
        script = script.replace("{data}", str(data)).replace("{output}", str(output))
        connection.execute(script.replace("(FORMAT ", "(PER_THREAD_OUTPUT, FORMAT "))


def fingerprint_rows(output: Path) -> tuple[int, int]:
    paths = [str(path) for path in output.iterdir() if path.name[0] not in "._"]
    is_parquet = paths[0].endswith(".parquet")
    rows = "read_parquet($paths)" if is_parquet else "read_ndjson_objects($paths, compression = 'zstd')"
    return duckdb.execute(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM {rows}", {"paths": paths}).fetchall()[0]


def compare_with_peer(script: str, options: tuple[str, ...], peer: str, args: argparse.Namespace) -> None:
    data, measurements, results = args.data_directory, {"partita": [], peer: []}, {}
    for system in list(measurements) * args.repeats:
        with tempfile.TemporaryDirectory() as directory:
            output, path, report_path = (Path(directory, name) for name in ("output", "job.sql", "report.json"))
            path.write_text(script)
            variables = f"--var=data={data}", f"--var=output={output}"
            code = "from benchmarks.pipeline import *; run_in_duckdb(Path(sys.argv[1]).read_text(), *sys.argv[2:])"
            command = {
                "partita": [
                    sys.executable,
                    "-m",
                    "partita",
                    "run",
                    path,
                    FUNCTIONS,
                    *variables,
                    *options,
                    "--report",
                    report_path,
                ],
                "duckdb": [sys.executable, "-c", code, path, data, output, args.cores],
                "datatrove": [
                    args.datatrove_python,
                    "benchmarks/peers/run_datatrove.py",
                    data,
                    output,
                    "--cores",
                    args.cores,
                ],
            }[system]
            measurements[system].append(measure_command(command, select_cores(args.cores)))
            result = fingerprint_rows(output)
            if system != "datatrove" and result != results.get("partita", result):  # Its hash functions differ.
                sys.exit(f"the outputs differ: {result}, {results['partita']}")
            results[system] = result
            if system == "partita":
                report = json.loads(report_path.read_text())
    for system, values in measurements.items():
        wall_seconds, cpu_seconds = (
            [getattr(item, name) for item in values] for name in ("wall_seconds", "cpu_seconds")
        )
        print(
            f"| {system} | {format_seconds(wall_seconds)} | CPU {format_seconds(cpu_seconds)} |",
            results[system][0],
            "rows |",
        )
    print(
        *(
            f"{name} {report[name] / 1e6:.0f} MB;"
            for name in ("shuffle_bytes", "output_bytes", "peak_task_memory_bytes")
        )
    )


def measure_later_runs(args: argparse.Namespace) -> None:
    paths = sorted((args.data_directory / "pages").resolve().iterdir())
    old_count = len(paths) - max(1, round(len(paths) * NEW_FILE_SHARE))
    edited_script = SCRIPT.replace("COPY mixed", "COPY (FROM mixed WHERE language <> 'fr')")
    runs = {"first run": (SCRIPT, old_count), "edit": (edited_script, old_count), "new files": (SCRIPT, len(paths))}
    with start_cluster(args.cores) as job:
        (job.directory / "blocklist").rmdir()
        for name in ("blocklist", "test_set.parquet"):
            (job.directory / name).symlink_to((args.data_directory / name).resolve())
        for name, (job.script, file_count) in runs.items():
            for path in paths[:file_count]:
                if not (link := job.directory / "pages" / path.name).exists():
                    link.symlink_to(path)
            report = job.run_script(output := job.directory / name.replace(" ", "_"), FUNCTIONS, *SHARDS)
            print(
                f"| {name} | {report['command_seconds']:.1f} | CPU {report['cpu_seconds']:.1f} |",
                f"{report['reused_file_count']} files reused |",
            )
            if name != "first run":
                run_in_duckdb(job.script, job.directory, expected := output.with_suffix(".expected"), args.cores)
                assert fingerprint_rows(output) == fingerprint_rows(expected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples.recipes.generate_data")
    parser.add_argument("mode", choices=["duckdb", "datatrove", "later_runs"])
    parser.add_argument("--script", type=Path, help="another pipeline with a JSON output, for the mode duckdb")
    parser.add_argument("--datatrove-python", default=sys.executable)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    if args.mode == "duckdb":
        compare_with_peer(args.script.read_text() if args.script else SCRIPT, SHARDS, args.mode, args)
    elif args.mode == "datatrove":
        compare_with_peer(NEAR_DUPLICATE_SCRIPT, (), args.mode, args)
    else:
        measure_later_runs(args)


if __name__ == "__main__":
    main()
