# The web UI and metrics

The UI must stay fast at 100,000 tasks and cost a job under 2%.

| Question | Options | Choice |
|---|---|---|
| Server | `http.server` in a thread needs locks or copies of the scheduler's state, and is not meant for untrusted peers. aiohttp runs on the driver's event loop but takes 0.3 s to import. | aiohttp, imported only with `--web`, so a local run does not pay |
| Size | Send every attempt and aggregate in the browser, or keep bounded summaries | The scheduler keeps at most 3,000 attempts and 256 bucket sizes, so no response grows with the job |
| Metrics | Counters updated on each event, or values computed on each scrape | Computed from the status records: nothing is added to the task path |
| Escaping | Escape strings in templates, or never parse them | The page builds DOM nodes, and a content security policy forbids inline scripts |
| Storage | Read the job's records on each poll, or once | Once for each page, in a thread, so that polling causes no storage traffic |

A loopback listener also checks the Host header, because a web page can rebind its own name to 127.0.0.1. The driver's secret
is empty until it has been read from storage, and the first draft would have accepted an empty password in that interval.

## What the screenshots showed

- The running stage of a failed job was still drawn as running.
- With only the latest attempts kept, an axis from the job's start would squeeze them into its right edge. It now starts at the
  first attempt shown.
- At 4,000 slots a lane is a fraction of a pixel high, and later bars covered earlier ones. Failures, retries and speculative
  attempts are now drawn last, at least 2 pixels high.
- "22,652/100,000 tasks, 1m25s left" touched the edge of its box.

## Numbers

Two runs of `benchmarks.web_load` on a busy machine gave medians of 5 and 7 ms for the cluster, 9 and 21 ms for the job, and 24
and 56 ms for the metrics, which have two series for each of 1,000 workers.

The crawl job at commit 3a8c3f7, on 8 pinned cores of a busy machine, with the three requests sent twice a second:

| | Wall seconds | Driver CPU seconds |
|---|---|---|
| Without the UI | 10.44 10.68 9.87 11.14 10.83 9.91 | 0.23 0.23 0.20 0.24 0.23 0.20 |
| With the UI | 10.54 10.35 9.81 10.61 10.05 9.17 | 0.32 0.32 0.26 0.31 0.30 0.27 |

The UI cannot make a job faster, so the wall times show only the noise. The driver's CPU time is the usable figure, against about
75 CPU seconds in tasks.

## A token for every request

Loopback needed no credential, so every local user, and everyone behind a proxy that adds no forwarding header, read all SQL. Other
addresses needed the secret, which also admits code, over plain HTTP. Now all need a token that is an HMAC of the secret. A separate
token file could be replaced on its own, but needs its own creation, permissions and checks. A cookie would shorten the address, but
browsers send it to every port of the host, including other users' servers. So the token stays in the query string.

## Remaining time

The first estimate divided all remaining bytes by the run's mean bytes per second. The key stages of the crawl job cost far more per
byte than its fetch stage, and the estimate rose until the first fetch task committed. Now each stage uses its own recent task
durations. The table has estimated over true remaining time, for one run each on the 5.9 GB crawl with 4 slots of a busy machine.

| Share of the job's time | 0.1 | 0.15 | 0.25 | 0.4 | 0.6 | 0.75 | 0.9 |
|---|---|---|---|---|---|---|---|
| Crawl job, before | 3.2 | 2.5 | 4.9 | 2.2 | 1.9 | 1.5 | 1.6 |
| Crawl job, after | 2.9 | 1.7 | 1.8 | 1.2 | 1.1 | 1.0 | 0.9 |
| Aggregate, before | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 0.8 |
| Aggregate, after | 0.9 | 0.9 | 1.0 | 1.0 | 0.9 | 0.8 | 0.6 |
| Sort, before | 1.0 | 1.1 | 0.8 | 0.7 | 0.5 | 0.3 | 0.3 |
| Sort, after | 0.9 | 0.8 | 0.7 | 0.6 | 0.4 | 0.1 | 1.1 |

