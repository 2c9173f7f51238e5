"""Random sequences of jobs over changing files and unreliable state: python -m tests.state.nights FIRST_SEED COUNT."""

import random
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from tests.state.corpus import CLEAN, NEWEST, Corpus
from tests.support.in_process_cluster import draw_scaled_config

QUERIES = (
    NEWEST,
    CLEAN,
    "SELECT id, url FROM {pages} QUALIFY rank() OVER (PARTITION BY url ORDER BY score) <= 2",
    "SELECT id, count(*) OVER (PARTITION BY url) FROM {pages} WHERE score > 90",
    "SELECT p.id, b.id AS other_id FROM {pages} AS p JOIN {blocklist} AS b USING (url)",
    "SELECT id FROM {pages} WHERE url NOT IN (SELECT url FROM {blocklist})",
    "SELECT url, count(*) AS n, max(score) AS m FROM {pages} GROUP BY url",
    "SELECT id, n, count(*) OVER (PARTITION BY n) FROM (SELECT id, unnest([score, id % 7]) AS n FROM {pages})",
    f"SELECT a.id, b.id AS other_id FROM ({NEWEST}) AS a JOIN ({NEWEST}) AS b USING (score)",
)


def run_nights(directory: Path, seed: int, night_count: int = 7) -> Counter:
    generator = random.Random(seed)
    config = replace(draw_scaled_config(generator), max_unmerged_run_file_count=generator.choice([1, 8]))
    corpus, counts = Corpus(directory, seed, config), Counter()
    query, hot_share = generator.choice(QUERIES), generator.choice([0, 0.8])
    plan_settings = {
        "broadcast_limit_bytes": generator.choice([None, 0]),
        "late_materialization": generator.choice(["on", "auto"]),
    }
    for name in ("pages/0", "pages/5", "pages/9", "blocklist/0"):
        corpus.write_pages(name, hot_share=hot_share * name.startswith("pages"))
    for _ in range(night_count):
        _change_files(corpus, generator, hot_share)
        counts[_damage_state(corpus, generator)] += 1
        corpus.cluster.max_fault_count = generator.choice([0, 0, 3])
        status = corpus.run_query(
            query,
            generator.choice(["pages/*"] * 5 + ["pages/[0-5]*", "pages/9 pages/*"]),
            bucket_count=generator.choice([None, 1, 3]),
            task_size_bytes=generator.choice([None, None, 2000]),
            **plan_settings,
        )
        counts.update(stage.name.partition("-")[2].rstrip("-0123456789") for stage in status.stages)
    return counts


def _change_files(corpus, generator, hot_share):
    for _ in range(generator.randrange(4)):
        table = generator.choice(["pages", "pages", "pages", "blocklist"])
        added_paths = sorted((corpus.directory / table).glob("???*.parquet"))
        action = generator.choice(["add", "add", "remove", "replace"]) if added_paths else "add"
        name = f"{generator.randrange(1000):03}" if action == "add" else generator.choice(added_paths).stem
        if action == "remove":
            (corpus.directory / table / f"{name}.parquet").unlink()
        else:
            corpus.write_pages(f"{table}/{name}", generator.choice([0, 3, 40, 40]), 60, hot_share * (table == "pages"))


def _damage_state(corpus, generator):
    damage = generator.choice(["none"] * 6 + ["save", "save", "revert", "revert", "remove", "flip", "truncate"])
    backup_directory = corpus.directory / "backup"
    paths = [path for run in corpus.list_runs() for path in sorted(run.iterdir()) if path.stat().st_size]
    if not paths or damage == "none":
        return "none"
    content = bytearray((path := generator.choice(paths)).read_bytes())
    if damage == "revert" and backup_directory.exists():  # The restored runs overlap the later ones.
        shutil.copytree(backup_directory, corpus.state_directory, dirs_exist_ok=True)
    elif damage in ("save", "revert"):
        shutil.copytree(corpus.state_directory, backup_directory, dirs_exist_ok=True)
        return "save"
    elif damage == "remove":
        path.unlink()
    else:
        content[generator.randrange(len(content))] ^= 1
        path.write_bytes(content if damage == "flip" else content[: len(content) // 2])
    return damage


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    totals = Counter()
    for night_seed in range(first_seed, first_seed + seed_count):
        with tempfile.TemporaryDirectory() as temporary_directory:
            try:
                totals += run_nights(Path(temporary_directory), night_seed)
            except Exception as error:
                totals["failure"] += 1
                print(f"seed {night_seed}: {error!r:.500}", flush=True)
    print(dict(totals))
    sys.exit(bool(totals["failure"]))
