from itertools import pairwise

import pyarrow.parquet as pq
import pytest

from tests.support.command import run_command
from tests.support.oracle import assert_matches_duckdb


def write_shards(workspace, *arguments):
    """Returns the ids in each file."""
    run_command(*workspace.get_arguments("--overwrite", *arguments))
    assert_matches_duckdb(workspace.script.read_text(), workspace.output, {"data": str(workspace.directory)})
    return [pq.read_table(path)["id"].to_pylist() for path in sorted(workspace.output.glob("*.parquet"))]


def list_neighbours(shards):
    return {frozenset(pair) for ids in shards for pair in pairwise(ids)}


def test_shards_depend_only_on_the_seed(workspace):
    shards = write_shards(workspace, "--shards=6", "--shuffle-seed=1", "--slots=1")
    assert list(map(len, shards)) == [117] * 4 + [116] * 2
    many_tasks = ("--workers=2", "--slots=1", "--buckets=13", "--task-size=1", "--late-materialization=on")
    assert write_shards(workspace, "--shards=6", "--shuffle-seed=1", *many_tasks) == shards
    run_command("verify", workspace.output)
    other_shards = write_shards(workspace, "--shards=6", "--shuffle-seed=2", "--slots=1")
    assert len(list_neighbours(shards) & list_neighbours(other_shards)) < 10


@pytest.mark.parametrize(("row_count", "arguments"), [(0, ()), (2, ()), (3, ("--buckets=4",)), (998, ("--buckets=7",))])
def test_shards_keep_order_by_and_may_be_empty(workspace, row_count, arguments):
    query = f"FROM '{{data}}/pages/*.parquet' WHERE id < {row_count} ORDER BY id DESC"
    workspace.script.write_text(f"COPY ({query}) TO '{{output}}' (FORMAT parquet)")
    shards = write_shards(workspace, "--shards=4", "--slots=2", *arguments)
    assert list(map(len, shards)) == [len(range(index, row_count, 4)) for index in range(4)]
    assert [page_id for ids in shards for page_id in ids] == list(reversed(range(row_count)))


@pytest.mark.parametrize("arguments", ["--shards=0", "--shuffle-seed=1", "--shards=2 --bucket-output-by=url"])
def test_invalid_options(workspace, arguments):
    assert "shard" in run_command(*workspace.get_arguments(*arguments.split()), exit_code=2).stderr
