"""Times the scripts in benchmarks/queries on each of Partita's two paths and on one DuckDB process."""

import argparse
import re
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks.measurement import format_seconds, measure_command, select_cores
from examples.compare import fingerprint_output, fingerprint_script
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job

QUERIES = {path.stem: path for path in sorted((Path(__file__).parent / "queries").glob("*.sql"))}
VARIANTS = ["auto", "on", "off", "duckdb"]
"""The values of --late-materialization, and the reference."""


def build_command(variant: str, script: Path, data: Path, output: Path, core_count: int) -> list[object]:
    if variant != "duckdb":
        variables = ["--var", f"data={data}", "--var", f"output={output}"]
        return [sys.executable, "-m", "partita", "run", script, *variables, "--late-materialization", variant]
    text = script.read_text().format(data=data, output=output)
    # The same tuning as benchmarks/peers/run_duckdb.py. Per-thread output would discard the order of an ORDER BY.
    is_ordered = plan_job(parse_script(text, {}), JobSettings()).plan.sink.is_ordered
    text = text.replace(
        "FORMAT parquet",
        f"FORMAT parquet, ROW_GROUP_SIZE 10240, {'FILE_SIZE_BYTES 1e9' if is_ordered else 'PER_THREAD_OUTPUT'}",
    )
    settings = f"SET threads = {core_count}; SET preserve_insertion_order = {is_ordered};"
    return [sys.executable, "-c", "import duckdb, sys; duckdb.execute(sys.argv[1])", settings + text]


def describe_stages(script: Path, data: Path, mode: str) -> list[str]:
    """Omits the numeric suffixes of column names, which differ between equal plans."""
    parsed = parse_script(script.read_text(), {"data": str(data), "output": "/unused"})
    plan = plan_job(parsed, msgspec.convert({"late_materialization": mode}, JobSettings)).plan
    return [re.sub(r"_[0-9]+", "", stage.sql) for stage in plan.stages]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    cores = select_cores(args.cores)
    print(f"| Job | {' | '.join(args.variants)} |\n|---|{'---|' * len(args.variants)}")
    for name in args.queries:
        expected = fingerprint_script(QUERIES[name].read_text(), args.data_directory)
        stages = {mode: describe_stages(QUERIES[name], args.data_directory, mode) for mode in ("auto", "on", "off")}
        redundant = {mode for mode in ("on", "off") if "auto" in args.variants and stages[mode] == stages["auto"]}
        seconds: dict[str, list[float]] = {variant: [] for variant in args.variants}
        with tempfile.TemporaryDirectory() as directory:
            output = Path(directory, "output")
            for variant in [variant for variant in args.variants if variant not in redundant] * args.repeats:
                command = build_command(variant, QUERIES[name], args.data_directory, output, args.cores)
                seconds[variant].append(measure_command(command, cores).wall_seconds)
                if (actual := fingerprint_output(output)) != expected:
                    sys.exit(f"{name} on {variant} returned {actual}, expected {expected}")
                shutil.rmtree(output)
        cells = [
            f"**{statistics.median(values):.2f}** ({format_seconds(values)})" if values else "as auto"
            for values in seconds.values()
        ]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
