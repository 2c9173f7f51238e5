import numpy as np
import pyarrow as pa
import pytest

from partita.execution.arrow.string_views import compact_views, copy_views, take_rows
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb

VALUES = [None if index % 5 == 0 else "é" * index for index in range(100)]


@pytest.mark.parametrize("indexes", [[1], [0, 0, 3, 3, 89], list(range(90)), [0, *range(89)], list(range(10, 90))])
def test_take_rows_of_a_sliced_view_array(indexes):
    (selected,) = take_rows([pa.array(VALUES).cast(pa.string_view())[10:]], np.array(indexes))
    selected.validate(full=True)
    assert copy_views(pa.record_batch([selected], ["x"]))["x"] == pa.array(VALUES[10:], pa.large_string()).take(indexes)


def test_few_selected_rows_release_the_other_text():
    (selected,) = take_rows([pa.array(["x" * 1000] * 100).cast(pa.string_view())], np.array([3]))
    assert selected.get_total_buffer_size() < 2000


@pytest.mark.parametrize(
    ("buffer_count", "row_count", "is_copied"), [(1, 4000, False), (1, 2000, True), (40, 4000, True)]
)
def test_compaction_copies_only_small_or_partly_unused_buffers(buffer_count, row_count, is_copied):
    pieces = np.split(np.arange(4000), buffer_count)
    text = pa.concat_arrays([pa.array([f"{i:1000}" for i in piece]).cast(pa.string_view()) for piece in pieces])
    batch = pa.record_batch([text[:row_count]], ["text"])
    actual = compact_views(batch)
    assert actual == batch
    assert (actual["text"].buffers()[2].address != text.buffers()[2].address) == is_copied


@pytest.mark.parametrize("late_materialization", ["on", "off"])
@pytest.mark.parametrize("options", ["", ", COMPRESSION gzip"])
def test_wide_text_and_blobs_reach_both_writers(tmp_path, late_materialization, options):
    run_in_duckdb(f"""COPY (SELECT i, if(i % 7 = 0, NULL, repeat(md5(i::VARCHAR), i % 200)) AS text,
        encode(text) AS data FROM range(3000) t(i)) TO '{tmp_path}/input.parquet'""")
    text = f"""COPY (SELECT *, rtrim(text, '0123^-]\\') AS trimmed FROM (FROM '{tmp_path}/input.parquet'
        QUALIFY row_number() OVER (PARTITION BY i % 2000 ORDER BY i) = 1) WHERE text IS NULL OR strlen(text) % 3 > 0)
        TO '{tmp_path}/output' (FORMAT parquet {options})"""
    run_script(text, JobSettings(bucket_count=3, late_materialization=late_materialization))
    assert assert_matches_duckdb(text, tmp_path / "output") > 1000
