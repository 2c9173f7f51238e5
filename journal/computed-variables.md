# Variables that the job computes

**Problem.** Such a variable is a constant in DuckDB, and was a joined column in Partita. [That showed](bugs/bug-variable-is-no-constant.md)
in join keys, guards and regular expressions.

| Option | Result |
|---|---|
| An expression without attributes, which every task binds | Not built. The rules take such an expression for a constant that the planner can evaluate, in partition pruning, empty inputs, outer joins and samples. Every walk over shared subplans would also have to find its query. A scalar subquery would still not protect a cast. |
| Keep the join, and remove each of its effects | Chosen |

- `lowering/variables.py` joins a copy of the variable to the lowest input that has the operand's columns. The operand then reads one
  side, and can be a key. The first version lost a guard such as `v <> '' AND id = v::INTEGER`, whose terms read different copies. The
  fuzzer led to that, and a `WHERE` term on the variable alone now filters every copy.
- `order_joins` keeps a filtering join with a single row in its place if any condition can fail, and no longer counts it as a cross product.
- `physical/constant_patterns.py` replaces the variable in a pattern by a macro, which the task defines from its broadcast input.
  DuckDB's own variables belong to one connection and are NULL if unset, whereas a missing macro is an error.

Only patterns are bound, because a constant changes the result type of functions such as `date_part`. A scalar subquery is not, because
an invalid constant pattern fails even if no row reaches it.

**Limits.** A pattern is still compiled for each row if the variable is not a broadcast input of that stage: in a recursion that runs
in one task, over rows that one task holds anyway, or if it comes through an exchange as a column.

**Cost.** A variable in a condition is a shared subplan even if it is read once. A task reads the pattern's row twice. Not timed.
