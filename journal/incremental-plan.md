# One plan for every form of the refresh

The first refresh ([refresh.md](refresh.md)) served only queries whose output depends on one source row. Six of eleven
independently written jobs rewrote the table each night, as did any changed length threshold. It also postponed a `WHERE`
past an aggregate, which the plan checker happened to refuse. Its five NumPy stages were added after validation.

All times here come from a shared machine at a load of 30 to 70, where a full run took 15 s instead of 9. Byte counts
do not depend on that.

## What the table's state is

| Option | Outcome |
|---|---|
| A committed run of identities beside each version | Not built. It needs a commit of its own, and can disagree with the files. |
| Identities in hidden columns, masked by deletion vectors | Not built. Vectors change in nearly every file each night, so either every file is scanned again, or each core task reads all vectors: about 6 GB at 200 TB. |
| The same, cancelled by tombstone files | Not built. A second record of deletions, with its own compaction. |
| **Hidden columns, deletion vectors ignored** | The table is one more immutable input. Each vector is recomputed from the unmatched rows, so a row that returns needs no fetch. Deleted rows pass through the difference exchange every night until their file is rewritten. |

## The difference

Nanoseconds per row in DuckDB on one thread, with 400,000 rows a side:

| Form | ns |
|---|---|
| **Full join**, which needs distinct identities | 142 |
| Full join after numbering both sides | 404 |
| Group by identity, with a list of table positions | 413 |
| Group, then join the unbalanced identities back | 409 to 437 |

So the number of a repeated row is stored in its identity, and computed only if uniqueness is not proved. MD5 of a sort key
costs 189 ns, and SHA-256 321. A sort key maps -0.0 to 0.0, so such types add their text.

The first check for a stored duplicate used two `count(*) OVER ()`. They took 60 of a task's 210 ms in DuckDB. The ledger's
count of selected rows replaced them at no cost, and is the stronger check.

## Evaluating only the changed keys

A prototype took one eighth of the reference crawl's keys from Arrow tables (400,000 pages, 200,000 blocked keys, 255,000
identities, 6,215 changed keys). Both forms gave the same 4,990 rows. Minimum and median of five runs, in ms:

| | Minimum | Median |
|---|---|---|
| All keys | 150 | 164 |
| Changed keys, with their filter | 34 | 45 |

That saves 0.9 CPU seconds of a refresh, or 0.12 s on 8 cores. For 100 billion rows it extrapolates to 2.3 s on 12,800 slots.
It saves no byte, because 2% of the keys touch every block, and reading took 40% of a profiled core task. It would not apply
under a clock or a changed broadcast input, a second stage would need stored results, and a missed difference would persist.
**All keys are evaluated.** The prototype never ran in the product.

## Filters on the text

| Option | Outcome |
|---|---|
| Always derive `strlen(text)` in the scan | Needs no rejected rows, but reads the text twice: 11.4 instead of 5.8 GB on the first night. It would pass removed rows to Python. Used before a deduplication, where nothing else works. |
| Make the filter part of the identity, as before | A changed threshold rewrites the table. |
| **Store what the filter compared** | Tonight's thresholds are applied to the stored numbers. NULL cannot mean "not computed", so a row also stores which filter rejected it. |

## Counts that change in old rows

A wrong guess: that fetching by page would serve `count(*) OVER (PARTITION BY url_key)`. One new file changes the count of
11,500 old winners, one in 190, which touch every page of the input. Each step by itself, for a full run of 10,600 MB:

| Step | MB moved | CPU seconds of the fetch |
|---|---|---|
| Fetch from the source | 6,138 | 34 |
| Copy from the table, with pages of 4 MiB | 4,017 | 27 + 2 |
| Text pages of 32 KiB with an offset index | 780 | 27 + 4 |
| PyArrow for small pages, NumPy for the index | 782 | 16 + 3 |

The small pages make the table 16% larger (4,139 for 3,567 MB at zstd level 3; on a sample of the web corpus 5%), so only
tables with a count or rank get them. Other columns are still read whole, so a table with large nested columns gains less.
**This form misses the time target.** Its profile has 11,500 header reads and 11,500 page reads, each parsed in Python; the
headers are read one at a time on a local disk. On hard disks, one seek in 190 rows is no cheaper than reading everything.
A narrow table of counts, joined when read, avoids all of it.

## Wide keys

`DISTINCT ON (text)` used the ordinary plan for repeated hashes, which fetched all duplicates again: 1,233 MB of input for
one new file in twelve. Tables now group by SHA-256. MD5 would be faster, but colliding texts can be published.

## Ten forms

One run each on the reference crawl, a running cluster of 8 cores and the busy machine. The second and third night each add
one of 64 files, and the blocklist stays. Every last table equalled the Parquet output. Wall seconds, with start-up:

| Form | Parquet | New table | Night 2 | Night 3 | Fewer bytes, night 2 |
|---|---|---|---|---|---|
| `clean.sql` | 16.3 | 18.8 | 4.6 | 3.9 | 25 |
| A count per key | 32.4 | 25.7 | 10.0 | 7.5 | 13 |
| A cap per host | 22.3 | 21.6 | 4.6 | 4.2 | 16 |
| A join back to the text | 27.7 | 29.6 | 5.3 | 5.0 | 12 |
| A joined weight | 22.7 | 26.3 | 4.7 | 4.1 | 23 |
| The longest text | 39.5 | 41.2 | 4.7 | 3.7 | 33 |
| `DISTINCT ON` with `ORDER BY` | 42.4 | 25.7 | 3.7 | 3.5 | 53 |
| Text rules first | 43.5 | 28.6 | 4.3 | 3.6 | 35 |
| Two crawls and a clock | 25.3 | 26.6 | 3.8 | 4.1 | 26 |
| URL, then content | 34.7 | 37.3 | 4.3 | 4.5 | 18 |

**The first five are less than 6 times as fast.** A second night of `clean.sql` that took 2.9 s spent 0.7 outside the job, 0.9 in
the core and 0.65 in the fetch, which gets five tasks because the new file has five row groups. The same full run varied from
22 to 32 s, so these runs cannot settle whether a new table stays within 1.1 times.

## Surprises

- DuckDB takes a `BOOLEAN` as one byte in our transport encoding. PyArrow's bits from a table file gave wrong measures
  without an error. The results stayed right, and only the assertion that an unchanged night writes nothing caught it.
- The binder evaluates `now()` inside `date_diff` itself, so marking the clock's literal is not enough.
- Sizing the fetch by files alone gave 8 tasks on 40 slots, and 3.2 of 11.7 s on VMs. It now fills one wave.
- When every deleted row of a file came back, the file got an empty deletion vector, which `--purge-deleted` then kept.

## Not built

- Rejecting a stored row without a fetch. A stricter threshold on the text reads the page of each row that it deletes.
- An origin for `unnest` and `map_batches`, whose wide outputs still rewrite the table.
- Retained results of a Python function between two deduplications.
- Writing the table's run on the night that writes its rows. The first refresh scans all hidden columns: 0.3 to 0.4 s here.
