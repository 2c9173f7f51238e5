"""Time examples/clean.sql over 3,000 files, three of them corrupt, beside a run over the intact files.

One file is truncated, one has a corrupt url column, and one a corrupt text column, which only the last stage reads.
"""

import argparse
import os
import shutil
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.measurement import select_cores
from benchmarks.scale_support import format_stages, run_checked_job
from examples.compare import fingerprint_script
from tests.support.damage import corrupt_column

FILE_COUNT = 3000


def divide_crawl(crawl_directory: Path, directory: Path, source_file_count: int) -> None:
    shutil.copytree(crawl_directory / "blocklist", directory / "blocklist")
    (directory / "pages").mkdir()
    part_count = FILE_COUNT // source_file_count
    for file_index, path in enumerate(sorted((crawl_directory / "pages").glob("*.parquet"))[:source_file_count]):
        table = pq.read_table(path)
        row_count = len(table) // part_count
        for index in range(part_count):
            target = directory / "pages" / f"{file_index * part_count + index:04}.parquet"
            pq.write_table(table.slice(index * row_count, row_count), target, compression="zstd", use_dictionary=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("crawl_directory", type=Path)
    parser.add_argument("work_directory", type=Path, help="keeps the divided crawl for further calls")
    parser.add_argument("--source-files", type=int, default=20, help="the number of crawl files to divide")
    parser.add_argument("--corrupt-text-index", type=int, default=1500)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    intact, damaged = args.work_directory / "intact", args.work_directory / "damaged"
    if not intact.exists():
        divide_crawl(args.crawl_directory, intact, args.source_files)
    names = [f"pages/{index:04}.parquet" for index in (400, 2200, args.corrupt_text_index)]
    shutil.rmtree(damaged, ignore_errors=True)
    shutil.copytree(intact, damaged, copy_function=os.link)
    for name in names:
        (damaged / name).unlink()
    script = Path("examples/clean.sql").read_text()
    expected = {directory: fingerprint_script(script, directory) for directory in (intact, damaged)}
    for name in names:
        shutil.copy(intact / name, damaged / name)
    os.truncate(damaged / names[0], 1000)
    corrupt_column(damaged / names[1], "url")
    corrupt_column(damaged / names[2], "text")
    for directory in (intact, damaged) * args.repeats:
        options, cores = ["--max-bad-files=3"], select_cores(args.cores)
        seconds, report = run_checked_job(script, directory, args.work_directory, options, cores, expected[directory])
        print(f"{directory.name}: {seconds:.2f} s, {report.cpu_seconds:.1f} CPU s; {format_stages(report)}", flush=True)


if __name__ == "__main__":
    main()
