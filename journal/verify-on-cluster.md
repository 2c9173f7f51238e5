# Verifying on the cluster

One client reads 100 TB at 2.5 GB/s in 11 hours.

| Option | Verdict |
|---|---|
| A new kind of task, source and sink | Not built. It would touch the model, the executor, sizing and the commit. |
| An ordinary job that calls the client's check as a Python function, over a Parquet list of the files | Chosen. It has retries, speculation, priorities and the web UI, and adds nothing to `execution/` or `model/`. |

The price: client and workers need one Python minor version, and a file that takes over 30 s shows as a stalled call.

The main job's output (3.8 GB in 48 files), on 8 cores of a loaded machine, alternately. The first pair read from disk
and started cold executors; the others read from the page cache.

| | Seconds |
|---|---|
| In the client | 5.3, 1.1, 1.2 |
| With `--storage`, 8 slots | 3.7, 2.4, 2.4, of which the 24 tasks took 1.0, 0.3, 0.3 |

On one machine the job only adds about 1.2 s. The gain on many machines is not measured.
