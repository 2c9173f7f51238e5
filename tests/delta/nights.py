"""A property test: after each of a random sequence of nights, the table equals DuckDB's full result.

Run many sequences with: python -m tests.delta.nights FIRST_SEED COUNT
"""

import os
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq

from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.storage.crash_points import CrashPoint
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.delta.verification import verify_table
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, assert_table_equals

COLUMNS = {
    "text": ("text", "upper(text)", "left(text, 9)"),
    "score": ("score", "score * 2", "CAST(code AS INTEGER)", "strlen(text)"),
    "detail": ("tags", "meta", "meta.size", "{'a': tags, 'b': day}", "CAST(id AS DECIMAL(20, 2))", "7", "filename"),
}
NON_ROW_WISE_COLUMNS = ("count(*) OVER (PARTITION BY language)", "(SELECT count(*) FROM blocklist)")
EARLY_FILTERS = ("true", "true", "score > 0.2", "strlen(text) > 150", "language IS DISTINCT FROM 'de'")
DEDUPLICATIONS = (
    "",
    "QUALIFY row_number() OVER (PARTITION BY key ORDER BY day DESC, id, filename) = 1",
    "QUALIFY row_number() OVER (PARTITION BY key ORDER BY id DESC, filename) <= 2",
    "QUALIFY row_number() OVER (PARTITION BY text ORDER BY id, filename) = 1",
    "QUALIFY rank() OVER (PARTITION BY key ORDER BY day) = 1",
    "QUALIFY count(*) OVER (PARTITION BY key) < 3",
    "ORDER BY id DESC, filename LIMIT 90",
)
JOINS = (
    "WHERE true",
    "ANTI JOIN blocklist ON key = blocked WHERE true",
    "SEMI JOIN blocklist ON id % 9 = weight WHERE true",
    "JOIN blocklist ON id % 9 = weight WHERE true",
    "LEFT JOIN blocklist ON key = blocked WHERE blocked IS NULL",
    "WHERE key NOT IN (SELECT blocked FROM blocklist)",
    "WHERE id % 20 > (SELECT count(*) FROM blocklist) // 4",
    ", unnest(tags) WHERE true",
)
LATE_FILTERS = ("true", "score >= 0.3", "score >= 0.4", "strlen(text) >= 200", "strlen(text) >= 250 AND id % 7 > 0")
CRASH_POINTS = [
    point for point in CrashPoint if point.startswith(("staging", "decision", "publish", "version", "outc"))
]


