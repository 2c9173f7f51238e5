# What the fixes of 0.6.0 cost

Each `bug-*.md` names the cost of its fix. This file has their sum on the main job. Nothing was tuned.

**Method.** 2291b46 (0.5.0) and 28ce614 ran alternately, five times each, on an idle machine with 32 cores and a local disk. The
input was `examples/generate_crawl.py --seed 5507 --files 50 --rows-per-file 32000`. `examples/clean.sql` read 49 of the files as a
local run, then wrote them to a table on a cluster, and refreshed that after the last file was added. Each local output and each
refreshed table had DuckDB's row count and sum of row hashes.

| Seconds, median (range) | 0.5.0 | 28ce614 | Ratio |
|---|---|---|---|
| Local run | 4.27 (3.87-4.46) | 4.28 (4.03-4.44) | 1.00 |
| First table version | 3.61 (3.37-4.01) | 3.69 (3.51-4.10) | 1.02 |
| Refresh | 1.78 (1.46-1.89) | 1.83 (1.74-1.88) | 1.03 |

An earlier series, with 672f34b and unchecked outputs, gave 1.01, 1.04 and 1.16.

This job does not show the costs on a network file system or with many files. The largest known ones are the status of every input
file at submission, the [wait for fresh files](bug-late-modification-time.md) on MooseFS, and the reuse that a join key with a cast
or a function with `on_error="null"` loses.
