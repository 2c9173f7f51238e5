"""Plants faults that lose, repeat or misalign rows in one batch, and checks that no such job commits."""

import random

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.execution import runner, session
from partita.execution.scan import decoding_check
from partita.model import thresholds
from partita.model.errors import PermanentTaskError, UsageError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.scheduler.config import SchedulerConfig
from tests.fuzz.scaling import shrink_buffers
from tests.support.in_process_cluster import InProcessCluster, draw_scaled_config
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb
from tests.support.planting import (
    CLEAN,
    EARLY,
    FILTER,
    GROUP,
    LATE,
    NEWEST,
    PAGES,
    TABLE,
    TOTALS,
    WINDOW,
    Jobs,
    disable_samples,
    drop_row,
    edit_source,
    plant_fault,
    repeat_row,
    replace_row,
    swap_values,
)


@pytest.fixture
def jobs(tmp_path):
    return Jobs(tmp_path)


@pytest.fixture
def no_value_check(monkeypatch):
    disable_samples(monkeypatch)


@pytest.mark.parametrize(
    ("target", "argument_index", "change_batch", "query", "arguments"),
    [
        ("scan.fetch._read_selection", None, drop_row, CLEAN, LATE),
        ("scan.fetch._read_selection", None, replace_row, CLEAN, LATE),
        ("scan.fetch._read_selection", None, replace_row, FILTER, {}),
        ("scan.fetch._read_selection", None, swap_values, CLEAN, LATE),
        ("scan.decoder.Decoder.decode_rows", None, swap_values, NEWEST, LATE),
        ("scan.decoder.Decoder._read_pyarrow", None, swap_values, FILTER, {}),
        ("sink.encoder.Encoder.write_row_group", 1, swap_values, FILTER, {}),
        ("sink.encoder.Encoder._encode_with_pyarrow", 1, replace_row, FILTER, {}),
        ("parquet.text_writer._list_pages", 0, swap_values, FILTER, {}),
        ("arrow.cursor.Cursor.read_table", None, drop_row, NEWEST, LATE | {"task_size_bytes": 1}),
        ("exchange_input.ExchangeSlice.read_batches", None, swap_values, WINDOW, EARLY),
        ("exchange_input.ExchangeSlice.read_batches", None, replace_row, TOTALS, {"task_size_bytes": 300_000}),
        ("scan.source_input.SourceRelation.read_batches", None, replace_row, CLEAN, LATE),
        ("stage_query.group_batches", None, drop_row, FILTER, {}),
        ("narrow_query.NarrowResult.join_rows", None, swap_values, FILTER, {}),
        ("narrow_query.NarrowResult.join_rows", None, swap_values, NEWEST, EARLY),
        ("narrow_query.NarrowResult.join_rows", None, replace_row, WINDOW, EARLY),
        ("arrow.cursor.StreamSource._read_batches", None, drop_row, CLEAN, LATE),
        ("arrow.cursor.StreamSource._read_batches", None, replace_row, TOTALS, {"task_size_bytes": 300_000}),
        ("arrow.cursor.Cursor.read_batches", None, replace_row, TOTALS, {}),
        ("arrow.cursor.Cursor.read_batches", None, repeat_row, CLEAN, LATE),
        ("arrow.cursor.Cursor.read_batches", None, drop_row, FILTER, {}),
        ("outputs.filter_hot_keys", None, drop_row, CLEAN, LATE),
        ("outputs.filter_hot_keys", None, drop_row, NEWEST, LATE),
        ("exchange.sorting.SortedRows.gather_rows", None, swap_values, NEWEST, EARLY),
        ("exchange.file_reader._trim_batch", None, replace_row, CLEAN, LATE),
        ("sink.encoder.Encoder.cut_row_groups", None, swap_values, FILTER, {}),
        ("sink.encoder.Encoder.write_row_group", 1, replace_row, FILTER, {}),
        ("sink.partitions.sort_batches", None, swap_values, FILTER, {"options": ", PARTITION_BY (part)"}),
        ("sink.shards._add_shard_indexes", 0, replace_row, FILTER, {"shard_count": 3}),
        ("outputs._write_sink", 0, swap_values, GROUP, {}),
        ("table.table_sink._remove_rejected_rows", None, drop_row, CLEAN, TABLE),
    ],
    ids=lambda value: getattr(value, "__name__", value if isinstance(value, str) and " " not in value else ""),
)
def test_ledger_finds_a_fault_in_one_batch(
    jobs, monkeypatch, no_value_check, target, argument_index, change_batch, query, arguments
):
    plant_fault(monkeypatch, target, change_batch, argument_index)
    jobs.expect_failure(query, **arguments)


