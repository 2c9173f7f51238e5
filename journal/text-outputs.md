# JSON Lines and CSV outputs

## Problem

Trainers read compressed JSON Lines, and Partita wrote only Parquet. In a trial pipeline the export ran on the client,
without a commit or a resume.

## Options

None of the losing options was built, so they have no figures.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Who formats a row | DuckDB's `COPY`, into the checksummed spill directory | `to_json` or casts in a projection: the date formats and the CSV quoting rules would be a second implementation. PyArrow's CSV writer has other bytes. |
| Who writes the file | The Parquet sink, with another encoder and assembler | `COPY` to shared storage: no checksum, write verification or ledger digest. |
| Compression | One frame for each piece of rows | One stream for each file: compaction, and so every shard that several tasks write, would compress its rows twice. The price is that one-shot decompressors stop after the first frame. |
| The CSV header | A frame of its own, whose length is in the task's record | Headers only at compaction: a file that is not compacted would need a rewrite. |
| Extension of JSON files | `.jsonl` | DuckDB's `.json`: the glob `*.json` would return `_manifest.json` as a row. |
| The value check | DuckDB's row count, the JSON line count, and a decompression of every frame | Reading a sample back, as for Parquet: text loses types, and `NULLSTR` or `QUOTE ''` make it ambiguous. |

## Figures

160,000 rows, 378 MB as JSON, on four cores of a loaded machine. These are single runs of the whole command.

| Output | Seconds |
|---|---|
| Parquet, zstd | 5.6 |
| JSON | 4.9 |
| JSON, zstd | 6.4 (DuckDB alone, four threads: 4.8) |
| JSON, zstd, 3 shards | 9.8 |
| JSON, gzip, 3 shards | 27.9 |

gzip at DuckDB's level 6 took 0.96 s for 8 MiB with PyArrow and 0.81 s with cramjam. cramjam's level 4 took 0.21 s for 2.5%
more bytes. The level stays DuckDB's, so that sizes are comparable.

`datasets` 5.3.0, datatrove 0.10.1 and DuckDB read every row of five such outputs, three of them compacted.

## Wrong guesses

- The guard of an overwrite was a link to the manifest, named like a Parquet file. `lake/*/*.jsonl` missed it, and
  `lake/*/part-*` would have read it as a row of JSON. A text output now gets an invalid file with its own extension.
- The first version began each compressed JSON file with an empty frame as its "header". A reader of one frame would
  have seen no rows, so only a file without rows has that frame now.
- Two refusals turned out to describe Parquet and not outputs: a `HUGEINT` that `DOUBLE` rounds, and a string in a column
  of mixed JSON values. A JSON output stores both exactly.
- The sink's connection is fixed to UTC for the names of partition directories. Rows need the script's time zone, so the
  encoder has a connection of its own.

## Guards and row counts, added later

The guard beside staged and replaced files was named only `.parquet`, so `**/*.jsonl` missed it. Creating a guard for each
of the six text extensions would cost every job six more metadata operations. Instead, whoever links or moves a text file
first links the guard under that file's extension: one operation for each task of a text output, and none for Parquet.

`verify` counts the lines of JSON files. CSV values may hold line breaks, so the manifest records the quote, escape and row
terminator, and `verify` counts the terminators outside quotes. With an empty `QUOTE` or `ESCAPE` no reader can find the rows.

## Rules and limits

The details behind [architecture.md](../docs/internals/architecture.md), for format version 5.

`execution/sink/text_encoder.py` takes the place of the Parquet encoder in the same sink. DuckDB's `COPY` formats up to 8 MiB
of rows at a time into the spill directory. Each piece becomes one gzip member or zstd frame, which is decompressed and compared
before it is written. A CSV header has a frame of its own, so compaction copies bytes and omits all headers but the first.
The last 4 KiB of a file serve as its footer in the commit's checks.
