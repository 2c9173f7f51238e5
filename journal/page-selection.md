# Fetching by page

**Problem.** Removing 0.1% of a blocklist added 72 rows and read 31% of the input, because one row fetched its row group.
A fetch that kept a tenth of Snappy files took 39 CPU-s for 3.7 GB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Skip pages in `text_reader.py` | It serves only long strings that are not nested. |
| Replace skipped pages by pages of NULLs, so that row numbers stay | Required columns have no NULLs, the leaves of a list of structs would disagree, and a mistake would yield plausible values. |
| Select only at boundaries that all leaves share | Writers end each leaf's pages by size, so they share almost none. |
| **Present one leaf's selected pages as a Parquet file** | PyArrow decodes a nested column leaf by leaf, and `merge_leaves` joins them. DuckDB cannot, so its columns of several leaves are read whole. |

The walk could stop at the last requested row. It reads all headers, because only their sum reveals a wrong count in a
skipped page. A list in pages of version 1 has its row count inside the compressed bytes. Without an offset index it is read
whole; with one, each selected page's levels are counted, and a mismatch makes the file a bad file. An index whose entries
are all shifted alike before and after such a page would pass.

**Later:** that gap was closed, at a price in bytes. An index of another writer is now confirmed by the headers of all pages
outside the longest run of skipped ones, which is about half of the headers for 3 rows. Lists in pages of version 1 are read
whole, because confirming them would mean decompressing those pages.

## Bytes

[The figures](earlier-measurements.md#scattered-rows) come from `benchmarks.sparse_fetch`. I guessed that the requested bytes
would be the delivered ones. They were not:

| Cause | Delivered over page bytes | Fix | After it |
|---|---|---|---|
| The kernel's read-ahead, 20 rows | 1.55 to 4.40 | `POSIX_FADV_RANDOM` | 1.01 to 1.11 |
| MooseFS's read-ahead, 3 rows, no index | 2.9 to 8.3 | One read at the chunk's end before the walk | 1.68 and 1.91 |

By its source, MooseFS starts to read ahead if a descriptor's first read is at offset 0, as it is when the footer is cached,
and stops only after a long seek. Page headers are too close together for that.

**Missed:** without an index, 3 rows in a row group of 200 pages read 1.6 to 1.9 times their pages. A header costs at least
4 KiB, so the walk reads about 1% of the chunk, and 1.3 needs a twenty-fifth of the pages.

## CPU

The fetch's decoding alone, on files of 32 to 149 MB with a tenth of the rows requested. CPU seconds, the least of three, with
both versions running at once on a busy machine. The floor is PyArrow's decompression of all pages.

| File | Floor | 1604760 | Now | Change that gained |
|---|---|---|---|---|
| Snappy, dictionary first | 0.51 | 0.79 | 0.48 | cramjam |
| Snappy by DuckDB, not ASCII | 0.53 | 0.86 | 0.39 | cramjam |
| Snappy, 400-byte texts | 0.52 | 1.23 | 0.94 | Validation after the selection. Views then took 0.71 against 0.92. |
| Snappy, row groups of 500 | 0.70 | 1.12 | 0.70 | cramjam |
| Snappy, row groups of 32 | 0.11 | 1.50 | 0.80 | PyArrow for small chunks, and a pattern for dictionary headers; not timed apart |
| gzip | 1.21 | 2.63 | 1.30 | No second decompression for the checksum, which only DuckDB ignores |
| LZ4 | 0.09 | 0.35 | 0.28 | Views |
| zstd | 0.24 | 0.39 | 0.38 | |

I guessed that validation and copies were the cost. Selecting first gained nothing on ASCII, since Snappy itself took 70%.
In MB/s on the crawl and on source code: PyArrow 490 and 765, cramjam 808 and 1,166, imagecodecs 433 and 719. For gzip, isal
reached 353 and 531 against 189 and 367; it was not added for so rare a codec. Views lost on ASCII texts of 280 bytes in zstd
(0.51 against 0.34), so they start at 320.

A file with 30,000 row groups of 32 rows still takes 3.0 times as long as in DuckDB, against 3.5 before. Each task parses the
whole footer twice, and each chunk passes through Python. A footer per split would need the row groups' offsets in it.