CHANGED_BYTES = {
    "decoder": (
        "execution.parquet.text_reader._decode_plain",
        "starts = ",
        "content[offsets[:-1] + 99] = 65; starts = ",
    ),
    "encoder": (
        "execution.parquet.text_writer.write_text_chunk",
        "compress(page)",
        "compress(bytes(page).replace(b'x' * 9, b'xxxxAxxxx'))",
    ),
}
"""No digest covers the middle of a text."""


@pytest.mark.parametrize("name", CHANGED_BYTES)
def test_value_check_finds_a_changed_byte(large_jobs, monkeypatch, name):
    """The sample of a large job has the first row group with a selected row."""
    edit_source(monkeypatch, *CHANGED_BYTES[name])
    large_jobs.expect_failure(f"FROM ({NEWEST}) WHERE id > 420", task_size_bytes=1, **LATE)


@pytest.mark.parametrize(
    ("target", "old_text", "new_text", "query", "arguments"),
    [
        (
            "formats.scan_sql._build_group_sql",
            "< {end}",
            "< {end - 1}",
            f"SELECT id FROM {PAGES} WHERE part = 1",
            {},
        ),
        (
            "formats.scan_sql._build_group_sql",
            "return sql",
            "return sql + ' OFFSET 1'",
            "FROM '{directory}/blocklist.csv' WHERE i > 5",
            {},
        ),
        (
            "execution.sink.compaction._concatenate_files",
            "in sources:",
            "in sources[1:]:",
            f"FROM {PAGES}",
            {},
        ),
        (
            "execution.parquet.assembly.FileAssembler.append_file",
            "self.file.size_bytes - len(MAGIC)",
            "0",
            f"FROM {PAGES}",
            {},
        ),
        (
            "execution.arrow.batches.group_by_first_column",
            "runs.values.to_pylist()",
            "runs.values.to_pylist()[::-1]",
            FILTER,
            {"options": ", PARTITION_BY (part)", "bucket_count": 1},
        ),
        (
            "duckdb_adapter.printer._build_join",
            "SELECT DISTINCT",
            "SELECT",
            f"SELECT id, EXISTS (FROM {PAGES} b WHERE a.url = b.url AND b.id > 99) AS x FROM {PAGES} a",
            {},
        ),
        (
            "execution.exchange.hot_key_filter._select_rows",
            "column(0)",
            "column(0)[1:]",
            NEWEST,
            {"task_size_bytes": None},
        ),
        ("storage.staging.select_output_files", "for f in files if", "for f in files[1:] if", FILTER, {}),
    ],
    ids=[
        "partial file",
        "CSV",
        "compaction",
        "chunk offsets",
        "partition directory",
        "join that multiplies rows",
        "hot key",
        "omitted file",
    ],
)
def test_ledger_finds_wrong_code(jobs, monkeypatch, target, old_text, new_text, query, arguments):
    edit_source(monkeypatch, target, old_text, new_text)
    jobs.expect_failure(query, **{"task_size_bytes": 1} | arguments)


