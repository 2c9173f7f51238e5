"""Each recipe of docs/guide/recipes.md returns what DuckDB or an independent implementation returns."""

import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

import partita
from examples.compare import fingerprint_output, fingerprint_script
from examples.recipes import model_filter
from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job

ROOT = Path(__file__).parents[2]
RECIPES = ROOT / "examples" / "recipes"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recipes")
    options = ["--files", "3", "--rows-per-file", "300", "--processes", "1"]
    subprocess.run([sys.executable, "-m", "examples.recipes.generate_data", directory, *options], check=True, cwd=ROOT)
    return directory


@pytest.fixture
def session():
    with partita.connect(slots=2, task_size="1MB") as session:
        yield session


def read_texts(directory):
    return dict(duckdb.sql(f"SELECT page_id, text FROM '{directory}/*.parquet'").fetchall())


def run_recipe(session, name, data, output, **options):
    session.submit((RECIPES / f"{name}.sql").read_text(), {"data": data, "output": output}, **options).wait()
    return read_texts(output)


def list_ngrams(text, length):
    words = re.findall(r"[a-z0-9]+", text.lower())
    return {tuple(words[index : index + length]) for index in range(len(words) - length + 1)}


@pytest.mark.parametrize(("name", "options"), [("blocklists", {}), ("exact_duplicates", {}), ("shards", {"shards": 4})])
def test_recipe_matches_duckdb(session, data, tmp_path, name, options):
    assert 0 < len(run_recipe(session, name, data, tmp_path / "output", **options)) < 900
    assert fingerprint_output(tmp_path / "output") == fingerprint_script((RECIPES / f"{name}.sql").read_text(), data)


def test_repeated_lines_are_removed(session, data, tmp_path):
    texts = read_texts(data / "pages")
    counts = Counter(line for text in texts.values() for line in text.split("\n"))
    expected = {id: "\n".join(line for line in text.split("\n") if counts[line] <= 10) for id, text in texts.items()}
    assert texts != expected == run_recipe(session, "repeated_lines", data, tmp_path / "output")


def test_lines_are_neither_broadcast_nor_stored_for_their_second_reader(data):
    script = parse_script((RECIPES / "repeated_lines.sql").read_text(), {"data": str(data), "output": "output"})
    exchanges = plan_job(script, JobSettings(broadcast_limit_bytes=100_000)).plan.exchanges
    text_bytes = sum(map(len, read_texts(data / "pages").values()))
    assert [item.kind for item in exchanges if item.estimated_bytes > text_bytes / 2] == ["hash"]


def test_contaminated_pages_are_removed(session, data, tmp_path):
    passages = pq.read_table(data / "test_set.parquet")["text"].to_pylist()
    test_ngrams = set().union(*(list_ngrams(text, 13) for text in passages))
    texts = read_texts(data / "pages")
    expected = {id: text for id, text in texts.items() if test_ngrams.isdisjoint(list_ngrams(text, 13))}
    assert texts != expected == run_recipe(session, "decontamination", data, tmp_path / "output")


def test_model_filter_keeps_confident_pages(session, data, tmp_path):
    pytest.importorskip("py3langid")
    model_filter.filter_pages(session, data, tmp_path / "output")
    pages = [page for page in pq.read_table(data / "pages").to_pylist() if page["status"] == 200]
    expected = {page["page_id"] for page in pages if model_filter.detect_language(page["text"][:200])["score"] >= 0.25}
    assert 0 < len(expected) < len(pages)
    assert read_texts(tmp_path / "output").keys() == expected
