# One strict grammar finds CSV records

## Problem

DuckDB guesses a dialect for each file, and its parallel reader guesses where a row starts every 8 MB. Five modules of
1,114 lines tried to catch the wrong guesses by reading a file under several dialects. Release 0.6 still listed 17 ways to
lose or invent CSV rows. A fully stated dialect does not help: under `ignore_errors`, DuckDB merges rows at an unclosed quote.

## Who finds the records

Ten small inputs, six invalid and four valid. CPU seconds for 100 MB on one core of a shared machine:

| Parser | Right | Wrong on | 2 kB pages | Short rows | Short quoted rows |
|---|---|---|---|---|---|
| `csv.reader(strict=True)` | 7 | a bare CR; a space before or after quotes, which DuckDB skips | 0.76 | 1.10 | 0.81 |
| `pyarrow.csv` | 2 | those, and all five malformed quotes, which it accepts | 0.11 | 0.22 | 0.17 |
| Regular grammar | 10 | | 0.11 | 0.04 | 0.56 |

The cases were written with the grammar in mind, so they show where the libraries differ, and are no evidence for the
grammar. That comes from `tests/formats/test_csv_random_files.py`: 480 files of `csv.writer` with chunks down to 5 bytes, and
2,400 random byte strings compared with DuckDB. Neither library reports byte offsets, or tells `""` from an empty field.
A chunk without quotes needs no pattern: `bytes.translate` keeps its delimiters and line ends, which must repeat.

## How DuckDB gets them

| Option | Result |
|---|---|
| One virtual file of valid rows, serial reader | Not built. A vector of 2,048 wide rows would be unbounded. |
| Arrow batches of text, cast in SQL | Not built. It would emulate `dateformat`, `thousands`, `nullstr`, the casts within the reader, and which columns `ignore_errors` considers. |
| One virtual file for each 1 MiB chunk | Chosen. The scan stays one `read_csv`, for tasks, checks and `SET VARIABLE` alike. |

SQL needs the number of pieces in advance. A chunk gives exactly one piece, so that number follows from the size. A
compressed file is decompressed once more to learn it; the snapshot could record it instead. Files with other columns are
rearranged in Python, so that one `columns` option serves a union.

## What was wrong on the way

- **Passing DuckDB every record that it accepts.** It reads `"1" ` as the text `1`, but fails to convert it to a number, and
  under `ignore_errors` drops the row. The random test had only text columns and missed that. Pieces now have no spaces around
  quotes, one kind of line end, no comments and no excess fields.
- **`strict_mode = false` for mixed line ends.** It also removes backslashes from unquoted values.
- **Trusting the sniffer on concatenated samples.** It does not test a type on earlier values, so integers followed by dates
  became `DATE`. Each detected type is now tried on the sample, and otherwise becomes `VARCHAR`.
- **Padding any short line.** The tail `b"` of a value after an unclosed quote became a row under `null_padding`.

## Cost

Wall seconds of `partita run --slots 1` with a count, a sum and a hash of all columns, checked against DuckDB. Three
alternating runs, on a machine with a load average of 57:

| Input | 707dfd4 | Now |
|---|---|---|
| 100 MB of 2 kB pages with line breaks | 2.0, 1.9, 2.4 | 2.4, 2.6, 2.5 |
| The same with gzip | 4.1, 3.8, 4.5 | 4.3, 4.3, 4.4 |
| 100 MB of short rows | 2.3, 2.2, 2.4 | 2.8, 2.5, 2.6 |
| 100 MB of short quoted rows | 2.0, 2.1, 1.9 | 3.6, 3.4, 3.3 |
| 1,000 files of 200 rows | 10.3, 9.2, 8.9 | 6.5, 5.6, 6.9 |

The grammar runs in the snapshot and in the scan. Rows with comments, spaces around quotes or another column order take
a path in Python for each row: see below.

## What 250 files of other writers showed

Each was read by this code, by 707dfd4 and by DuckDB.

- **Refusing every other quoting was too strict.** Spark escapes with a backslash by default, and most TSV has no quoting.
  707dfd4 read both. Detecting them for each file would bring back the old faults, so an alternative is pinned only if the
  sample contradicts RFC 4180, and the snapshot refuses a file that is valid under both with different values. Literal
  quotes are detected only in TSV: in other files, an unclosed quote is more likely damage. A TSV file whose first quote
  follows the sample and starts a value is still refused.
- **DuckDB's header rule keeps the header of pandas and R as a row**, if the other columns are text: the empty name above
  the row numbers converts to an integer. Consecutive numbers now prove a header, and other numbers are refused.
  The same rule takes a first row for a header if it has the only value of a column, or `1.5` above integers. That is refused.
- **A majority of lines is a poor test of a delimiter.** Three titles above two rows became one column, and so did a
  list under `null_padding` in which few lines had a second field.
