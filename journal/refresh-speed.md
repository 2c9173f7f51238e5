# The time of a refresh

**Problem.** Of [twenty jobs](incremental-plan.md#twenty-jobs-on-an-idle-machine), only seven refreshed 6 times as fast as their
full run, three moved more than a tenth of its bytes, and three had a first night over 1.1 times as long. On
[50 workers](machine-scaling.md#nights-and-shared-reads-on-50-workers) a refresh was 4.7 times as fast, against a goal of 7.

Times here are seconds on 8 pinned cores of a machine with a load average of 60 to 100 and a shared disk. Repeats of one run
vary by up to a half. A repeated refresh starts from the same table and state.

## Fetch tasks follow decoded pages (a7933bc)

The fetch of `good_hosts` took 7.2 s for 29.5 CPU seconds, and that of the web corpus's `url_then_content` 4.2 s for 11.
Scattered rows counted as at most 3% of their row group, so that they would not produce many small files. But decoding is
about 30% of a fetch that writes every row (27 of 103 CPU seconds in `good_hosts`), so one task got nearly all of that work:
93 rows took 2.5 s and 511 MB. The 3% now bounds only the number of tasks, and the cuts follow the cost.

| Fetch stage | `good_hosts` | `url_then_content` |
|---|---|---|
| Before | 4.8, 4.8, 5.0 | 4.3, 2.9 |
| Cuts by cost, with 256 rows per page, and task counts rounded to whole waves | 4.2, 4.1, 4.0 | 3.5, 3.8 |
| Before, alternating with the next row | | 4.4, 3.0, 5.8, 5.6, 4.3, 2.2 |
| **Cuts by cost, with 1,024 rows per page** | | 2.0, 2.3, 2.3, 2.0, 2.6, 2.5 |

The rounding was dropped: it can double a task's size, and its own gain was not measured. The driver does not know the
real page sizes, which in this corpus range up to a whole column chunk of 100 MB.

## Fewer tasks in a small core (10a6570)

The core of `clean.sql` ran in four waves. Each task pays about 40 ms for its queries, indexes and two output files, and reads
the blocks at its boundaries again. Each exchange now counts as 1 MiB of repeated input, which gives one wave.

| Core of `clean.sql`, alternating | Tasks | Wall | CPU, median | MB of exchanges read by the job |
|---|---|---|---|---|
| Before | 32 | 1.03, 0.92, 0.92, 0.97, 1.00, 0.85 | 5.3 | 202 |
| **One wave** | 8 | 0.87, 0.74, 0.73, 0.81, 0.86, 0.73 | 4.3 | 177 |

The three core stages of `url_then_content` went from 64 tasks to 40, and gained no measurable time. Full runs keep their
sizes: their key stages are a small share, and a slow function after an exchange needs the small last tasks.

## Dropped columns in a late filter (7c39f38, removed)

`length(text) / token_count BETWEEN 2 AND 10` cannot run in the projection if the query drops `token_count`, because the table
would have to store it. So `heuristic_filters` decodes its text twice. The commit lets the comparison take such a column from
the core, as a residual condition of `Difference`.

It did not change that job: the first night still read 9.6 GB, and took 20.9 s against 14.6. The job's last rule calls
`list_min` on a dropped struct. The planner cannot prove that it never fails, so it must follow the rule on the text, which
therefore stays in the core. Teaching `can_fail` about that one call would have been tuning to the benchmark. A second way to
match rows, which none of the twenty jobs was known to need, was not worth its risk.

## Earlier changes

| Change | Without it | With it |
|---|---|---|
| 0917ee2: an unchanged threshold precedes a costly summary. First night of `short_documents`, on different days and commits. | 21.5 | 8.8, 10.7 |
| 6009308: a table's plan does not sample its largest source. `partita explain` of `clean.sql`, alternating. | 0.84, 0.68, 0.67, 0.66, 0.70 | 0.57, 0.62, 0.62, 0.59, 0.70 |
| 15e925c: overlapped round trips. The table's scan in the emulation below, alternating. | 0.83, 0.82 | 0.78, 0.76 |
| The same, whole refresh: no measurable gain | 5.83, 5.53 | 5.65, 5.66 |
| 059ce08: idle slots prefetch the new files on network storage. The emulation's files are too small to show it. | Not measured | Not measured |

## Result

`benchmarks.refresh_forms` at 47cd9bd, one run per row. Every result equalled DuckDB's. The other eight crawl jobs were not repeated.

| Job | Full run | First night | Refresh | Refresh speedup | Byte ratio | First night over full run |
|---|---|---|---|---|---|---|
| `clean` | 16.1 | 14.1 | 3.1 | 5.1 | 22.8 | 0.88 |
| `clean` | 13.2 | 13.8 | 5.2 | 2.6 | 22.8 | 1.04 |
| `clean` | 13.0 | 14.0 | 2.5 | 5.1 | 22.8 | 1.08 |
| `capture_count` | 23.4 | 18.5 | 5.8 | 4.0 | 11.7 | 0.79 |
| `short_documents` | 6.2 | 10.7 | 2.2 | 2.8 | 16.5 | 1.71 |
| `good_hosts` | 16.5 | 11.8 | 5.0 | 3.3 | 1.7 | 0.71 |
| `heuristic_filters` | 12.4 | 16.0 | 2.2 | 5.6 | 17.4 | 1.29 |
| `url_then_content` | 20.6 | 22.8 | 5.0 | 4.2 | 6.8 | 1.10 |
| `url_history` | 19.5 | 19.7 | 5.3 | 3.7 | 10.6 | 1.01 |
| `host_statistics` | 9.6 | 7.4 | 2.6 | 3.7 | 16.1 | 0.78 |
| `best_tenth` | 17.5 | 11.9 | 2.8 | 6.4 | 14.3 | 0.68 |
| `several_blocklists` | 24.6 | 42.8 | 7.1 | 3.4 | 17.9 | 1.74 |
| `host_cap` | 23.0 | 16.5 | 2.6 | 8.8 | 21.8 | 0.72 |
| `near_duplicates` | 30.5 | 35.9 | 6.0 | 5.0 | 11.4 | 1.18 |

Only the byte ratios are reliable: a first night that beats the full run by 30% is noise, and so the speedups of those rows are too high.
`several_blocklists` was not profiled; its local run took 44.1 s.

## What remains

Profiles before a7933bc and 10a6570. The commit and the client's exit take under 0.1 s.

| Refresh | Client, snapshots | Scans | Core | Fetch, copy | CPU seconds: refresh, full run |
|---|---|---|---|---|---|
| `clean` | 0.8 | 0.4 | 1.3 | 0.5 | 10.9, 87 |
| `capture_count` | 0.8 | 0.4 | 1.3 | 4.2 | 25.7, 135 |
| `short_documents` | 0.6 | 0.8 | 0.2 | 0.6 | 4.1, 39 |
| `good_hosts` | 0.6 | 0.3 | 0.8 | 7.2 | 35.2, 116 |
| `heuristic_filters` | 0.7 | 1.0 | 0.4 | 1.1 | 7.7, 101 |
| `host_statistics` | 1.0 | 1.1 | 1.4 | 0.4 | 8.3, 48 |
| `url_history` | 0.7 | 0.5 | 1.2 | 2.5 | 21.1, 124 |
| `url_then_content` | 0.9 | 0.3 | 2.7 | 4.2 | 29.7, 184 |

| Miss | Cause | Options |
|---|---|---|
| Time, all jobs | A sixth of a full run is 1 to 4 s, of which the client takes 0.5 to 0.7. Imports are three fifths of that, and planning has no hot spot. | [Tried earlier](command-start-up.md#what-remains). A resident client was not built. |
| Time, jobs with a large core | The core evaluates all keys. In `clean` that is 5% of a full run's CPU time, of which about half decodes and tallies runs. | One wave, above. [Evaluating only the changed keys](retained-runs.md#evaluating-only-the-changed-keys) was tried earlier. |
| Time, web jobs | One new row group has 1% of the corpus, and one core processes it: 8% of a full run's time on 8 cores. | Dividing a row group among tasks would decode it in each. Not built: a real night has thousands of row groups. |
| Time, `capture_count` and `url_history` | 14,620 rows of `capture_count` get another count, and are copied from all over the table: 370 MB and 6.6 CPU seconds, or 13 on the first read. Of that, 71% decodes pages and 14% selects them. | Text pages already have 32 KiB. No hot spot was found. |
| Bytes, `good_hosts` | Hosts that cross a threshold add old rows from all over the input, and the fetch reads 4.8 of 5.0 GB. | The input's page sizes decide it. Avoiding it needs a second copy of the excluded text. |
| Bytes, `url_then_content` | 93 old rows need 511 MB of large pages, and three exchanges of all keys move 480 MB. | As above |
| First night, `short_documents` and `heuristic_filters` | The derivation and the fetch both decode the text: 9.5 GB against 5. A plain job filters and writes or exchanges it in one pass. | 7c39f38, above. A first night that exchanged the text would need a second plan to leave its narrow run. |

### With round trips

The set-up of `benchmarks.storage_latency` ran as a Delta table, with 6 workers of 4 slots, default client caches, round trips of
3 ms and 9 new files of 448. Its results were not compared with DuckDB's. Night 2 took 5.65 s:

| Part | Seconds |
|---|---|
| Imports, listing, planning and submission | 1.45 |
| Snapshots, and the first selection of runs | 0.33 |
| Scans of the table and of the new files | 1.07 |
| Core | 1.04 |
| Fetch, beside the deletion vectors | 0.92 |
| Commit | 0.84 |

A sampled trace showed no single wait worth a protocol change. Every task spends about 0.1 s on its manifest, and every stage
as long on its layout. A task of the core opens its inputs one after another (0.4 s), and finishes its two files one after
another (0.13 s). Neither was overlapped: each input's opens are already concurrent, and the two writers share one cursor.
