# Reading and writing long strings page by page

## Roofline

`examples/clean.sql` decompresses 12.5 GB and compresses 8.1 GB. zstd took 37 to 44 CPU-s of that in profiles on a lightly
loaded machine, or 4.6 to 5.5 s on 8 cores. The key stages need about 7 CPU-s more and must finish first, and start-up and
exit leave the cores idle for about 0.6 s. So no run can take less than 6.1 to 7.0 s where DuckDB takes 13.7: 2.0 to 2.2x.

## Codecs

One core, interleaved, in MB/s. None beats PyArrow's build by more than the noise, and none was added.

| Library | Compress, 4 MiB | Decompress |
|---|---|---|
| PyArrow | 255 (1 MiB: 244; 128 KiB: 229) | 928 |
| python-zstandard, with reused contexts | 232 | 937 |
| imagecodecs | 242 | 952 |
| backports.zstd | 223 | 474 |
| cramjam | 208 | 779 |

A smaller hash table might be faster, but would no longer be level 1. Reusing the matches of the input's frames would
skip `ZSTD_compressBlock_fast`, which is half of the codec time, but no library exposes them.

## Design

The reader decompresses a page and points string views into it. The writer lists levels, lengths and values as views,
and one cast concatenates them. `memmove` fell from 6.0 to 2.2 CPU-s, and Python and NumPy rose from 4.4 to 8.0.

CPU seconds of the fetch stage on an eighth of the input. Five processes on a busy machine ran all variants in random
order on each task:

| Variant | Mean | Range |
|---|---|---|
| **Own reader and writer, pages of 4 MiB** | 8.44 | 8.29 to 8.56 |
| PyArrow's reader | 8.78 | 8.23 to 9.14 |
| PyArrow's writer | 8.67 | 8.40 to 8.89 |
| Both of PyArrow | 8.64 | 8.26 to 9.16 |
| Own, with pages of 1 MiB | 9.15 | 8.78 to 9.66 |

I expected 7%, and got the 2 to 4% that [an earlier prototype](fetch-stage.md) had measured: each NumPy call runs with a
cache that zstd has just emptied. The writer's work was then moved from each page to each chunk, and pages are written as
they are compressed; neither was timed by itself. The design stays for two other gains:

- A zstd or gzip page of any size decodes in 4 MiB pieces. PyArrow needs the page and a copy in memory.
- With the lengths overwritten by zeros, a whole page is validated at once. On non-ASCII text, NumPy does that at 1,700
  to 1,800 MB/s in blocks of 128 KiB (64 KiB: 1,000 to 1,400; 256 KiB: 1,450), and PyArrow at 630. I found no maintained
  package that exposes a vectorized validator.

## What remains

A sampling profile of the fetch stage: compression 47%, decompression 22%, DuckDB 5.4% (mostly computing `url_key` again),
gathering pages 3.2%, narrow columns 4%, finding the values 1.7%, reads 1.1%, validation 1.1%, checksum and output buffer
1.1%. The rest is spread over calls of less than 1% each.

| Tried | Result |
|---|---|
| 12 slots on 8 cores, to hide the fsyncs of the key stages, which use 60 to 75% of the cores | 10.7 and 11.1 s against 11.2 and 11.6 on a busy machine; not kept, because each slot gets a third less memory |
| `string_split(x, s)[1]` for `split_part`, which repeats `lower(url)` | 1.67 and 1.46 CPU-s against 1.29 and 1.61 |

## Result

Alternating with the previous release on a lightly loaded machine, the job took 7.7 and 8.6 s against 8.2 and 8.1 s. The
fetch then began to compute `url_key` again, to keep the exchange small, which costs 2.4 CPU-s. With that, all CPU time
over the time in zstd was 1.80 against the release's 1.79 on a busy machine. **The reference job is no faster than before,
and 1.75x DuckDB is missed**: it allows about 15% above the roofline, and the fetch stage alone spends 30% outside the text's codec.

With 6.4 GB of memory, half of the decoded input, it took 15.9 and 12.6 s on that machine. DuckDB took over 90 and 87 s.

## The writer's gain by itself

Timed on 30 MB of text in memory, 15 times alternately, the writer looked no faster than PyArrow's: medians of 153 against
150 ms with zstd, and 123 against 128 with Snappy. So 5a2cabc removed it. That was wrong: the main job became slower in each of
four alternating rounds. Its fetch stage on 1.5 GB, with one slot, and all variants running at once on a busy machine:

| Variant | CPU seconds | Wall seconds |
|---|---|---|
| 7443ced, before the removal and before [fetching by page](page-selection.md) | 24.5, 26.0, 24.1 | 25.7, 27.3, 25.2 |
| fedb06c, without the writer | 27.1, 27.7, 26.2 | 31.1, 31.4, 29.7 |
| **fedb06c with the writer** | 24.5, 27.3, 24.9 | 26.3, 28.4, 25.9 |

The writer saves 5% of the CPU time and 13% of the wall time, so it is back. Probably its pages reach the disk while later ones
are compressed, whereas PyArrow returns a whole row group. Pages of 4 MiB did not make PyArrow faster.
