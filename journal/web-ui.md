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
too low for a sort. A cost per kind of operator from the planner might correct it, and was not tried.
