# Shards, and outputs that training tools open

## Exactly equal shards with one exchange

Equal row counts need each row's rank in the whole output. The options:

| Option | Cost |
|---|---|
| `hash % N` | The counts differ by about the square root of a shard's rows. |
| `ntile` with `PARTITION_BY` | A sample and a counting pass, and several files per shard |
| Cut in the compaction step, which knows all row counts | The row groups at each boundary must be decoded and encoded again. |
| Take the rank from the exchange's index | One more block read per file and task |

The last was built. The routing key is the top of the shuffle hash, which is uniform, so there is no sample. An exchange
file is sorted and indexed by that key, so a task can count the rows before its range exactly. It cuts its files at the
shard boundaries, and compaction joins the pieces. Task boundaries therefore have no effect on the rows of a shard, and a
task that runs out of memory is split as usual. The driver checks the number of files and each row count before the commit.

The hash is of the row's origin, not of its values, so equal rows are spread too.

1.92 GB in 1,050,000 pages, zstd level 1, 8 cores of a busy machine. The first two rows ran alternately.

| Job | Seconds | CPU seconds of tasks | Exchanged |
|---|---|---|---|
| `--shards 16` | 15.4, 14.9, 15.3 | 67, 69, 66 | 2.29 GB |
| DuckDB, `ntile(16)` with `PARTITION_BY`, 12 GB of memory | 12.9, 13.4, 12.1 | 83, 90, 81 | |
| Partita, the same `ntile` script | 12.3 | 62 | 2.29 GB |
| `--shards 1000` | 13.4 | 72 | 2.29 GB |

With 400 MB of task memory, 1 and 1,000 shards both peaked under 281 MB, and no attempt failed.

So `--shards 16` takes 1.2 times as long as DuckDB. The scan takes 3.8 s, sorting and encoding 5.5 s, and compaction 3.7 s
for only 6 CPU seconds: it writes and fsyncs the output a second time. A plain copy of this input takes 4.0 s. Compaction
would vanish if each task held whole shards. That needs the exact boundary keys before the exchange, and so a pass that
applies all filters, including those on the text. It would also limit the tasks to N. It was not tried.

## Hugging Face `datasets` and Polars

`load_dataset("parquet", data_dir=OUT)` read `_manifest.json` as Parquet, and `polars.read_parquet(OUT)` refuses a
directory with two file extensions. Tried with datasets 5.3 and Polars 2.2:

| Name of the manifest | `datasets` | Polars |
|---|---|---|
| `_manifest.json`, `_manifest`, `_metadata`, `_SUCCESS`, `_partita/manifest.json` | Fails | Fails |
| `.manifest.json`, `.manifest`, `.x.crc`, `.partita/manifest.json`, `__partita/manifest.json` | Reads | Fails |
| `_manifest.parquet`, without rows | Fails | Reads |
| `.manifest.parquet`, without rows | Reads | Reads |
| `_manifest.json`, and `train` in the names of the data files | Reads | Fails |

The one layout that both accept has no `_manifest.json`, which is documented and which users' programs read. Its manifest
would also match every `*.parquet` glob that includes hidden files, and count as one more shard. So the data files got the
suffix, and Polars needs a glob.

The danger was that `train` in a name could move the files of `night/test` into the training split. It does not:
`datasets` looks at directory names first. Six layouts, among them `train` with `test` and `corpus` with `test`, gave the
same splits with and without the suffix.
