# What the fixes of 0.6.0 cost

Each `bug-*.md` names the cost of its fix. This file has the sum on the main job. Nothing was tuned.

**Method.** 2291b46 (0.5.0) and 672f34b ran alternately, five times each, on an idle machine with 32 cores. The input was
`examples/generate_crawl.py --seed 5507 --files 50 --rows-per-file 32000`. `examples/clean.sql` read 49 of the files as a
local run, then wrote them to a table on a cluster, and refreshed that after the last file was added. Outputs were not compared.

| Seconds, median (range) | 0.5.0 | 672f34b | Ratio |
|---|---|---|---|
| Local run | 3.83 (3.60-3.92) | 3.87 (3.65-4.13) | 1.01 |
| First table version | 3.45 (3.25-3.55) | 3.59 (3.21-3.67) | 1.04 |
| Refresh | 1.32 (1.20-1.58) | 1.53 (1.43-1.64) | 1.16 |