The remaining error is the rate of a stage that has not finished a task, which is borrowed from another stage: too high for a fetch,
too low for a sort.

### A cost model for later stages

A stage now costs its decoded input bytes, plus 500 for each row and 1.7 for each written byte. Measured stages give the seconds
per unit, and a stage without a commit uses the progress of its running tasks. The constants come from the stage times of the
"borrowed rate" runs; `two_keys`, `token_budget` and `host_quality` were held out, on the same data. One run each of
`benchmarks/remaining_time.py`, with 4 slots of a busy machine:

| Share of the job's time | Seconds | 0.1 | 0.15 | 0.25 | 0.4 | 0.6 | 0.75 | 0.9 |
|---|---|---|---|---|---|---|---|---|
| `clean` at zstd 12, borrowed rate | 356.8 | 0.05 | 0.04 | 0.86 | 0.94 | 0.93 | 0.95 | 1.09 |
| `clean`, borrowed rate | 25.9 | 3.08 | 2.15 | 2.35 | 0.90 | 1.04 | 1.10 | 1.03 |
| `clean`, model | 23.0 | 1.10 | 0.75 | 1.25 | 1.08 | 1.12 | 1.15 | 1.00 |
| `exact_text`, borrowed rate | 35.5 | 0.79 | 0.76 | 0.74 | 0.78 | 1.07 | 1.21 | 1.25 |
| `exact_text`, model | 34.2 | 1.31 | 1.35 | 1.05 | 1.27 | 1.35 | 1.60 | 2.26 |
| `global_shuffle`, borrowed rate | 49.0 | 0.88 | 0.88 | 0.81 | 0.76 | 1.02 | 1.15 | 0.98 |
| `global_shuffle`, model | 52.3 | 0.90 | 0.89 | 0.86 | 0.83 | 1.02 | 1.24 | 0.96 |
| `host_cap`, borrowed rate | 18.2 | 3.41 | 3.56 | 0.85 | 0.95 | 0.98 | 1.01 | 0.86 |
| `host_cap`, model | 17.7 | 1.18 | 1.23 | 0.88 | 0.93 | 1.03 | 1.03 | 0.87 |
| `host_quality`, model | 16.0 | 1.15 | 1.22 | 1.96 | 1.43 | 1.32 | 1.37 | 1.12 |
| `host_statistics`, borrowed rate | 9.1 | 1.02 | 0.93 | 0.95 | 0.92 | 0.83 | 0.75 | 0.43 |
| `host_statistics`, model | 7.8 | 1.13 | 1.13 | 1.13 | 1.13 | 1.19 | 1.37 | 1.94 |
| `narrow_rows`, borrowed rate | 4.4 | 0.29 | 0.31 | 0.63 | 0.64 | 0.70 | 1.31 | 1.01 |
| `narrow_rows`, model | 4.0 | 0.27 | 0.28 | 0.55 | 0.45 | 0.70 | 1.32 | 0.98 |
| `token_budget`, model | 23.9 | 1.18 | 1.19 | 1.19 | 1.40 | 0.87 | 0.83 | 0.82 |
| `two_keys`, model | 36.9 | 0.89 | 0.89 | 0.92 | 1.68 | 0.91 | 0.89 | 1.11 |

`narrow_rows` misses a factor of two in its first two seconds, and `exact_text` near its end; neither was diagnosed. At zstd 12
the model was watched for a minute only. It gave 56 s after 7 s, 171 s after 36 s and 277 s after 58 s, for a job that had taken
357 s, probably because a task reports progress before it encodes.

### One estimator, and a model of fetches and codecs

A driver recorded the estimator's inputs 20 times a second, so that each change could be replayed on the same 20 runs of 17 jobs.
The division of slots now uses the same estimate; its effect on concurrent jobs was not timed.

