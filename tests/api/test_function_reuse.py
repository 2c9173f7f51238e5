"""A change that a function may depend on ends the reuse of its results, and is named."""

import decimal
import os
import string

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.udf.packages import hash_builds
from tests.api.test_installed_modules import list_distribution_files
from tests.support.cluster import Cluster
from tests.support.stored_functions import write_files


def strip_text(text: str) -> str:
    return text.strip(string.punctuation)


def test_refresh_names_the_variable_that_ended_reuse(tmp_path, monkeypatch, caplog):
    pq.write_table(pa.table({"text": ["ab!"]}), tmp_path / "input.parquet")
    with partita.connect(slots=1) as session:
        session.create_function("strip_text", strip_text, version="1")
        texts = session.read_parquet(tmp_path / "input.parquet").select("strip_text(text) AS text")
        texts.write_delta(tmp_path / "table")
        monkeypatch.setattr(string, "punctuation", "a!")
        status = texts.write_delta(tmp_path / "table", overwrite=True).wait()
    assert "the variable string.punctuation of the function strip_text has changed" in status.table.note
    assert "string.punctuation" in caplog.text


def test_generator_runs_in_the_decimal_context(tmp_path):
    def round_prices(file):
        for line in file.read().decode().split():
            yield (str(decimal.Decimal(line).quantize(decimal.Decimal("0.01"))),)

    (tmp_path / "prices.txt").write_text("0.125 0.145")
    with decimal.localcontext(rounding=decimal.ROUND_HALF_UP), partita.connect(slots=1) as session:
        prices = session.read_files(tmp_path / "prices.txt", round_prices, pa.schema({"price": pa.string()}))
        assert prices.to_arrow()["price"].to_pylist() == ["0.13", "0.15"]


def install_scorer(directory, score):
    files = list_distribution_files("text-scorer", "1")
    write_files(directory, files | {"site-packages/text_scorer/__init__.py": f"def get_score(): return {score}"})
    return str(directory / "site-packages")


def test_build_digest_covers_an_edited_file_but_not_the_location(tmp_path, monkeypatch):
    digests = []
    for name, score in (("first", 1), ("second", 1), ("second", 2)):
        monkeypatch.syspath_prepend(install_scorer(tmp_path / name, score))
        os.utime(tmp_path / name / "site-packages/text_scorer/__init__.py", (score, score))
        digests.append(hash_builds(["text-scorer"]))
    assert digests[0] == digests[1] != digests[2]


def test_job_cannot_mix_builds_of_one_version(tmp_path, monkeypatch):
    def get_score(key):
        import text_scorer

        return text_scorer.get_score() / (key == 0 or (tmp_path / "repaired").exists())

    paths = [install_scorer(tmp_path / str(index), index) for index in range(2)]
    for index in range(2):
        pq.write_table(pa.table({"id": [index]}), tmp_path / f"{index}.parquet")
    monkeypatch.syspath_prepend(paths[0])
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        worker = cluster.start_worker(1, environment={"PYTHONPATH": paths[0]})
        with partita.connect(cluster.storage.directory, task_size=1) as session:
            session.create_function("get_score", get_score, ["BIGINT"], "DOUBLE")
            scores = session.read_parquet(tmp_path / "*.parquet").select("get_score(id)")
            job = scores.write_parquet(tmp_path / "output", wait=False)
            with pytest.raises(partita.JobFailedError, match="ZeroDivisionError"):
                job.wait()
            worker.process.kill()
            cluster.wait_for_workers(0)
            (tmp_path / "repaired").touch()
            cluster.start_worker(environment={"PYTHONPATH": paths[1]})
            job.resume()
            with pytest.raises(partita.JobFailedError, match="Give all workers the same build"):
                job.wait()
