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
