# The next night's full run

**Problem.** A full run to plain Parquet should open each file 3 times, and 1.2 times on the next night. On that night, every
form should read the old files' text only once. Nothing counted either for the forms, so `benchmarks.next_full_run` now does.

It showed that a union, a join or the clock in a scan's stage prevents its retention, so that such a job read all text twice
every night. Commit e1ba2f6 gives that scan a stage of its own, as a refresh does, but only if it reads a wide column: the
stage exchanges more rows, and may reduce no hot key.

## Results

One run each, after a night with 2% fewer pages. Every output equals that of a run without state.

| | Without state | After a Parquet night | After a Delta night |
|---|---|---|---|
| Opens per file: `clean.sql`, 6,008 files of 50 rows | 3.01 | **1.06** | 2.06 |
| Input bytes read over stored, on 1.1 GB: `longest_text`, `ordered_distinct_on`, `text_rules_first`, `url_then_content` | 2.03 to 2.04 | **1.04** | 2.03 to 2.04 |
| `clean.sql` and the other five forms, whose keys need no text | 1.02 to 1.08 | 1.00 to 1.07 | 1.00 to 1.08 |
| The ten web forms, on 0.6 GB | 1.03 to 1.20 | 0.04 to 1.19 | 1.03 to 1.19 |

## Misses

| Miss | Cause | Why it stays |
|---|---|---|
| After a Delta night, the first plain run reuses the pages' runs only for `join_back` | The two plans derive different rows | Deriving a refresh's rows in every plain job would cost exchange bytes each night, to save one scan when the format changes |
| `two_crawls`, `several_blocklists`, `near_duplicates`, `good_hosts` and `host_statistics` reuse no run of the pages, and so open them in their key stages too | Those stages are not retained; in `two_crawls`, because of its union and the clock | They read at most 1.19 times the input. An extra stage for narrow scans was not measured. |
