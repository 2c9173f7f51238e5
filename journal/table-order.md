# One total order for each table

**Problem.** DuckDB stores a table, so all readers see one order. Partita stores none: each reader gets the rows from an exchange or
a second scan. 0.7.0 completed the order in the readers, only for `LIMIT` and windows without `ORDER BY`, and only if the table had no
source order at all. [Four kinds of script](bugs/bug-table-order.md) then gave readers different orders.

**Decision.** `ir/table_order.py` defines the order from the table's own operators. Lowering marks a table with `TableRows`. A reader
that depends on order finds the mark below it, and appends the table's sort keys to its own. The first rule removes the marks.

| Option | Why it lost |
|---|---|
| Sort by the row id, a digest | It shuffles the lines of a document after a join, and the branches of a union. That [was reverted once](bugs/bug-shard-ties.md). |
| Sort a `GROUP BY` by its keys | `LIMIT 1000` would be a biased test set, and a wide key would be exchanged with every reader. |
| Add the keys to every table at once | A scan with positions no longer gets its own partition filter, even if no reader needs an order. |
| Leave it to `break_ties` | It runs after the rules that reorder joins and prune attributes, so two readers could find different keys. |
| Carry the keys in `Relation.orders` | Each table of a chain would add its own, and `arg_max` would pay for them. |

Only the design in the product was built. The others were rejected from the code and the earlier journal.

**Details that were wrong at first.**

- A join's order starts with one side. The first version chose the side with more rows, whereas the planner streams the side with
  more bytes, so `LIMIT` on such a table lost its early stop. A side that unnests a scan comes first in any case, which keeps
  `dictionary JOIN lines` in the order of the lines.
- A tester (a model) found that a union's key doubled with each self-join, because it counted as one key. The second side of a join
  now gets a digest of it. The wider rows also started late materialization, whose trace of such a chain took exponential time; it
  now remembers the shared subplans without a lineage. The same tester found that the keys counted towards the limit of one task, so
  that `list()` over a small joined table was refused. They no longer do.
- A test took DuckDB's order of a lateral `unnest` as the expected one. That order comes from a hash join, and is arbitrary.

**Limits.** As with file order, the table's order does not decide `arg_min`, `arg_max`, `mode` or `DISTINCT` aggregates. A view is not
a table: DuckDB evaluates it for each reader.

**Cost.** A table in file order has no mark, and the stages of `examples/clean.sql` and of the recipes have the same SQL as before. An
order-dependent reader of another table exchanges 8 bytes a row for each joined input, 16 for an aggregate, which also hashes its
keys with MD5, and a sort key for a union. Not timed.
