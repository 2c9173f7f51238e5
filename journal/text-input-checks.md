# Checks of CSV and JSON files, and large unions

## JSON

The check compared the schema that DuckDB detects in each whole file with the plan's. That detection fails on keys that
differ in case, even in unused fields, renames columns, and turns sparse records into a map, so ordinary files failed.

Detection is now only a shortcut that can accept a file. Otherwise one query follows the planned types through the raw
records, for the fields that the job reads. Transforming each object to a `MAP` was the first idea, but a repeated key
makes the map NULL, which would leave the record unchecked.

## CSV

| Guess | Evidence that it is right |
|---|---|
| A line with a host, URL or hash is a header | In 100 rows, some column's values are all of another kind than its name; or a name ends in a part such as `.url`, which is no top-level domain. |
| `'` is the quote | The first line is quoted, or a line with an odd number of quotes is no complete row. |
| `#` starts a comment | It follows no text outside quotes, which are counted across lines. |

`page.host,language` above hosts and words still needs `header = true`: `.host` is a domain.

Of 130 files from pandas, Polars and Python's modules, 117 equalled DuckDB. Ten were refused for a `page.host` beside
digits, which is now evidence too. Three were refused for an apostrophe: in two DuckDB would strip real ones, and one is a
single column of multi-line fields with `'` as its quote. Of the files with one trait of a spreadsheet or an editor
each, DuckDB rejected 4, and 116 gave its rows.

The fuzzer found that `force_not_null` names a position in the projection, not a column. It is refused.

## union_by_name

`partita explain` over 20,000 files of 14 columns, on 8 busy cores, one run each:

| Format | One binding | Batches of 128 |
|---|---|---|
| Parquet, 8 row groups | 13.4 s, 2,555 MB | 9.0 s, 185 MB |
| CSV | "Too many open files" after 24.6 s | 23.0 s, 141 MB |
| JSON | 11.0 s, 514 MB | Not applied |

Detection in tasks was not built: the plan needs the schema, so it would take a job before the job. Merging the batches'
types ourselves would repeat DuckDB's rules. Each batch is instead bound together with the files that have changed the
schema so far, and bisected if it changes it. A CSV column without values appears as `VARCHAR`, so the pass is repeated
when such a column gets another type. 300 random listings of each format, in batches of 3, gave DuckDB's columns.

JSON detection chooses between a struct and a map by the frequency of keys, which no subset preserves. It keeps the single
binding, at 21 kB per file; 1,500 files of 4.5 MB took 206 MB. Sampling all files without `union_by_name` needs as much.
