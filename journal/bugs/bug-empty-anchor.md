# A recursion with an empty anchor returned wrong rows

**Found by** a tester of scripts (a model). The second form was found by the test of the first.

**Symptom.** A recursive CTE whose anchor the planner could prove empty, such as a table without an `INSERT`, returned no rows.
DuckDB runs the step once even then, and a step with `NOT IN`, an outer join or an aggregate returns rows. Conversely, `USING KEY`
with `UNION` over a large input returned rows after an empty anchor, where DuckDB 2.0.1 runs no step in that one form.

**Cause.** `remove_empty_inputs` ended with a default branch: any operator that it did not name was empty if its first child was.
The first child of a recursion is its anchor. The distributed form always ran the first step.

**Fix.** The rule names each operator that propagates an empty input. In `USING KEY` with `UNION`, the step gets a semi join with
the previous iteration's rows, unless it provably returns nothing without them.

**Audit.** The other rules' default branches leave the operator alone, or only estimate. `is_unique` and `derive_distribution`
assumed a property of every unary operator; it held for today's operators, which they now name.

**Cost.** Such a step of `USING KEY` with `UNION` has one more broadcast in each iteration. An ordinary join with the CTE has none.

**Test.** The last five cases of `tests/planner/fixtures/recursion.sql`, and the empty anchors of the fuzzer's `recursions`.
