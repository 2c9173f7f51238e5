# Bucketed outputs

A table that is joined on one key every night, such as the blocklist, should be partitioned once. `--bucket-output-by`
records each file's range of routing keys in the manifest, and a later job reads the files by range instead of exchanging them.

| Option | Outcome |
|---|---|
| Bucket every output by the key of its last exchange | Not built. Late materialization ends in source order, so it would force the payload shuffle on the main job. |
| Require equal bucket counts on both sides | Not needed. [Routing keys](routing-keys.md) are ranges, so any counts combine. |
| **An explicit option, used by cost** | The planner reads by bucket only where that costs less than the exchange |

80,000 pages (147 MB) were copied with and without `--bucket-output-by url`, and each copy was then deduplicated by `url`.
Three alternating runs on 4 cores of a busy machine:

| | Stages after the snapshot | Shuffled MB | CPU seconds in tasks |
|---|---|---|---|
| Plain write | 1 | 0 | 2.6, 3.3, 2.9 |
| Bucketed write | 2 | 172.8 | 4.5, 5.3, 4.9 |
| Deduplication of the plain copy | 3 | 8.8 | 3.2, 3.6, 2.9 |
| Deduplication of the bucketed copy | 1 | 0 | 4.3, 3.5, 3.3 |

The reader saves its exchanges and two stage barriers, but no CPU time on these wide rows: late materialization already
moves only 6% of their bytes. So the option is off by default. It suits narrow tables, all of whose bytes each job would
otherwise exchange. That case was not timed.
