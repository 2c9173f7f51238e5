# Reducing a hot key before the exchange

## Problem

One key cannot be split by hashing. For top-k per key, each producer can drop the rows that lose within its own input.
Nearly all keys of a crawl have one to three rows, so doing that for every key gains nothing.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A partial `row_number()` in the scan's SQL, as Spark and Trino do | DuckDB would materialize and sort the page text of every task. |
| A narrow first scan that finds the losers, then an anti join | It computes every key twice, and reads the text twice for a content hash. |
| Sampling hot keys while planning | It misses a key that is hot in only some files, and delays every job. |
| **Detect runs of one routing key in the producer's output** | Chosen. |

The producer cuts its rows into 16 MB segments and sorts their routing keys. For a key with at least `2k + 8` rows it sends
only the key and ordering columns to DuckDB, which compares real keys, so a hash collision is harmless. Segments are cut
by row sizes, not by batches or the memory limit, because lineage compares the checksums of repeated attempts.

The same filter serves `rank()`, `dense_rank()` and the right side of a semi, anti or mark join.

## Measurements

The first stage of `clean.sql` over six files (300,000 rows), in one process on a loaded machine. CPU seconds of three
alternating runs:

| Data, path | With the filter | Without | Rows written |
|---|---|---|---|
| Uniform, payload | 7.16 7.44 7.39 | 7.08 6.90 6.82 | all |
| Uniform, keys | 0.60 0.59 0.63 | 0.55 0.63 0.53 | all |
| 20% on one key, payload | 5.36 5.39 4.82 | 6.55 6.21 6.39 | 240,499 |
| 20% on one key, keys | 0.56 0.59 0.59 | 0.53 0.55 0.44 | 240,431 |

On uniform data the filter's own code takes 0.04 s (payload) and 0.01 s (keys). The rest of the 5% difference in the first
row is unexplained. Holding a segment may push batches out of the CPU cache.

## Rules and limits

The details behind [optimizer.md](../docs/internals/optimizer.md), for format version 5.

Before a deduplication, a top-k per key or a filter on `rank()` or `dense_rank()`, each producer drops the losing rows of
keys that are frequent in its output. It does the same for repeated keys on the right side of a semi or anti join. Rows
of other keys are not touched. The [scheduler](../docs/internals/scheduling.md) handles the remaining skew.