- **A file without a header has no line that contradicts the pinned delimiter.** `ignore_errors` dropped its only row, and
  `null_padding` put whole lines into the first column. The snapshot now looks for another delimiter.
- **Checking a file before and after the scan misses a directory that is swapped and restored.** A scan now opens the
  snapshot's version through the store.
- **One `Record` for each row costs 6 µs.** With a space before each quote, 2 million rows took 24.7 s, against 1.6 s in
  707dfd4. One pattern with a group for each field made that 5.4 s (single runs of `partita run --slots 1`).

## What a generator of exports showed

`tests/support/csv_exports.py` writes tables as ten programs do. Over 18,000 seeds, and about 100 files written by hand:

- **A malformed file is no proof of another dialect.** Literal quotes were pinned if RFC 4180 failed and the lines had
  equal numbers of tabs, which also holds for a truncated export of pandas. The proof is now a single quote character inside
  a field, which neither a writer of RFC 4180 nor truncation produces. The snapshot applies the same count to each file;
  before, any error under RFC 4180 exempted a file from the check.
- **DuckDB deletes a backslash before any character** under `escape = '\'`. Spark escapes only quotes and backslashes,
  so a detected escape refuses the rest. That replaced a second reading of each file, which had refused valid shards.
- **The title rule splits a single column** whose values all contain `;` or `|`, and takes its first row for the header.
  Accepting three or more columns as proof was considered, but page titles and user agents can have that shape.
- **Choosing the quoting for each file** would read a TSV file whose first quote follows the sample. It was not built: a
  shard with only `"quoted"` would then lose the quotes that its neighbours keep. Ten files are sampled instead of one.
- **Pinning literal quotes if a large TSV file's sample has no quote** read a later `"Hi" there`. But it refused all three tried files whose first
  quoted value follows the sample and holds a tab, a line break or `""`, as an exporter writes it. Those are read now, so it was undone. A sample
  without a quote cannot decide, and a fix must plan again after the snapshot (`tests/known_issues/test_late_literal_quotes.py`).
- **Columns in another order** are now sliced from one list of fields. Reading 2 million rows into pieces took 2.2 CPU
  seconds before and 0.75 after; with quotes, 5.1 and 2.2 (single runs on a loaded machine). Inline comments and spaces
  around quotes still take one match for each row, about 2 s.

## Files that are valid under two readings

Three rules gave other rows than the writer meant. In each, the bytes are a valid file under both readings, so choosing the other
reading would only move the wrong answer. Each is now refused where something suggests the reading that DuckDB does not take.

| Layout | Refused if | Rejected option |
|---|---|---|
| A list of words without a header | The script reads the only column, but neither names it nor outputs it under its name | Refusing every all-text header, which most ordinary files have. Treating `AS t(word)` as `names`, which misses `IN (FROM ...)`, `#1` and a CTE's aliases. |
| Spark's `\\` without a `\"` | All backslashes in quoted values are doubled, and no value has `""` | Halving them: pandas writes the same bytes for LaTeX's `\\` |
| TSV with a literal `"cat"` | Its column has unquoted words, and no writer has a reason to quote the value | Keeping the quotes: a file that was edited in a text editor can mean either |

Judging each file by itself refused 6 of 2,000 generated exports of pandas, R and Excel, each for one small shard whose only
backslashes were doubled. The plan therefore records whether a sampled file has `""`, which then holds for all files.

Fuzzer seed 51065 (`text`) states a `skip` beyond the end of the file. Neither engine returns a row; DuckDB names the column after
the skipped line 1, and Partita `column0`. It stays so.

## Evidence instead of the absence of doubt

Those rules still dropped the first line under `SELECT *`, above hosts, in daily versions of one list, and when the first word was
an alias or keyword of the script (`a`, `from`). A header of text now needs evidence. Any word above hosts used to count, but
`intranet` is a host, so only the name of their kind does. Refusing several text columns under `SELECT *` was rejected: `name,city` is
an ordinary header, and `spam,en` has the same shape. That stays a known issue.

TSV quotes were removed whenever some writer might have had a reason, column by column, so `"Hello, world"` and `"1984"` lost them. One
writer's rule must now explain the whole file. A file that is byte for byte such an export is read as one.

## What stays as in DuckDB

A blank line in a table of one column is a NULL, because DuckDB writes a NULL so. Bytes that are valid under the pinned dialect are read as such, even
if a faulty writer meant one value: `2,"the 5"`, `3,a` and `4,end"` are three rows.

## A first line of words

`spam,en` above `scam,de` and `name,city` above `bob,paris` differ only in the meaning of their words, so any rule that keeps the first
and spares the second is a dictionary, which is a guess. The submission now quotes such a line in a warning and names `header`. The known issue stays.
