"""Times the recipes that benchmarks.sql_jobs cannot run beside their peers, and checks the results."""

import argparse
import multiprocessing
import sys
import tempfile
from functools import partial
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.measurement import format_seconds, measure_command, select_cores
from examples.compare import fingerprint_output
from examples.recipes import model_filter

COPY_OPTIONS = "FORMAT parquet, ROW_GROUP_SIZE 10240, PER_THREAD_OUTPUT"
ZSTD = "COMPRESSION zstd, COMPRESSION_LEVEL 1"


def filter_in_duckdb(data: str, output: str) -> None:
    duckdb.create_function("detect_language", model_filter.detect_language, ["VARCHAR"], model_filter.RESULT_TYPE)
    model_filter.load_model()
    duckdb.execute(f"COPY ({model_filter.QUERY.format(data=data)}) TO '{output}' ({COPY_OPTIONS}, {ZSTD})")


def filter_in_processes(data: str, output: str) -> None:
    Path(output).mkdir()
    with multiprocessing.Pool(len(select_cores(0))) as pool:
        pool.map(partial(_filter_file, output=Path(output)), sorted(Path(data, "pages").glob("*.parquet")), chunksize=1)


def _filter_file(path: Path, output: Path) -> None:
    pages = pq.read_table(path, use_threads=False).filter(pc.field("status") == 200)
    prefixes = pc.utf8_slice_codeunits(pages["text"], 0, 200).to_pylist()
    results = pa.Table.from_pylist(list(map(model_filter.detect_language, prefixes)))
    pages = pa.table(pages.columns + results.columns, pages.column_names + results.column_names)
    pq.write_table(pages.filter(pc.field("score") >= 0.25), output / path.name, compression="zstd")


def label_in_duckdb(data: str, output: str) -> None:
    Path(output).mkdir()
    script = Path("examples/clean_with_reasons.sql").read_text().format(data=data, output=output)
    duckdb.execute("SET preserve_insertion_order = false;" + script.replace("FORMAT parquet", COPY_OPTIONS))


def shard_in_duckdb(data: str, output: str) -> None:
    query = f"""SELECT page_id, text, ntile(16) OVER (ORDER BY hash(page_id)) AS shard
        FROM '{data}/pages/*.parquet' WHERE status = 200"""
    duckdb.execute(f"COPY ({query}) TO '{output}' (FORMAT parquet, ROW_GROUP_SIZE 10240, PARTITION_BY shard, {ZSTD})")


def build_commands(recipe: str, data: Path, output: Path, args: argparse.Namespace) -> dict[str, list[object]]:
    def call_peer(function: object) -> list[object]:
        code = f"from benchmarks.recipes import *; duckdb.execute('SET threads = {args.cores}')"
        call = f"{code}; {function.__name__}(*sys.argv[1:])"
        return ["env", "OMP_NUM_THREADS=1", sys.executable, "-c", call, data, output]

    module = [sys.executable, "-m", f"examples.recipes.{recipe}", data]
    command = [sys.executable, "-m", "partita", "run", "--var", f"data={data}", "--var", f"output={output}"]
    return {
        "model_filter": {
            "partita": [*module, output],
            "multiprocessing": call_peer(filter_in_processes),
            "duckdb": call_peer(filter_in_duckdb),
        },
        "reasons": {"partita": [*command, "examples/clean_with_reasons.sql"], "duckdb": call_peer(label_in_duckdb)},
        "shards": {
            "partita": [*command, "examples/recipes/shards.sql", "--shards", 16, "--shuffle-seed", 1],
            "duckdb": call_peer(shard_in_duckdb),
        },
    }[recipe]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples.recipes.generate_data")
    parser.add_argument("recipe", choices=["model_filter", "reasons", "shards"])
    parser.add_argument("--peer", choices=["duckdb", "multiprocessing"], default="duckdb")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()
    expected, row_counts, seconds = {}, {}, {"partita": [], args.peer: []}
    for system in list(seconds) * args.repeats:
        with tempfile.TemporaryDirectory() as directory:
            output = Path(directory, "output")
            command = build_commands(args.recipe, args.data_directory, output, args)[system]
            seconds[system].append(measure_command(command, select_cores(args.cores)).wall_seconds)
            for name in ("statistics", "rejected", "kept") if args.recipe == "reasons" else ("",):
                actual = fingerprint_output(output / name, expected.get(name))
                if actual != expected.setdefault(name, actual):
                    sys.exit(f"the outputs differ: {actual}, {expected[name]}")
                row_counts[system] = actual.row_count
    for system, values in seconds.items():
        print(f"| {args.recipe} | {system} | {format_seconds(values)} | {row_counts[system]:,} rows |")


if __name__ == "__main__":
    main()
