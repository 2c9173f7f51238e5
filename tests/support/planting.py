"""Plants faults in the executor, and runs jobs on 600 rows through the real scheduler and commit."""

import inspect
import itertools
import pkgutil
import sys
import textwrap
from collections import deque
from collections.abc import Iterator

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.execution.arrow.string_views import gather_rows
from partita.model import thresholds
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.scheduler.config import SchedulerConfig
from tests.support.in_process_cluster import InProcessCluster

PAGES = "'{directory}/pages-*.parquet'"
NEWEST = f"FROM {PAGES} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1"
CLEAN = f"SELECT * FROM ({NEWEST}) ANTI JOIN '{{directory}}/blocklist.csv' USING (url) WHERE text NOT LIKE '%7'"
FILTER = f"FROM {PAGES} WHERE part = 1 OR id > 70"
WINDOW = f"SELECT *, count(*) OVER (PARTITION BY url) AS size FROM {PAGES}"
TOTALS = f"SELECT url, sum(id) AS total FROM {PAGES} GROUP BY url"
GROUP = (
    f"CREATE VIEW newest AS {NEWEST}; COPY (FROM newest WHERE part = 0) TO '{{output}}/even' (FORMAT parquet);"
    "COPY (FROM newest WHERE part = 1) TO '{output}/odd' (FORMAT parquet)"
)
LATE, EARLY = {"late_materialization": "on"}, {"late_materialization": "off"}
TABLE = LATE | {"table": TableOptions()}


class Jobs:
    def __init__(self, directory):
        self.directory = directory
        self.output_path = directory / "output"
        self.cluster = InProcessCluster(directory / "storage", config=SchedulerConfig(max_uncompacted_file_count=1))
        for index in range(3):
            self.write_pages(index)
        duckdb.sql(f"COPY (SELECT 'page' || i * 9 AS url, i FROM range(20) t(i)) TO '{directory}/blocklist.csv'")

    def write_pages(self, index, row_count=200):
        """A tenth of the rows have one URL. The texts have one length and one prefix."""
        rows = duckdb.sql(
            "SELECT id, if(id % 10 = 0, 'hot', 'page' || id % 450) AS url, id % 2 AS part, "
            f"repeat('x', 1200) || md5(id::VARCHAR) AS text FROM range({200 * index}, {200 * index + row_count}) t(id)"
        )
        path = self.directory / f"pages-{index}.parquet"
        pq.write_table(rows.to_arrow_table(), path, row_group_size=50, use_dictionary=False, compression="none")

    def sample_like_large_job(self, monkeypatch):
        """Also gives the files small pages, and the last one NULLs."""
        for name in ("VALUE_CHECK_BYTES", "MIN_COMPRESSED_PAGE_BYTES", "MIN_TEXT_CHUNK_BYTES"):
            monkeypatch.setattr(thresholds, name, 1)
        monkeypatch.setattr(thresholds, "MIN_DECODED_PAGE_BYTES", 2000)
        for path in self.directory.glob("pages-*"):
            rows = duckdb.sql(f"SELECT * REPLACE (if(id > 400 AND id % 7 = 0, NULL, text) AS text) FROM '{path}'")
            options = {"use_dictionary": False, "compression": "none", "data_page_size": 1, "write_batch_size": 5}
            pq.write_table(rows.to_arrow_table(), path, row_group_size=50, **options)

    def format_script(self, query, options=""):
        script = query if query.startswith("CREATE") else f"COPY ({query}) TO '{{output}}' (FORMAT parquet{options})"
        return script.format(directory=self.directory, output=self.output_path)

    def run_query(self, query, options="", **settings):
        request = JobRequest(self.format_script(query, options), JobSettings(**settings), overwrite=True)
        return self.cluster.run_request(request)

    def expect_failure(self, query, **arguments):
        published = sorted(self.output_path.rglob("*.json"))
        with pytest.raises((AssertionError, PermanentTaskError), match="integrity check failed"):
            self.run_query(query, **arguments)
        assert sorted(self.output_path.rglob("*.json")) == published


def disable_samples(monkeypatch):
    monkeypatch.setattr("partita.execution.pipeline.Pipeline.is_sampled", lambda *_: False)
    monkeypatch.setattr("partita.execution.outputs.check_routing_keys", lambda batches, *_: batches)


def drop_row(batch):
    return batch[1:]


def repeat_row(batch):
    return gather_rows(batch, np.array([0, *range(len(batch))]))


def replace_row(batch):
    return gather_rows(batch, np.array([1, *range(1, len(batch))]))


def swap_values(batch):
    """Exchanges the first and last value of one column: the text, or else the last column."""
    index = next((i for i, name in enumerate(batch.schema.names) if name.startswith("text")), batch.num_columns - 1)
    swapped = gather_rows(batch, np.array([len(batch) - 1, *range(1, len(batch) - 1), 0]))
    return batch.set_column(index, batch.field(index), swapped.column(index))


def plant_fault(monkeypatch, target, change_batch, argument_index=None, batch_index=0):
    """Changes one batch, table or array that the function returns, or that it receives as an argument.

    batch_index counts those with 3 rows or more. The result is a list that receives the original batch.
    """
    function, indexes, changed_batches = (
        pkgutil.resolve_name(target := f"partita.execution.{target}"),
        itertools.count(),
        [],
    )

    def change_value(value):
        if isinstance(value, Iterator):
            return (change_value(item) for item in value)
        if type(value) is tuple:
            return tuple(map(change_value, value))
        for index in range(len(value)) if isinstance(value, list | deque) else ():
            value[index] = change_value(value[index])
        if (
            not isinstance(value, pa.RecordBatch | pa.Table | pa.Array)
            or len(value) < 3
            or next(indexes) != batch_index
        ):
            return value
        changed_batches.append(value)
        if isinstance(value, pa.Table):
            return pa.table(change_batch(pa.concat_batches(value.to_batches())))
        return change_batch(pa.record_batch([value], [""]))[0] if isinstance(value, pa.Array) else change_batch(value)

    def call_function(*arguments, **keywords):
        if argument_index is None:
            return change_value(function(*arguments, **keywords))
        arguments = (change_value(value) if i == argument_index else value for i, value in enumerate(arguments))
        return function(*arguments, **keywords)

    monkeypatch.setattr(target, call_function)
    for name, module in sys.modules.items():
        if name.startswith("partita.") and vars(module).get(attribute := target.rpartition(".")[2]) is function:
            monkeypatch.setattr(module, attribute, call_function)
    return changed_batches


def edit_source(monkeypatch, target, old_text, new_text):
    function = pkgutil.resolve_name(f"partita.{target}")
    source, definitions = textwrap.dedent(inspect.getsource(function)), {}
    assert old_text in source
    exec(source.replace(old_text, new_text), function.__globals__, definitions)
    monkeypatch.setattr(function, "__code__", definitions[function.__name__].__code__)
