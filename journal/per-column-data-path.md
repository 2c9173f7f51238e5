# One scan and one sink that decide per column

## Problem

PyArrow was used for all columns of a file or for none, and its Arrow type was taken as proof that it read DuckDB's
values. Outside files showed both faults. One MAP column sent the text through DuckDB and `COPY`, and cut the lead over
DuckDB from 1.4 to 1.0. A timestamp without a LogicalType was nine hours off, depending on the plan. Five kinds of file
that DuckDB reads failed. The kind of mount also chose the decoder.

## Reading

| Option | Verdict |
|---|---|
| Keep comparing Arrow types, and list the exceptions | Rejected: every case so far was an exception that nobody had foreseen. |
| DuckDB for everything | Rejected: 1.42 times the codec floor against 1.2 ([fetch stage](fetch-stage.md)), and it decodes 2,048 rows of any size. |
| **A closed table of physical types and annotations, matched against the footer's own schema** | Chosen. The stored Arrow schema is hidden from PyArrow, and so are the annotations of other columns, so it cannot reject a footer for a column that it does not decode. |

A column that PyArrow rejects while decoding, such as DuckDB's 33-bit deltas or invalid UTF-8, goes to DuckDB for the rest
of the task. DuckDB then returns the values or the authoritative error. That also honours `utf8_validation`.

**Wrong guess:** a LogicalType alone is as good as both annotations. DuckDB reads STRING without a ConvertedType as a BLOB.
The fuzzer found it within half an hour. A test now removes each annotation from every listed type.

DuckDB reads through a Python file system, so one component schedules, verifies and counts all input bytes, on the
descriptor whose footer was checked. Its own prefetching is off, because it holds whole row groups.

| Finding | Figure |
|---|---|
| Reading cached ranges ahead only adds a copy | Fetch CPU 8.44 against 8.28 s without, the mean of five processes; within the noise, but it also saves 64 MiB |
| But one system call per request of DuckDB is too many for row groups of 200 rows | Key scan 4.8 CPU-s under a profiler; 1.9 with small blocks copied whole and a regular expression that tells that a header has no CRC |
| `ParquetReader.open` pre-buffers by default | Found in a profile of small files: whole chunks were read, on PyArrow's threads |

### Maps with a repeated key

DuckDB's Parquet reader accepts them. Its Arrow import, `map_from_entries`, and casts from text, JSON, VARIANT and other
maps all reject them. `remap_struct` can swap keys and values without a check, but then the values must be unique. So a
task that meets the error starts again, and passes its maps to DuckDB through a local Parquet file and a positional join.
A map that is only copied never enters DuckDB.

VARIANT survives Arrow only in its Parquet encoding, which changes integer widths. It is therefore never streamed.

### Memory

Batches are sized from each row group's chunk sizes. A dictionary hides its decoded size, and the footer omits its entry
count. The bits per index bound that count from below; only if that suggests entries over 4 KiB is the page header read.

**Wrong guess:** a retry can simply divide the batch size by 16. With 40 rows of 40 MB among 100,000 small ones, the
third retry decoded single rows, took minutes and still failed. A retry now reads all page headers, and changes the batch
size within the row group. Under 1 GB, that input then takes 3.5 s if the rows are in a struct, and needs no retry if
they are plain text. One zstd page of 1,024 documents of 1.1 MB peaks at 242 MB. The same as a dictionary page fails.

## Writing

| Option | Verdict |
|---|---|
| Convert every DuckDB type so that PyArrow writes DuckDB's Parquet type | Rejected: INTERVAL and GEOMETRY need footer edits anyway, and each type is another chance to differ. |
| DuckDB for all narrow columns | Not built: a `COPY` for each of thousands of small files. |
| **Both encode their columns of a row group, and the chunks are copied into one file** | Chosen. |

The chunks must be in schema order. parquet-mr assigns a row group to a split by its first column's offset plus half its
size, which could otherwise lie beyond the file.

DuckDB's type for a GEOMETRY column depends on all rows of the output. Each file reports what it saw, and compaction
rewrites those that disagree with the whole.

## What a narrow column costs

CPU time of all tasks of `examples/clean.sql` on one file of 50,000 pages, relative to the unchanged file. Medians of 30
interleaved rounds on a busy machine; the quartiles lie about 10% to each side.

| Column | Ratio |
|---|---|
| MAP | 1.01 |
| Nanosecond timestamps | 1.03 |
| Hive key | 1.03 |
| UUID, TIME | 1.07, 1.08 |

The last two miss the target of 5%. DuckDB decodes and encodes them, at about 7 and 6 ms for each row group. Adding
them to the table of PyArrow's types would remove that; one query for several row groups would help every type.

## Rules and limits

The details behind [architecture.md](../docs/internals/architecture.md), for format version 5.

DuckDB evaluates every expression, and defines the values that a file holds and the Parquet type of each output column.
Wide columns that a stage only repeats pass around it: its query returns row indexes and the computed columns. `explain`
lists them as "not copied through DuckDB". Such a scan is *streamed*: DuckDB selects positions by the narrow predicates, and
receives Arrow batches. So is a stage's first scan if it is mostly long text, unless a limit or a selective join lets DuckDB
skip rows. A streamed scan, and every fetch, chooses a decoder for each column of each file.
Other scans use DuckDB's reader. Every output chooses an encoder for each column, and assembles row groups from their chunks.

| Column | Decoder | Encoder |
|---|---|---|
| `VARCHAR` or `BLOB` that averages 320 bytes or more, in chunks of at least 256 KiB | `parquet/text_reader.py`: views into the decompressed pages | From 512 bytes, `parquet/text_writer.py`, for zstd and Snappy |
| A type in `execution/parquet/types.py`, also inside lists, maps and structs | PyArrow, if the file stores exactly the planned type and the reader options change no value | PyArrow, for zstd, Snappy and no compression |
| Any other, a hive key, or one that the decoders above reject | DuckDB | DuckDB |

A fetch selects its rows before it validates or converts them. Where the gaps between them could hold 15% of a column
chunk's pages, `parquet/page_selection.py` finds the pages, from the offset index or else from all page headers. The decoder
then reads only those, and the dictionary if they use it, as a smaller Parquet file. The headers' row counts must add up to
the footer's; an offset index must agree with all headers between each selected page and one end of the chunk, or in
Partita's own files with those of the selected pages. These chunks are read whole:

- Lists and maps in pages of version 1, as DuckDB and Spark write them: their headers count no rows.
- Columns of several leaves that DuckDB decodes.
- Those whose pages average less than 16 KiB, unless an offset index shows that few are needed.

All decoders read their bytes through `execution/scan/read_ahead.py`, DuckDB by way of a virtual file system. Threads
request up to 32 MiB ahead in blocks of 4 MiB, across row groups and files, except for ranges in the page cache. A network
mount is read with direct I/O. Page CRCs are verified where a file has them.

Without `ROW_GROUP_SIZE`, row groups end at 122,880 rows or 32 MiB of decoded data (96 KiB per column if that is more). They never exceed 2^26 rows, a
sixth of the task's memory, or a twentieth if DuckDB encodes a column. A file ends at 1 GiB unless `FILE_SIZE_BYTES` is given. Files have
no Bloom filters. PyArrow's floating-point, nested and wide columns have no statistics, because its bounds ignore NaN and
wide bounds enlarge the footer. The commit checks that all files of an output have one schema.
