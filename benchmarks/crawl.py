"""Times examples/clean.sql on Partita and its peers, alternately, and checks every output against DuckDB's result."""

import argparse
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.codec_floor import measure_codec_floor
from benchmarks.measurement import Measurement, format_seconds, measure_command, select_cores
from examples.compare import fingerprint_output, fingerprint_script

ROOT = Path(__file__).resolve().parents[1]
PEER_REQUIREMENTS = {
    "duckdb": ["duckdb==2.0.1"],
    "polars": ["polars==2.2.0"],
    "sail": ["pysail==0.7.2", "pyspark-client==4.2.0"],
    "spark": ["pyspark==4.3.0"],
    "smallpond": ["smallpond==0.15.0", "duckdb==1.2.2", "numpy<2", "pandas<3", "setuptools<80"],
    "daft": ["daft[ray]==0.7.26"],
}
SMALL_ROW_GROUPS = ["--row-group-size", "10240"]
SYSTEMS = {
    "partita": ("partita", [[]]),
    "partita-api": ("partita-api", [[]]),
    "partita-payload": ("partita", [["--late-materialization", "off"]]),
    "duckdb": ("duckdb", [[], SMALL_ROW_GROUPS]),
    "duckdb-two-pass": ("duckdb", [["--two-pass"], ["--two-pass", *SMALL_ROW_GROUPS]]),
    "polars": ("polars", [[], SMALL_ROW_GROUPS]),
    "sail": ("sail", [[], ["--tuned"]]),
    "spark": ("spark", [[], ["--tuned"]]),
    "smallpond": ("smallpond", [[], ["--shuffle-codec", "UNCOMPRESSED", "--producers", "16", "--partitions", "32"]]),
    "daft": ("daft", [[], ["--shuffle-algorithm", "flight_shuffle"]]),
}
"""Each system's engine, and its default and tuned arguments. The first round tries all, and the fastest counts."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--checkouts", nargs="+", default=[], help="of other Partita versions, each with its .venv")
    parser.add_argument("--tuned-only", action="store_true", help="do not try the peers' default settings")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--codec", choices=["zstd", "snappy"], default="zstd")
    parser.add_argument("--zstd-level", type=int, default=1)
    parser.add_argument("--peer-directory", type=Path, default=ROOT / "build" / "peers", help="virtual environments")
    args = parser.parse_args()
    if "partita-api" in args.systems and (args.codec, args.zstd_level) != ("zstd", 1):
        parser.error("examples/clean.py writes zstd level 1; omit partita-api from --systems")
    return args


def install_peer(engine: str, peer_directory: Path) -> Path:
    """Returns the interpreter of the peer's own virtual environment."""
    python = peer_directory / engine / "bin" / "python"
    if not python.exists():
        subprocess.run([sys.executable, "-m", "venv", peer_directory / engine], check=True)
        subprocess.run([python, "-m", "pip", "install", "--quiet", *PEER_REQUIREMENTS[engine]], check=True)
    return python


def build_command(
    engine: str, options: list[str], script: Path, output: Path, args: argparse.Namespace
) -> list[object]:
    if engine == "partita-api":
        return [sys.executable, ROOT / "examples" / "clean.py", args.data_directory, output]
    if engine not in PEER_REQUIREMENTS:
        python = sys.executable if engine == "partita" else Path(engine, ".venv", "bin", "python")
        variables = ["--var", f"data={args.data_directory}", "--var", f"output={output}"]
        return [python, "-m", "partita", "run", script, *variables, *options]
    runner = ROOT / "benchmarks" / "peers" / f"run_{engine}.py"
    settings = ["--cores", args.cores, "--codec", args.codec, "--zstd-level", args.zstd_level]
    return [install_peer(engine, args.peer_directory), runner, args.data_directory, output, *settings, *options]


def build_script(args: argparse.Namespace) -> str:
    compression = f"zstd, COMPRESSION_LEVEL {args.zstd_level}" if args.codec == "zstd" else args.codec
    return (ROOT / "examples" / "clean.sql").read_text().replace("zstd, COMPRESSION_LEVEL 1", compression)


def main() -> None:
    args = parse_arguments()
    cores = select_cores(args.cores)
    text = build_script(args)
    expected = fingerprint_script(text, args.data_directory)
    measurements: dict[str, list[Measurement]] = defaultdict(list)
    systems = {name: SYSTEMS[name] for name in args.systems} | {path: (path, [[]]) for path in args.checkouts}
    candidates = {system: lists[-1:] if args.tuned_only else lists for system, (_, lists) in systems.items()}
    floors = []
    with tempfile.TemporaryDirectory() as directory:
        script, output = Path(directory, "clean.sql"), Path(directory, "output")
        script.write_text(text)

        def measure_system(system: str, options: list[str]) -> Measurement:
            engine = systems[system][0]
            measurement = measure_command(build_command(engine, options, script, output, args), cores)
            actual = fingerprint_output(output, cast_to=expected if engine in PEER_REQUIREMENTS else None)
            if actual != expected:
                sys.exit(f"{system} returned {actual}, expected {expected}")
            if system == "partita":
                floors.append(measure_codec_floor(args.data_directory, output, args.codec, args.zstd_level, cores))
            shutil.rmtree(output)
            print(system, *options, measurement, file=sys.stderr, flush=True)
            return measurement

        for system in [*systems] * args.repeats:
            trials = [(measure_system(system, options), options) for options in candidates[system]]
            measurement, best_options = min(trials, key=lambda trial: trial[0].wall_seconds)
            measurements[system].append(measurement)
            candidates[system] = [best_options]
    print(f"{expected.row_count:,} rows, equal in every run. Codec floor, CPU seconds: {format_seconds(floors)}")
    print("| System | Wall seconds | Median | Relative | With sync | CPU seconds | Settings |\n" + "|---" * 7 + "|")
    medians = {system: statistics.median(run.wall_seconds for run in runs) for system, runs in measurements.items()}
    for system, runs in measurements.items():
        synced_seconds = statistics.median(run.wall_seconds + run.sync_seconds for run in runs)
        cells = [system, format_seconds([run.wall_seconds for run in runs])]
        cells += format_seconds([medians[system], medians[system] / medians[args.systems[0]], synced_seconds]).split()
        cells += [format_seconds([run.cpu_seconds for run in runs]), " ".join(candidates[system][0])]
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
