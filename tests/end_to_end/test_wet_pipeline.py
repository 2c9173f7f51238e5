"""examples/wet_pipeline.py with a real model on one of three workers, against a computation in plain Python."""

import gzip
import hashlib
import io
import json
import os
import time
from functools import partial

import numpy as np
import pyarrow.parquet as pq
import pytest

import partita
from examples import wet_pipeline
from tests.support.cluster import Cluster, wait_until

for package_name in ("huggingface_hub", "onnxruntime", "py3langid", "tokenizers", "warcio"):
    pytest.importorskip(package_name)

from examples.generate_wet import write_wet_file  # noqa: E402

PAGE_COUNT = 60
SCORE_TOLERANCE = 1e-4
"""The rounding of a matrix product depends on the batch."""


@pytest.fixture(scope="module")
def model_paths():
    try:
        return wet_pipeline.download_models()
    except Exception as error:
        pytest.skip(f"the models cannot be downloaded from Hugging Face: {error}")


def compute_expected_rows(pages, model_paths):
    """Returns the score and the tokens by URL, and all scored texts. It embeds each text alone, without padding."""
    import onnxruntime
    import py3langid
    from tokenizers import Tokenizer, Truncation

    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model = onnxruntime.InferenceSession(model_paths[0], options)
    tokenizer, vocabulary = (Tokenizer.from_file(path).compile() for path in model_paths[1:])

    truncation = Truncation(wet_pipeline.MODEL_TOKEN_COUNT)

    def embed_text(text):
        ids = np.array([tokenizer.encode(text, padding=None, truncation=truncation).ids])
        inputs = {"input_ids": ids, "attention_mask": np.ones_like(ids), "token_type_ids": np.zeros_like(ids)}
        embedding = model.run(None, inputs)[0][0].mean(axis=0)
        return embedding / np.linalg.norm(embedding)

    pages = sorted(pages, key=lambda page: hashlib.md5(page[2].encode()).hexdigest(), reverse=True)
    newest = {url: text for url, _, text in sorted(pages, key=lambda page: page[1])}
    urls = {text: url for url, text in sorted(newest.items(), reverse=True)}
    topic = embed_text(wet_pipeline.TOPIC)
    scores = {text: embed_text(text) @ topic for text in urls if py3langid.classify(text[:500])[0] == "en"}
    assert all(abs(score - wet_pipeline.MIN_SCORE) > SCORE_TOLERANCE for score in scores.values())
    kept = [text for text, score in scores.items() if score >= wet_pipeline.MIN_SCORE]
    assert 0 < len(kept) < len(scores) < len(urls) < len(newest) < len(pages)
    return {urls[text]: (scores[text], vocabulary.encode(text).ids) for text in kept}, set(scores)


def assert_shards_equal(output_directory, expected_rows):
    assert len(list(output_directory.glob("*.parquet"))) == 4
    rows = pq.read_table(output_directory).to_pylist()
    assert sorted(row["url"] for row in rows) == sorted(expected_rows)
    for row in rows:
        score, tokens = expected_rows[row["url"]]
        assert (row["score"], row["tokens"]) == (pytest.approx(score, abs=SCORE_TOLERANCE), tokens)


def record_calls(function, log_path):
    """Each call logs its worker and its texts, and then waits while the file log_path + ".paused" exists."""

    def call_function(*arguments):
        value = arguments[-1]
        with open(log_path, "a") as log_file:
            texts = value.to_pylist() if hasattr(value, "to_pylist") else [value]
            print(json.dumps([os.environ.get("WORKER_NAME"), texts]), file=log_file)
        while os.path.exists(f"{log_path}.paused"):
            time.sleep(0.02)
        return function(*arguments)

    call_function.__annotations__ = {"arguments": str, "return": str}
    return call_function


def read_calls(log_path):
    lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
    return list(map(json.loads, lines))


def read_running_calls(job, log_path):
    assert (status := job.get_status()).state != "failed", status.error
    return read_calls(log_path)


def test_shards_are_exact_after_kills_and_the_next_run_scores_only_new_texts(tmp_path, model_paths, monkeypatch):
    (crawl := tmp_path / "crawl").mkdir()
    pages = [page for index in range(4) for page in write_wet_file(crawl, index, PAGE_COUNT)]
    monkeypatch.setattr(wet_pipeline, "download_models", lambda: model_paths)
    log_paths = {name: tmp_path / name for name in ("detect_language", "score_texts", "tokenize_texts")}
    for name, log_path in log_paths.items():
        monkeypatch.setattr(wet_pipeline, name, record_calls(getattr(wet_pipeline, name), str(log_path)))
        log_path.with_suffix(".paused").touch()

    def start_worker(name):
        resources = "gpu=1" if name == "model" else None
        return cluster.start_worker(1, "2GiB", environment={"WORKER_NAME": name}, resources=resources)

    def submit_job(session):
        tokens = wet_pipeline.define_pipeline(session, f"{crawl}/*.warc.wet.gz")
        return tokens.write_parquet(tmp_path / "out/tokens", shards=4, shuffle_seed=1, overwrite=True, wait=False)

    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        workers = {name: start_worker(name) for name in ("first", "second", "model")}
        cluster.wait_for_workers(3)
        with partita.connect(cluster.storage.directory) as session:
            job = submit_job(session)
            for log_path in log_paths.values():  # One worker is killed inside each function.
                name, _ = wait_until(partial(read_running_calls, job, log_path), f"{log_path.name} is called")[0]
                workers[name].kill()
                workers[name] = start_worker(name)
                log_path.with_suffix(".paused").unlink()
            assert job.wait().lost_attempt_count >= 3
        expected_rows, first_texts = compute_expected_rows(pages, model_paths)
        assert_shards_equal(tmp_path / "out/tokens", expected_rows)
        assert {name for name, _ in read_calls(log_paths["score_texts"])} == {"model"}

        log_paths["score_texts"].unlink()
        (crawl / "part-00000.warc.wet.gz").rename(crawl / "renamed.warc.wet.gz")
        pages += write_wet_file(crawl, 4, PAGE_COUNT)
        with partita.connect(cluster.storage.directory) as session:
            submit_job(session).wait()
    expected_rows, texts = compute_expected_rows(pages, model_paths)
    assert_shards_equal(tmp_path / "out/tokens", expected_rows)
    scored_texts = {text for _, batch in read_calls(log_paths["score_texts"]) for text in batch}
    assert scored_texts == texts - first_texts != set()


def test_parser_raises_for_every_truncation_inside_a_record(tmp_path):
    pages = write_wet_file(tmp_path, 0, 5)
    content = (tmp_path / "part-00000.warc.wet.gz").read_bytes()
    assert list(wet_pipeline.parse_wet(io.BytesIO(content))) == pages
    for size in range(1, len(content)):
        try:
            gzip.decompress(content[:size])  # A file that ends between two records is valid.
        except (EOFError, gzip.BadGzipFile):
            with pytest.raises(OSError):
                list(wet_pipeline.parse_wet(io.BytesIO(content[:size])))