def test_ledger_finds_a_divided_scan_that_streams_all_rows_for_each_part(jobs, monkeypatch, no_value_check):
    relation = "execution.scan.source_input.SourceRelation"
    edit_source(monkeypatch, f"{relation}.divide_scan", "self.is_streamed", "False")
    edit_source(
        monkeypatch, f"{relation}._list_positions", "_clip_splits(self._splits, self._key_range)", "self._splits"
    )
    monkeypatch.setattr("partita.execution.scan.source_input._GROUP_BYTES", 1 << 40)
    monkeypatch.setattr(thresholds, "MIN_SCAN_TO_BROADCAST_RATIO", 0)
    jobs.expect_failure(f"FROM {PAGES} ANTI JOIN '{{directory}}/blocklist.csv' USING (url)", task_size_bytes=500_000)


@pytest.mark.parametrize(
    ("target", "old_text", "new_text", "purge_deleted"),
    [
        ("execution.table.file_updates._read_live_rows", "filter(mask)", "filter(np.roll(mask, 1))", True),
        ("execution.table.file_updates._read_stale_rows", "rows.tobytes()", "(rows ^ 1).tobytes()", False),
        ("execution.table.file_reader.TableFileReader.scan_files", "dtype=np.uint64)", "dtype=np.uint64) + 1", False),
        ("execution.exchange.retained_rows.translate_rows", "np.packbits(is_kept", "np.packbits(is_kept[::-1]", False),
        (
            "execution.exchange.retained_rows.translate_rows",
            "py_buffer(positions)",
            "py_buffer(positions ^ 1 << 32)",
            False,
        ),
        (
            "execution.table.file_updates._read_stale_rows",
            "return stale_rows",
            "a, b = sorted(stale_rows.values(), key=len)[:2]; rows = BitMap64([max(a - b), max(b - a)]); "
            "a ^= rows; b ^= rows; return stale_rows",
            False,
        ),
    ],
    ids=["rewritten file", "deletion vector", "stored rows", "retained mask", "retained positions", "swapped rows"],
)
def test_ledger_finds_wrong_code_in_a_refresh(
    jobs, monkeypatch, no_value_check, target, old_text, new_text, purge_deleted
):
    jobs.write_pages(3, 20)
    jobs.run_query(CLEAN, **TABLE)
    (jobs.directory / "pages-3.parquet").unlink()
    jobs.write_pages(4, 20)
    edit_source(monkeypatch, target, old_text, new_text)
    jobs.expect_failure(CLEAN, **LATE, table=TableOptions(purge_deleted=purge_deleted))


def test_ledger_finds_a_lost_row_of_a_bucketed_input(jobs, monkeypatch):
    jobs.run_query(f"SELECT id, url FROM {PAGES}", bucket_output_by=("url",))
    query, jobs.output_path = (
        f"SELECT url, count(*) AS size FROM '{jobs.output_path}/*.parquet' GROUP BY url",
        jobs.directory / "sizes",
    )
    assert [stage.kind for stage in jobs.run_query(query).stages].count("query") == 1
    jobs.output_path = jobs.directory / "wrong_sizes"
    edit_source(
        monkeypatch, "execution.scan.source_input.SourceRelation.define_scan_view", "{bounds}", "{bounds} OFFSET 1"
    )
    jobs.expect_failure(query)


def test_ledger_finds_a_deleted_row_of_a_delta_input(jobs, monkeypatch, no_value_check):
    jobs.run_query(NEWEST, **TABLE)
    jobs.write_pages(3, 5)
    jobs.run_query(NEWEST, **TABLE)
    query, jobs.output_path = f"SELECT id FROM delta_scan('{jobs.output_path}')", jobs.directory / "copy"
    edit_source(monkeypatch, "execution.scan.deleted_rows.list_live_positions", "] - start)", "] - start - 1)")
    jobs.expect_failure(query)


