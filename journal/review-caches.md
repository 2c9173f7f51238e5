# An independent reading of retained state and the caches

## Findings

| Finding | How it was found | Outcome |
|---|---|---|
| `--purge-deleted` kept another job's run over `delta_scan` of the table, with the keys of deleted rows, if a refresh had already replaced that version's files. Paths through a symbolic link escaped it too. | Listing `state/` after a purge | Fixed: it compares real paths, and removes every run over the table. |
| A run that failed the ledger failed every job that selected it. | Changed tallies under a valid manifest checksum | Fixed: the runs that the stage read count as lost. The job's report does not show this. The in-process cluster and the simulator disable the recovery, because a rescan would hide a bug in reuse. |
| A `rejected-*` file with one flipped bit: of 40 refreshes, 32 were exact, 7 failed and named `--full-refresh`, and 1 failed without a remedy. | Random bit flips | It still fails. The message says to delete that file, after which only its rows are fetched again. Verifying the files during planning would read all of them on the client. |
| An offset index whose row numbers are shifted over several pages, and correct again afterwards, selects a neighbouring row. For lists in pages of version 1, a shift that lasts to the end does so too, because the last page's header counts no rows. | 8 shifted indexes, of which 5 passed the selection | Fixed later ([page selection](page-selection.md)). The sampled comparison caught all 5, but a large job does not sample every batch. A sound check reads every page header, which is the cost that the index avoids. One wrong entry is detected. |
| A purge does not clear the read caches, and a concurrent job can publish a run after it. | Reading | Open, and stated in the guide. |

## Attempts that found nothing

Three real clusters, each with one worker of two slots, ran for 200 s. Each night submitted four concurrent refreshes with
common runs, two globs and random priorities, task sizes, cancellations, full refreshes and purges. Files were added and
removed between nights. Every table was compared with DuckDB's result.

| Cluster | Exact | Failed | Cancelled | Jobs that compacted runs |
|---|---|---|---|---|
| Defaults | 170 | 0 | 14 | 12 |
| `--state-limit 20KiB` | 129 | 0 | 11 | 0 |
| `gc` and eviction of all state every 1.5 s | 140 | 0 | 12 | 0 |

- One user's run covered 100 files, one of them private. A second user could open neither `state/` nor the spill directory,
  and the same query was refused. Once the file was readable, the query reused the run.
- Eight refreshes deleted and restored rows, each followed by `vacuum --retention 0`. One both restored and purged. All were exact.
- A job does not wait for a stalled job of a lower priority. By reading: only dispatching jobs are awaited, and one that
  does not advance is awaited for at most 240 s. `awaited_sets` orders the sets of one job only.
- `starts_with_row` refuses a page that continues a row, in both run encodings.
- The read cache was only read. Its tests cover a rewritten input, a damaged entry and local disk errors.

## Changed fault tests

| Test | Verdict |
|---|---|
| The two tests of retained scans that `tests/state` replaced | Strictness was lost: no test of theirs damaged a run on real nodes, or checked ties in a table. Both are restored. |
| The simulator's `gc` check | As strict: it accepts the directory `state/`, but no entry in it. |
| `test_nights.py` with two seeds | Merging and compaction had deterministic tests only with Parquet output. One test now asserts both, and a rewrite, for a table. |
