# Recipes in their natural phrasing

Each recipe was written as an analyst would write it. Two of them exposed faults.

## N-grams

Decontamination of 70 MB had finished no task after 60 s on three slots. DuckDB's `list[i:i + 12]` is slow in proportion to
the whole list, for each `i`. CPU seconds for 223,983 13-grams of strings:

| Phrasing | Seconds |
|---|---|
| `len(words[i:i + 12])` | 11.6 |
| `hash(words[i:i + 12])` | 18.6 |
| `hash(list_select(words, generate_series(i, i + 12)))` | 0.25 |
| `hash([words[j] FOR j IN generate_series(i, i + 12)])` | 0.10 |

The first guess, that `hash` of a list was at fault, was wrong. Slicing after `unnest` is as slow as in a lambda.
`index_list_slices` now rewrites a slice with a variable start to the last form, and the job takes 8.7 s on two slots.

## Lines

Every unnested string was estimated at 16 bytes, and `string_agg` at the width of one value. The reassembled pages of a
70 MB corpus were estimated at 1 MB, and broadcast. Elements now share the bytes of their list, and a collecting aggregate
is ten values wide. A CTE of lines was also stored for its second reader; it is now read again. The plan went from four
exchanges of the text to two. These changes were not timed separately.

The remaining two are needless when few lines are frequent. Removing them needs a join strategy that is chosen after the
counts are known.

## MinHash

DuckDB normalizes and hashes the words, and NumPy computes the 112 minima with 32-bit multiplications. Components use
alternating large-star and small-star steps. The loop stops at a forest rather than at stars, because deduplication needs
only the roots. Each round is two local jobs, each with a cluster of its own, which dominates small inputs: 8,000 pages
took 8.5 s against 2.6 s in DuckDB with union-find, on two loaded cores.

datatrove 0.10.1 needs `xxhash<4`. It gets a whitespace tokenizer instead of its default, spaCy, so that both do the same work.
On 120,000 pages and 8 cores, Partita took 8.5 s and datatrove 34.0 s, in one run each.

## Slower than DuckDB

On 2.1 GB, repeated lines took 50.4 s against 26.8 s, and shards 26.4 s against 12.1 s. These are the two recipes that
exchange the text, 11.7 GB for the lines, and the disk was shared with other work. Neither was profiled, so the disk is
only the likely cause.

## Hashes of n-grams

In `examples/pipeline.sql`, the 13-grams of the decontamination took 56 of 131 CPU seconds. CPU seconds for 5.3 million
13-grams of word hashes in DuckDB, single runs:

| Phrasing | Seconds |
|---|---|
| `hash(list_select(words, range(i, i + 13)))` | 1.97 |
| `hash([words[j] FOR j IN range(i, i + 13)])` | 1.28 to 1.55 |
| `hash([words[i], ..., words[i + 12]])` | 1.14 |
| `hash(s) FOR s IN list_zip(words[1:], ..., words[13:], true)` | 0.78 |
| **`hash(words[i], ..., words[i + 12])`, under a test of the bounds** | 0.74 |
| 13 shifted slices, unnested side by side | 0.30 |

`unroll_ngram_hashes` rewrites a slice or a comprehension of constant length. The last form needs the surrounding `unnest` to
be rewritten too, and was not built. The example uses the comprehension, because the slice would slow only DuckDB, by about 100 times.

The client-side MinHash recipe above has been replaced by that example.
