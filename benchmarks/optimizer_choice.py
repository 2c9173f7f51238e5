"""Times both paths around the points where late materialization starts to pay, and shows the optimizer's choice."""

import argparse
import shutil
import statistics
import tempfile
from functools import partial
from pathlib import Path

import duckdb

from benchmarks.comparison import run_partita
from benchmarks.measurement import format_seconds
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job

SCRIPT = """COPY (
  FROM read_parquet('{{data}}/pages/*.parquet') WHERE {condition}
  QUALIFY row_number() OVER (PARTITION BY url ORDER BY fetched_at DESC, page_id) = 1
) TO '{{output}}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1)"""


def truncate_text(data: Path, width: int, destination: Path) -> None:
    (destination / "pages").mkdir(parents=True)
    for path in (data / "pages").glob("*.parquet"):
        pages = duckdb.read_parquet(str(path)).project(f"* REPLACE (left(text, {width}) AS text)")
        pages.write_parquet(str(destination / "pages" / path.name), compression="zstd")


def compare_paths(name: str, condition: str, data: Path, repeat_count: int, core_count: int) -> None:
    script = SCRIPT.format(condition=condition)
    plan = plan_job(parse_script(script, {"data": str(data), "output": "unused"}), JobSettings()).plan
    choice = "on" if any(exchange.kind == "position" for exchange in plan.exchanges) else "off"
    create_options = partial(argparse.Namespace, cores=core_count, memory=None)
    runs = [
        (mode, run_partita(script, data, create_options(late_materialization=mode)))
        for mode in ["on", "off"] * repeat_count
    ]
    if len({run.fingerprint for _, run in runs}) > 1:
        raise SystemExit(f"{name}: the runs returned different rows")
    seconds = {variant: [run.seconds for mode, run in runs if mode == variant] for variant in ("on", "off")}
    medians = {variant: statistics.median(values) for variant, values in seconds.items()}
    cells = " | ".join(f"{medians[variant]:.2f} ({format_seconds(values)})" for variant, values in seconds.items())
    print(f"| {name} | {cells} | {choice} | {medians[choice] / min(medians.values()):.2f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--widths", type=int, nargs="*", default=[16, 64, 128, 256, 512])
    parser.add_argument("--percentages", type=int, nargs="*", default=[5, 20, 40, 70])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    print("| Case | on | off | Choice | Choice / best |\n|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as temporary_path:
        directory = Path(temporary_path)
        for width in args.widths:
            truncate_text(args.data_directory, width, directory / "data")
            compare_paths(f"{width} bytes of text", "true", directory / "data", args.repeats, args.cores)
            shutil.rmtree(directory / "data")
        for percentage in args.percentages:
            name, condition = f"a filter on the text keeps {percentage}%", f"strlen(text) % 100 < {percentage}"
            compare_paths(name, condition, args.data_directory, args.repeats, args.cores)


if __name__ == "__main__":
    main()
