"""examples/pipeline.sql returns DuckDB's rows, and has the properties that docs/guide/pipeline.md states."""

import json
import re
import subprocess
import sys
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import partita
from benchmarks.pipeline import (
    FUNCTIONS,
    NEAR_DUPLICATE_SCRIPT,
    SCRIPT,
    SHARDS,
    extract_statements,
    fingerprint_rows,
    run_in_duckdb,
)
from examples.pipeline_functions import hash_bands
from partita.api.declarations import OPTIONS_ATTRIBUTE
from partita.duckdb_adapter.script import parse_script
from partita.model import thresholds
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.command import run_command

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pipeline")
    options = ["--files", "3", "--rows-per-file", "300", "--processes", "1"]
    subprocess.run([sys.executable, "-m", "examples.recipes.generate_data", directory, *options], check=True, cwd=ROOT)
    return directory


def run_pipeline(script, data, directory, *options):
    (path := directory / "job.sql").write_text(script)
    variables = f"--var=data={data}", f"--var=output={directory / 'output'}"
    return json.loads(run_command("run", path, FUNCTIONS, *variables, "--slots=2", "--json", *options).stdout)


def test_shards_have_the_rows_of_duckdb(data, tmp_path):
    run_pipeline(SCRIPT, data, tmp_path, *SHARDS)
    run_in_duckdb(SCRIPT, data, tmp_path / "expected")
    assert len(list((tmp_path / "output").glob("part-*.jsonl.zst"))) == 16
    assert fingerprint_rows(tmp_path / "output") == fingerprint_rows(tmp_path / "expected")
    assert fingerprint_rows(tmp_path / "output")[0] > 200


def test_text_is_exchanged_only_when_it_changes_and_for_the_shuffle(data, monkeypatch):
    monkeypatch.setattr(thresholds, "MIN_SAMPLED_INPUT_BYTES", 0)
    with partita.connect() as session:
        session.create_function("hash_bands", hash_bands, **getattr(hash_bands, OPTIONS_ATTRIBUTE))
        functions = session._context.catalog.capture_functions(SCRIPT)
    script = replace(parse_script(SCRIPT, {"data": str(data), "output": "output"}), functions=functions)
    plan = plan_job(script, JobSettings(shard_count=16), has_state_directory=True).plan
    assert (
        sum(any(re.fullmatch(r"text_\d+", item.name) for item in exchange.columns) for exchange in plan.exchanges) == 2
    )
    assert [bool(stage.retention) for stage in plan.stages if stage.function_names] == [True]


def list_shingles(text):
    words = re.findall(r"[\u4e00-\u9fff]|\w+", text.lower())
    return {tuple(words[index : index + 5]) for index in range(len(words) - 4)}


def test_near_duplicates_follow_the_exact_jaccard_similarity_also_without_spaces(data, tmp_path):
    texts = pq.read_table(data / "pages" / "part-00000.parquet")["text"].to_pylist()
    chinese_texts = ["".join(map(chr, row)) for row in np.random.default_rng(0).integers(0x4E00, 0x5E00, (2, 600))]
    texts += [*chinese_texts, chinese_texts[0][:-1]]
    (tmp_path / "pages").mkdir()
    pq.write_table(pa.table({"page_id": range(len(texts)), "text": texts}), tmp_path / "pages" / "0.parquet")
    run_pipeline(NEAR_DUPLICATE_SCRIPT, tmp_path, tmp_path)
    kept_ids = set(pq.read_table(tmp_path / "output")["page_id"].to_pylist())
    assert kept_ids & {300, 301, 302} == {300, 301}
    assert len(kept_ids) < 290
    shingles = list(map(list_shingles, texts))
    for page_id, first in enumerate(shingles):
        similarities = [len(first & second) / len(first | second) for second in shingles]
        if page_id in kept_ids:
            assert all(value < 0.92 for value in similarities[:page_id])
        else:
            assert sorted(similarities)[-2] > 0.3


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_chain_becomes_one_component_in_a_logarithmic_number_of_iterations(is_shuffled):
    ids = np.random.default_rng(0).permutation(4096) if is_shuffled else np.arange(4096)
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.register("links", pa.table({"page_id": ids[1:], "neighbor_id": ids[:-1]}))
        counter = "UNION ALL SELECT NULL, NULL FROM (FROM parents LIMIT 1) WHERE nextval('iterations') < 0"
        statements = extract_statements("edges", "components").replace(
            "page.parent_id))", f"page.parent_id {counter}))"
        )
        connection.execute(f"CREATE SEQUENCE iterations; {statements}")
        assert connection.sql("SELECT parent_id, count(*) FROM components GROUP BY ALL").fetchall() == [(0, 4096)]
        assert 5 < connection.sql("SELECT nextval('iterations')").fetchall()[0][0] < 20