class NightSequence:
    def __init__(self, directory: Path, seed: int) -> None:
        self.random = random.Random(seed)
        self.directory = directory
        self.table_path = directory / "table"
        self.counts = Counter()
        self._next_id = self._write_count = 0
        self._paths = []
        self._choices = {}
        for _ in range(self.random.randint(2, 5)):
            self.add_file()
        self.change_blocklist()

    def run(self) -> Counter:
        changes = [self.add_file, self.remove_file, self.rewrite_file, self.reorder_files, self.rename_file]
        changes += [self.add_file, self.repeat_file, self.change_blocklist, self.change_blocklist, self.change_query]
        for _ in range(self.random.choice((3, 4, 5, 12))):
            self.run_night()
            for change in self.random.choices(changes, k=self.random.randint(0, 3)):
                change()
        return self.counts

    def run_night(self) -> None:
        choose, query = self.random.choice, self.build_query()
        table = TableOptions(full_refresh=self.random.random() < 0.05, purge_deleted=self.random.random() < 0.1)
        settings = JobSettings(choose((None, 3)), choose((None, 2000)), choose((None, 0)), table=table)
        options = self._choose("options", ("", "", ", PARTITION_BY (language)", ", ROW_GROUP_SIZE 16"))
        job = TableJob(query, self.table_path, settings, options, self.random.getrandbits(32))
        change = job.commit(crash_point=choose(CRASH_POINTS) if self.random.random() < 0.3 else None)
        if self.random.random() < 0.3:
            vacuum_table(self.table_path, 0)

        assert assert_table_equals(self.table_path, query) == change.row_count
        snapshot = read_latest_snapshot(PosixStorage(self.table_path), str(self.table_path))
        assert verify_table(snapshot).problems == ()
        vector_count = sum(file.deletion_vector is not None for file in snapshot.files)
        assert not (table.purge_deleted and vector_count)
        if self.random.random() < 0.3:
            copy_path = self.directory / "copy"
            TableJob(f"FROM delta_scan('{self.table_path}') WHERE id % 5 > 0", copy_path, settings).commit()
            assert_table_equals(copy_path, f"FROM ({query}) WHERE id % 5 > 0")
        self.counts.update({change.operation: 1, "deletion vectors": vector_count, "crashes": job.has_crashed})
        self.counts.update({"reused rows": change.reused_row_count, "rewritten rows": change.rewritten_row_count})

    def build_query(self) -> str:
        columns = [f"{self._choose(name, values)} AS {name}" for name, values in COLUMNS.items()]
        columns += [f"{self._choose('extra', ('key',) * 16 + NON_ROW_WISE_COLUMNS)} AS extra"]
        return f"""
            WITH blocklist AS (FROM '{self.directory}/blocklist.parquet'),
            pages AS (
                SELECT lower(url) AS key, * FROM read_parquet({list(map(str, self._paths))}, filename = true)
                WHERE {self._choose("early filter", EARLY_FILTERS)} {self._choose("deduplication", DEDUPLICATIONS)}
            )
            SELECT id, language, {", ".join(columns)}
            FROM pages {self._choose("join", JOINS)} AND {self._choose("late filter", LATE_FILTERS)}"""

    def add_file(self) -> None:
        self._paths.insert(self.random.randint(0, len(self._paths)), self._generate_path())
        self._write_pages(next(path for path in self._paths if not path.exists()))

    def remove_file(self) -> None:
        if len(self._paths) > 1:
            self._paths.remove(self.random.choice(self._paths))

    def rewrite_file(self) -> None:
        self._write_pages(self.random.choice(self._paths))

    def reorder_files(self) -> None:
        self.random.shuffle(self._paths)

    def rename_file(self) -> None:
        old_path = self.random.choice(self._paths)
        new_path = old_path.rename(self._generate_path())
        self._paths = [new_path if path == old_path else path for path in self._paths]

    def repeat_file(self) -> None:
        self._paths = list(dict.fromkeys(self._paths)) + self._paths[: self.random.random() < 0.3]

    def change_query(self) -> None:
        self._choices.pop(self.random.choice(list(self._choices)))

    def change_blocklist(self) -> None:
        numbers = [self.random.randrange(300) for _ in range(self.random.randint(1, 25))]
        table = pa.table({"blocked": [f"site{n}" for n in numbers], "weight": [n % 11 for n in numbers]})
        pq.write_table(table, self.directory / "blocklist.parquet")

    def _choose(self, name, values):
        return self._choices.setdefault(name, self.random.choice(values))

    def _generate_path(self) -> Path:
        return self.directory / f"{self.random.getrandbits(48):x}.parquet"

    def _write_pages(self, path: Path) -> None:
        choose, first_id = self.random.choice, self._next_id
        self._next_id += 80
        rows = [
            {
                "id": row_id,
                "url": f"{choose(('site', 'SITE'))}{self.random.randrange(300)}",
                "day": self.random.randrange(4),
                "score": self.random.random(),
                "code": str(row_id % 50),
                "language": choose(("en", "de", "a/b c", "NULL", None)),
                "text": choose(("x", "é", "word ")) * self.random.randrange(40, 200),
                "tags": choose((["a"], ["a", None, "b"], ["c", "d"], [], None)),
                "meta": {"size": row_id, "title": choose(("t", "u", None))},
            }
            for row_id in range(first_id, self._next_id)
        ]
        pq.write_table(pa.Table.from_pylist(rows)[: choose((0, 5, 80, 80, 80))], path, row_group_size=choose((17, 100)))
        self._write_count += 1
        os.utime(path, (self._write_count, self._write_count))


if __name__ == "__main__":
    first_seed, sequence_count = map(int, sys.argv[1:])
    totals = Counter()
    for seed in range(first_seed, first_seed + sequence_count):
        with tempfile.TemporaryDirectory() as name, mock.patch("os.fsync", int):  # No crash loses the page cache.
            try:
                totals += NightSequence(Path(name), seed).run()
            except Exception as error:
                totals["failures"] += 1
                print(f"seed {seed}: {error!r:.300}", flush=True)
    print(dict(totals))
    sys.exit(bool(totals["failures"]))
