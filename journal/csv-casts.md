# Casts of CSV columns

## The problem

`SELECT price::DECIMAL(10, 2) FROM 'a.csv'` returned 1.00 for `1.005`, and DuckDB 1.01. A date moved by a day. DuckDB's
`type_pushdown` optimizer gives the cast to the reader, which parses the text. Partita binds over an empty table, and cast
the detected type.

DuckDB's own answer depends on its plan. The optimizer runs last, and takes a cast only from a projection of nothing but
columns and casts, directly above the reader or above one projection of columns. A filter, a constant in the select list,
`LIMIT 1` or a join above prevents it. `max(x::VARCHAR), min(x::VARCHAR)` causes it, by way of a common subexpression.

## Options

Each was compared with default DuckDB on 700 generated queries (`tests/sources/test_text_files.py` keeps 50).

| Option | Mismatches |
|---|---|
| Always cast the text | Not built: it differs from DuckDB above every filter. |
| Read the reader's types from DuckDB's plan | Impossible: `read_csv` is not serializable, and `EXPLAIN` shows no types. |
| Apply the rule to the unoptimized plan | 100. We guessed from an earlier version's source that it runs early. |
| Apply it to the optimized plan over the tables, and let the task's DuckDB push the cast | 19: a filter or limit of the stage moves below the cast. |
| The same, with the types stated in the reader's options, and `type_pushdown` off in tasks | Chosen. 1, from a variant of the rule that was then withdrawn. |

In one more query DuckDB raises an internal error, and Partita returns rows.

## A second reading

DuckDB's reader treats a pushed `TRY_CAST` as a `CAST`. Partita read the text and cast it afterwards, which ignored
`decimal_separator`, `thousands` and date formats, and so returned NULL. It now does that only for plain text, where it
replaces DuckDB's error by NULL. With `ignore_errors`, DuckDB drops the rows, so the query is refused.

A filter on a hive key or the file name does not prevent the pushdown, because the reader absorbs it. Partita had assumed
that it does.

## Casts that appear after simplification

`(CASE WHEN true THEN x END)::VARCHAR` gave `2.5` for DuckDB's `2.50`. The optimized plan casts a bare column, so the reader
returned text, but the lowered plan still held the `CASE`, which read that text cast back to `DOUBLE`. With such a `CASE`,
`x + 0` and `{'a': x}.a` among the generated operands, 12 of 800 queries differed.

Repeating DuckDB's simplifications would be another list to keep equal to its own. Instead, the value that is cast back is
marked, and a plan that still reads it after pruning is refused. That needs no knowledge of how DuckDB found the cast. It
also refuses `WHERE true OR x > 1` below a cast of `x`, and the queries on which DuckDB raises an internal error. Then none
of 1,600 queries differed.

If the optimized plan could not be serialized, or held copies of a scan, no cast had been pushed. That was a guess too, and
a cast directly over CSV scans is now refused there.
