# Input that DuckDB reads wrongly without an error

## Problem

Matching DuckDB is not enough when DuckDB itself rounds 0.625 to 1, erases a JSON field that was null in its sample, or
reads half of a truncated zstd file. Each gave wrong rows and exit code 0. Harmless differences had to keep working.

## Schema drift

| Option | Outcome |
|---|---|
| Fail on any differing schema | Not built: pandas writes an integer column with a NULL as DOUBLE, which loses nothing. |
| A table of lossless casts | Not built, for the same reason: whether DOUBLE fits BIGINT depends on the values. |
| Compare each file's own schema with the job's, and the values only where they differ | Chosen. It runs in the snapshot task, so all such files are found before any scan. |

Only fields that can affect the result count. The scan's column list does not tell: `SELECT a, b` and `SELECT *` read the
same columns of the first file, but only the star loses a later file's `c`. The planner therefore adds a probe column to
each stub table and reads what DuckDB's column pruning leaves, which also gives the struct fields in use.

Wrong guesses:

- A full CSV sniff (`sample_size = -1`) as a file's own schema. It took 1.6 s where the scan took 0.5 s, and still typed
  `10:00:00+02` as TIMESTAMP. Reading the file as text and testing each value finds that, and rounded 64-bit hashes too.
- The `schema` option for a JSON union. It detects per file and then casts, which rewrote `"02-13-2024"`. `columns` reads as
  DuckDB's union does, except for dates that are not ISO and renamed keys. Only those still sample the schema files in each task.
- The per-file check inherited hive detection, and reported a directory name as a lost column. The fuzzer found it.

The schema of a union is still detected by the client, on all its cores: 32 files of 24 MB took 1.0 s on one thread and
0.19 s on eight. Detecting it in tasks needs a job before the plan exists, and was not built.

## Checksums and CSV guesses

PyArrow's stream verifies gzip and zstd trailers, and decompressed 50 MB of gzip in 0.03 s where DuckDB's scan took 0.27 s.
So the type check reads a decompressed copy on local disk. Text input is now read twice from storage.

Of 510 randomly damaged Parquet files, 240 failed, each naming the right file. Reading the others with PyArrow showed one
more hole: DuckDB ignores the checksum of a gzip page, and a row was lost. Such pages are now verified. Three files with
damaged levels and no checksum gave other values in DuckDB and an error in PyArrow; they remain undetected.

Trying URL lists on the CSV sniffer was worse than expected. One comma in line 502 made it skip 501 lines as a title, and
`names = ['host']`, which the manual advised, dropped the first host. Each such guess now fails the file.

## Listings

A partition that was rewritten as two files while the job was queued lost rows: the listing was old and the snapshot new.

| Option | Outcome |
|---|---|
| List again in each snapshot task | Not built: quadratic in a flat directory, and an appended file would fail the job. |
| Compare each file's ctime with the time of the listing | Not built: it rests on two clocks, and misses a directory that is swapped by a rename. |
| Stat every file while listing, on 64 threads | 2,400 files on MooseFS with 2 ms round trips: planning took 1.6 s, against 0.28 s before. FUSE serializes first lookups in a directory. |
| Stat in the thread that holds the listed directory open | Chosen: 0.57 s. MooseFS answers from the listing, without round trips. |

That leaves 0.1 to 0.19 ms of FUSE calls per file, with or without attribute caching, which extrapolates to 60 to 115 s for
600,000 files in one directory. A local disk takes 0.4 s for 100,000. The same trick took a snapshot task of 97 files on a
new mount from 0.35-0.43 s to 0.20-0.30 s.

## Readings that stay as in DuckDB

A blank line in a CSV file of one column is NULL, a cast of a CSV column depends on the plan, a declared `JSON` column keeps its quotes, and stated
`columns` or `types` turn the value checks off. Each gives the rows of plain DuckDB for what the script states, so changing it would break the
promise of equal rows. The manual says what to write instead.
