# Stored hive keys in excluded files, and copies of detected JSON

Two inputs gave DuckDB's wrong rows with exit code 0. Each had an expected-failure test.

## A filter on a hive key that the files also store

`WHERE lang = 'en'` omitted a row that stores `en` under `lang=de`. Planning compared 2,048 rows of at most 256 excluded files, so a later row escaped.

| Option | Result |
|---|---|
| Prune no file by a stored key | Exact. But every excluded file would get scan tasks and the drift checks of all used columns, and would enter the manifest's `inputs`. Not built. |
| Compare every excluded file while planning | Exact, but one machine would read all excluded CSV and JSON files for each plan. Not built. |
| Append the excluded files to the plan as a source that no stage scans | Chosen. Its field usage has only the keys. The snapshot tasks, the file catalog and the commit's wait for all task sets apply unchanged. |

One of 1,000 Parquet partitions (5 million rows), local run with 4 slots on a shared machine, alternating: 1.0, 1.2 and 1.1 s at 707dfd4, which compares
nothing, and 1.7, 1.8 and 1.7 s now. The catalog's gain on a cluster was not measured.

### If the schema lacks the column

At first the call's schema decided whether a key is stored, which missed a column that only an excluded file has. Now every excluded file
is checked. The ordinary checks could not serve: they fail on a file that a crawler is still writing, and read all of a CSV file. So such a source
has one check, `check_stored_keys`, and one defect. It demands no listed version, and is not part of the job's fingerprint. A file that is damaged, growing,
missing or denied is ignored and stays out of the catalog. A key that the schema stores still does not matter in a file that other keys exclude.

One of 300 directories, local run with 4 slots and so without a catalog, page cache warm, load average 85 on 32 cores. Alternating, each output checked:

| Input | The check reads | Before (s) | After (s) |
|---|---|---|---|
| 3,000 Parquet files, 355 MiB | The footer | 1.1, 1.3, 1.9 | 1.5, 1.9, 3.0 |
| 3,000 CSV files, 409 MiB | The first chunk | 1.9, 1.8, 1.9 | 3.7, 3.4, 3.2 |
| 600 JSONL files, 535 MiB | Everything | 1.6, 1.5, 1.5 | 2.3, 2.4, 2.2 |

JSON has no footer, and any record may add the member, so its cost grows with the excluded bytes. Only a sample would be cheaper, and
that is a guess. On a cluster the catalog makes it a cost of the first job. A call that states `columns` has declared what it reads, and is exempt.

The files that the check ignores cause no wrong row. The directory decides the key's value in DuckDB and here, whether or not a file is read, so the
filter selects the same rows as it would after reading them all. The check only reports a value that the key hides. A damaged, unfinished or unreadable
file has none that a reader could return, nor has a JSON member outside the stated `columns`. `tests/sources/test_unchecked_files.py` compares an unfinished file and
such a member with DuckDB's unfiltered rows.

Wrong guesses:

- The file's header decides for CSV. If the other files have one column, no delimiter is pinned, and `id,k` was one field. The check now tries each delimiter in that line.
- A suppressed error ends with its statement. The session remembered a truncated gzip stream, and raised it at the end of the task.

### Lost blocks on another file system

An excluded file counts as lost if it stays unreadable while writes to the job directory succeed. That proves nothing about another file system,
so a local run over MooseFS inputs stalled until `--stall-timeout`. Partita must not write beside an input, so two read-only probes were tried:

| Probe | Result on MooseFS |
|---|---|
| `statvfs` reports capacity | It detects killed chunkservers and a killed master. With paused chunkservers it passed, and an intact file would have escaped the check. |
| An uncached read of the call's first included file | Chosen. It fails with paused chunkservers too, although that file was just read. |

An included file that is known to have bytes is preferred. The job still waits if that file is on a third file system, or if the filter excludes every file.

## A copy of a field that was detected as JSON

One `NaN` makes `url` a `JSON` column. A copy declared that type, and the next job compared `"a.org"`, with quotes, to its blocklist.

| Option | Result |
|---|---|
| Record the detection in the copy, and check the next job | Protects no other reader, and needs lineage through the writer. Not built. |
| Fail a file if a string of such a field would be written | Chosen. Retyping one column as text shows whether a result loses a `JSON` type, and the snapshot looks for a string in that column. |
| Fail for the values of maps too | Would refuse `SELECT *` over sparse metadata. The copy succeeds instead, and a query that uses the values of a Parquet `MAP(VARCHAR, JSON)` as text is refused. |

A copied `JSON` column of whole objects cannot be told from a declared one, so `lower(value.key)` returned `"a.org"` with its quotes.
That use is now refused for all Parquet. The column is retyped as a map of `JSON` and as a map of text, and a conversion that only the first
has is one of a member. `->` and `json_extract` ask for JSON and stay as in DuckDB.

Counting only the `JSON` outside the maps of a result missed `MAP {'link': url}`. Each detected column costs one more bind: a copy of 401 columns,
200 of them empty lists, took 2.6 s against 1.4 s at 707dfd4, in one run each.