def test_ledger_finds_a_fault_of_a_merge_level(jobs, monkeypatch, no_value_check):
    config = SchedulerConfig(
        min_merge_open_count=2, open_cost_bytes=1 << 30, task_cost_open_count=0, max_merge_fan_in=3
    )
    jobs.cluster = InProcessCluster(jobs.directory / "storage", config=config)
    run_merge_task = runner._run_merge_task

    def run_with_fault(*arguments):
        with monkeypatch.context() as patch:
            plant_fault(patch, "exchange.sorting.SortedRows.gather_rows", swap_values)
            return run_merge_task(*arguments)

    monkeypatch.setattr(runner, "_run_merge_task", run_with_fault)
    jobs.expect_failure(f"SELECT a.text, b.url FROM {PAGES} a JOIN {PAGES} b USING (id)", task_size_bytes=1, **EARLY)


def test_retained_run_balances_under_other_column_names(jobs):
    jobs.run_query(NEWEST, **LATE)
    rows = f"SELECT url AS address, text, id AS page_id FROM {PAGES}"
    query = f"FROM ({rows}) QUALIFY row_number() OVER (PARTITION BY address ORDER BY page_id DESC) = 1"
    assert jobs.run_query(query, **LATE).reused_file_count == 3


@pytest.mark.parametrize("seed", range(4))
def test_steps_have_exact_row_counts_under_retries_and_splits(jobs, seed):
    jobs.cluster = InProcessCluster(jobs.directory / "storage", seed, draw_scaled_config(random.Random(seed)), 4)
    status = jobs.run_query(CLEAN, **(LATE if seed % 2 else EARLY), broadcast_limit_bytes=(seed // 2) << 20)
    steps = {step.name: step for stage in status.stages for step in stage.steps}
    assert steps[f"scan {jobs.directory.name}/pages-*.parquet"].output_row_count == 600
    assert steps[f"scan {jobs.directory.name}/blocklist.csv"].output_row_count == 20
    assert steps["top 1 per key: url"].output_row_count == 406
    assert steps["anti join: url = url"].input_row_counts[1] == 20
    assert steps["write output"].output_row_count == assert_matches_duckdb(jobs.format_script(CLEAN), jobs.output_path)
    dropped_counts = [
        step.input_row_counts[0] - step.output_row_count for step in steps.values() if step.input_row_counts
    ]
    assert 600 - sum(dropped_counts) == status.output_row_count
    manifest = msgspec.json.decode(next(jobs.output_path.glob("*manifest*")).read_bytes())
    assert [step["name"] for stage in manifest["row_ledger"] for step in stage["steps"]] == list(steps)


PARTITIONED = {"options": ", PARTITION_BY (part)"}
IDS = f"SELECT id, part FROM {PAGES}"
ONE_TASK = {"task_size_bytes": 1 << 30}
SUBSTITUTIONS = {
    "row range": (
        "formats.scan_sql._build_group_sql",
        "initial=0",
        "initial=-(first.row_group_start == 2)",
        IDS,
        {},
    ),
    "file of a task": (
        "scheduler.graph.indexes.SourceIndex.pack_splits",
        "get_content(start, end)",
        "get_content(start - (key_range.start == 6), end - (key_range.start == 6))",
        IDS,
        {},
    ),
    "snapshot of a file": (
        "execution.scan.snapshot_task._SnapshotBuilder._read_file",
        "num_row_groups",
        "num_row_groups - 1",
        FILTER,
        {},
    ),
    "file of a snapshot": (
        "execution.scan.snapshot_task._SnapshotBuilder.build_snapshots",
        "pack(snapshots)",
        "pack(snapshots[:1] * 3)",
        IDS,
        {},
    ),
    "hot key": (
        "execution.exchange.hot_key_filter._select_rows",
        "array(row_indexes",
        "array(np.roll(row_indexes, 1)",
        NEWEST,
        {"task_size_bytes": None},
    ),
    "output directory": ("execution.outputs._write_sink", "member.name", "sink.members[0].name", GROUP, {}),
    "compacted partition": (
        "execution.sink.compaction.compact_files",
        "tag=",
        "partition_directory='part=0', tag=",
        IDS,
        PARTITIONED,
    ),
    "staged partition": ("storage.staging._add_partition", "{file.partition_directory}", "part=0", IDS, PARTITIONED),
    "staged file": (
        "storage.staging.arrange_output_files",
        "groupby(files",
        "groupby(files[:1] * 2",
        IDS,
        PARTITIONED,
    ),
    "file of a reader": (
        "formats.scan_sql._group_splits",
        "list(run)",
        "(files := list(run))[:1] + files[:-1]",
        IDS,
        ONE_TASK,
    ),
    "opened file": (
        "execution.scan.source_input.SourceRelation._open_parquet",
        "ParquetInput(splits[index]",
        "ParquetInput(msgspec.structs.replace(splits[index], file=splits[0].file)",
        IDS,
        ONE_TASK,
    ),
    "routing key": (
        "execution.stage_query.StageQuery.__init__",
        "} AS UINTEGER",
        "} // {1 + (task.key_range.start == 2)} AS UINTEGER",
        WINDOW,
        EARLY | {"bucket_count": 3},
    ),
    "consumer of a block": (
        "execution.exchange.file_reader._trim_batch",
        "get_routing_keys(batch)",
        "get_routing_keys(batch) // (1 + ('page1' in batch[2].to_pylist()))",
        WINDOW,
        EARLY | {"bucket_count": 3},
    ),
    "condition of an output": (
        "execution.sink.fan_out.write_targets",
        "target.condition_name))",
        "fan_out.targets[0].condition_name))",
        GROUP,
        {},
    ),
    "writer of an output": ("execution.sink.fan_out.write_targets", "zip(writers", "zip(writers[::-1]", GROUP, {}),
    "written partition": (
        "execution.sink.sink._finish_file",
        "request.partition_directory",
        "'part=0'",
        IDS,
        PARTITIONED,
    ),
    "compacted files": (
        "scheduler.graph.task_builder.build_task",
        "sink_files[key_range.start : key_range.end]",
        "sink_files[:1] * (key_range.end - key_range.start)",
        IDS,
        {},
    ),
    "compacted pages": (
        "execution.parquet.assembly.FileAssembler.append_file",
        "write(content)",
        "write(vars(self).setdefault(str(len(content)), content))",
        IDS,
        {"options": ", COMPRESSION uncompressed"},
    ),
    "compacted offsets": (
        "execution.parquet.assembly.FileAssembler.append_file",
        "- len(MAGIC)",
        "- len(MAGIC) + bool(self.row_count)",
        IDS,
        {},
    ),
}
REFRESH_SUBSTITUTIONS = {
    "retained files": ("model.position_map.build_segments", "current_keys[order]", "current_keys[order][::-1]"),
    "remove action": ("storage.delta.entry_format.format_entry", "in removed_files", "in removed_files[1:]"),
    "add action": ("storage.delta.entry_format.format_entry", "in added_files", "in added_files[1:]"),
    "copied row": ("execution.table.row_fetch.fetch_table_rows", "array(positions", "array(positions // 2 * 2"),
    "stored identities": (
        "execution.table.file_reader.TableFileReader.scan_files",
        "dtype=np.uint64)",
        "dtype=np.uint64)[::-1]",
    ),
    "rewritten values before their digest": (
        "execution.table.file_reader.TableFileReader.read_rows",
        "convert(batch,",
        "convert(batch if column_names else batch.set_column(0, batch.field(0), batch[0][::-1]),",
    ),
    "rewritten values": (
        "execution.table.file_reader.TableFileReader.read_rows",
        "convert(batch, row_index)",
        "(batch := convert(batch, row_index)).set_column(0, batch.field(0), batch[0][:: 1 if column_names else -1])",
    ),
    "vector file": ("execution.table.file_updates._write_vector_file", "path = ", "data = data[:-2]; path = "),
    "vector path": ("storage.delta.entry._VersionBuilder._add_vector_file", ", file_id)", ", file_id[::-1])"),
    "added path": ("storage.delta.entry._VersionBuilder.add_output_file", "TableFile(path", "TableFile(name"),
}


@pytest.mark.parametrize("name", SUBSTITUTIONS)
def test_ledger_finds_a_fault_that_keeps_the_row_counts(jobs, monkeypatch, name):
    *edit, query, arguments = SUBSTITUTIONS[name]
    edit_source(monkeypatch, *edit)
    jobs.expect_failure(query, **{"task_size_bytes": 1} | arguments)


@pytest.mark.parametrize("name", REFRESH_SUBSTITUTIONS)
def test_ledger_finds_a_refresh_fault_that_keeps_the_row_counts(jobs, monkeypatch, name):
    query = f"{WINDOW} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1"
    jobs.write_pages(3, 20)
    jobs.run_query(query, **TABLE)
    (jobs.directory / "pages-3.parquet").unlink()
    jobs.write_pages(4, 20)
    edit_source(monkeypatch, *REFRESH_SUBSTITUTIONS[name])
    jobs.expect_failure(query, **LATE, table=TableOptions(purge_deleted=name.startswith("rewritten")))


def test_ledger_finds_rewritten_rows_in_another_partition(jobs, monkeypatch):
    arguments = LATE | PARTITIONED | {"table": TableOptions(purge_deleted=True)}
    jobs.run_query(NEWEST, **arguments)
    jobs.write_pages(3, 20)
    edit_source(monkeypatch, "execution.table.file_updates.update_table_files", "directory, pipe", "'part=0', pipe")
    jobs.expect_failure(NEWEST, **arguments)


SPARSE = f"FROM ({NEWEST}) WHERE id < 250 OR id % 50 IN (21, 22, 23, 42)"
SELECTION = "execution.parquet.page_selection._build_selection"
UNSAMPLED_FAULTS = {
    "row range": SUBSTITUTIONS["row range"],
    "positions of files": (
        "formats.scan_sql._add_positions",
        "ROW_INDEX_BITS for split in group]",
        "ROW_INDEX_BITS for split in group][::-1]",
        NEWEST,
        LATE | {"task_size_bytes": None},
    ),
    "NULL statistics": (
        "execution.scan.parquet_file.ParquetFile.has_no_nulls",
        "== 0",
        ">= 0",
        f"SELECT id FROM {PAGES} WHERE text IS NOT NULL",
        {},
    ),
    "filtered positions": (
        "execution.scan.source_input.SourceRelation._list_positions",
        "is_wrong = ",
        "batch = batch.set_column(0, batch.field(0), pa.array(batch[0].to_numpy() ^ 1)); is_wrong = ",
        f"FROM {PAGES} WHERE id % 3 > 0",
        {},
    ),
    "selected rows": (SELECTION, "row_counts * ~is_selected)", "row_counts * ~is_selected) + 1", SPARSE, LATE),
    "selected pages": (SELECTION, "offsets[index])) for", "offsets[index - 1])) for", SPARSE, LATE),
    "decoded pages": ("execution.scan.decoder.Decoder._open_pages", "row_indexes", "row_indexes - 1", SPARSE, LATE),
    "decoded NULLs": ("execution.parquet.text_reader._decode_data_page", ") > 0", ")[::-1] > 0", NEWEST, LATE),
    "encoded NULLs": (
        "execution.parquet.text_writer._list_pages",
        "valid_indexes + len",
        "np.roll(valid_indexes, values.null_count) + len",
        NEWEST,
        LATE,
    ),
    "narrow input": (
        "execution.narrow_query.IndexedRelation.read_indexed_batches",
        "array(indexes",
        "array(np.roll(indexes, 1)",
        NEWEST,
        EARLY,
    ),
    "narrow result": (
        "execution.narrow_query.NarrowResult.__init__",
        "result.combine_chunks()",
        "result.take(np.arange(len(result)) // (1 + bool(pipeline.task.key_range.start))).combine_chunks()",
        FILTER,
        {},
    ),
}


@pytest.fixture
def large_jobs(jobs, monkeypatch):
    jobs.sample_like_large_job(monkeypatch)
    return jobs


@pytest.mark.parametrize("name", UNSAMPLED_FAULTS)
def test_large_job_finds_a_fault_outside_the_random_sample(large_jobs, monkeypatch, name):
    *edit, query, arguments = UNSAMPLED_FAULTS[name]
    edit_source(monkeypatch, *edit)
    large_jobs.expect_failure(query, **{"task_size_bytes": 1} | arguments)


def test_ledger_finds_a_wrong_value_that_makes_a_filter_drop_its_row(large_jobs, monkeypatch, no_value_check):
    plant_fault(monkeypatch, "scan.decoder.Decoder._decode_text", replace_row)
    large_jobs.expect_failure(f"FROM {PAGES} WHERE suffix(text, md5(id::VARCHAR))")


def test_ledger_finds_the_text_of_another_row_group(large_jobs, monkeypatch, no_value_check):
    edit_source(monkeypatch, "execution.scan.parquet_file.ParquetFile.decode_text", "[row_group_index]", "[0]")
    large_jobs.expect_failure(f"FROM {PAGES}", **ONE_TASK)


def test_ledger_finds_a_lost_row_of_a_cached_broadcast(jobs, monkeypatch, no_value_check):
    edit_source(monkeypatch, "execution.exchange_input.ExchangeSlice._read_all_batches", "(batch)\n", "(batch[1:])\n")
    with shrink_buffers(256):
        jobs.expect_failure(f"FROM {PAGES} ANTI JOIN '{{directory}}/blocklist.csv' USING (url)", **ONE_TASK)


def test_one_task_of_all_executors_checks_each_kind(large_jobs, monkeypatch):
    def run_in_new_executor(*arguments):
        session._sessions.clear()
        return run_task(*arguments)

    run_task, subjects = runner._run_task, []
    monkeypatch.setattr(runner, "_run_task", run_in_new_executor)
    monkeypatch.setattr(decoding_check, "check_sample", lambda subject, *_: subjects.append(subject))
    status = large_jobs.run_query(f"FROM {PAGES}", task_size_bytes=1)
    assert status.stages[1].task_count == 12 and len(subjects) in (2, 3)  # The first, and with and without NULLs.


def test_sample_of_a_sparse_fetch_is_not_empty(large_jobs, monkeypatch):
    monkeypatch.setattr(thresholds, "SPARSE_VALUE_CHECK_BYTES", 0)
    edit_source(monkeypatch, *CHANGED_BYTES["decoder"])
    large_jobs.expect_failure(f"FROM ({NEWEST}) WHERE id BETWEEN 541 AND 544", **LATE)


def test_sample_mismatch_ends_the_job_although_no_driver_receives_it(large_jobs, monkeypatch):
    """A takeover follows each attempt, and a second attempt would pass."""
    monkeypatch.setattr(large_jobs.cluster, "_draw_fault", lambda: "takeover")
    edit_source(monkeypatch, *CHANGED_BYTES["decoder"])
    job = large_jobs.cluster.submit_request(JobRequest(large_jobs.format_script(FILTER), JobSettings()))
    with pytest.raises(PermanentTaskError, match="decoding a sample"):
        large_jobs.cluster.run_job(job)
    with pytest.raises(UsageError, match="cannot be resumed"):
        job.resume()


def test_scan_of_whole_and_partial_files_is_counted_without_virtual_columns(jobs):
    path = jobs.directory / "numbered.parquet"
    pq.write_table(pa.table({"file_row_number": range(1000, 0, -1)}), path, row_group_size=100)
    script = jobs.format_script(f"FROM read_parquet({[str(path)] * 5})")
    run_script(script, JobSettings(task_size_bytes=path.stat().st_size * 5 // 2))
    assert assert_matches_duckdb(script, jobs.output_path) == 5000