| Cause of an error | Change | Effect on the replayed ratio |
|---|---|---|
| `narrow_rows`: a sampling scan paid 500 per row although it writes nothing | The first 100 bytes of a row count three times, when read and when written | 0.26 to 0.76 at a tenth of the job |
| `exact_text`: its fetch of hash collisions counted the whole source, and reads no row | A fetch costs in proportion to its positions | With the next change, 1.77 to 0.94 at 0.4 |
| Long running tasks lost their elapsed time whenever a short one committed | Each is credited with its own | `exact_text` 2.15 to 0.80 at 0.9 |
| zstd 3, the default, takes 12.8 ns per byte, and level 1 takes 5.2 | A write costs 5 instead of 2 | `url_history` 0.43 to 0.77 at 0.1 |
| `newest_text`: a scan does not decode a column that it only tests for NULL | Such a column costs nothing | 0.32 to 1.19, but `url_history`, which does decode it, 0.77 to 2.09 |
| The first reports of progress misled | The model holds for a stage's first 3 s | `narrow_rows` 2.44 to 1.32 at worst. With 15 s, `url_then_content` stayed under 0.45 for 40% of its time. |
| The planner's size of an exchange was 5.8 times too large | Written bytes bound it | `short_documents` 2.98 to 1.89 at 0.75 |

Single runs of `benchmarks/remaining_time.py` before the last change, with 4 slots on reserved cores and half of each corpus
(2.8 and 2.6 GB). The jobs with an asterisk had not been looked at.

| Share of the job's time | Seconds | 0.1 | 0.15 | 0.25 | 0.4 | 0.6 | 0.75 | 0.9 |
|---|---|---|---|---|---|---|---|---|
| `clean` | 8.3 | 1.14 | 1.01 | 1.06 | 1.08 | 0.97 | 0.92 | 0.73 |
| `narrow_rows` | 1.5 | 0.82 | 0.82 | 0.56 | 0.63 | 0.70 | 0.80 | 0.73 |
| `exact_text` | 11.4 | 1.34 | 1.34 | 1.43 | 0.94 | 0.87 | 0.80 | 0.72 |
| `host_quality` | 5.3 | 1.66 | 1.71 | 1.80 | 0.81 | 0.71 | 0.76 | 0.67 |
| `newest_text` | 9.0 | 1.26 | 1.26 | 1.29 | 0.90 | 1.25 | 1.06 | 0.98 |
| `capture_count`* | 12.6 | 1.20 | 1.23 | 1.27 | 0.88 | 1.03 | 0.90 | 0.78 |
| `longest_text`* | 22.3 | 0.98 | 0.95 | 0.79 | 0.80 | 1.00 | 0.91 | 0.82 |
| `text_rules_first`* | 20.0 | 2.77 | 2.79 | 3.00 | 3.56 | 3.29 | 1.06 | 0.91 |
| Web `best_tenth` | 4.7 | 0.84 | 0.85 | 1.10 | 1.39 | 1.29 | 1.54 | 1.14 |
| Web `url_then_content` | 24.8 | 0.24 | 0.18 | 0.85 | 0.86 | 1.04 | 0.94 | 0.95 |
| Web `host_statistics`* | 3.2 | none | 1.36 | 1.67 | 1.75 | 2.31 | 2.84 | 5.27 |
| Web `short_documents`* | 2.8 | none | 1.59 | 1.75 | 2.60 | 2.50 | 3.10 | 0.76 |

Four of the twelve miss a factor of two. The model knows bytes and no expressions. The scan of `text_rules_first` splits every
text, and takes 3.0 ns per unit where its fetch takes 0.9; the previous model, which weighed writes less, stayed within 2.2 there.
`url_then_content` has the reverse, a `regexp_replace` in its last stage. Those two would need the optimizer's cost of each stage's
expressions in the plan. The last stages of the two short jobs, of under half a second, were modeled far too high. On cores that
other programs share, the load changes the speed during a job: `exact_text` then reached 2.3, and `host_quality` 2.8.

### The value of a hot key

Task records and statuses reach every member of a shared cluster, so they hold only the hash and the counts. A file under the
submitter's umask was rejected: with 022 the group reads it, and with 077 the submitter cannot. The submitter instead creates a
file with mode 620, to which workers append. Tasks find frequent keys in at most 400 samples of keys that they have sorted anyway.
