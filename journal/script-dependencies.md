# DuckDB's parser and binder find the dependencies of a script

## Problem

Release 0.7.0 found the uses of a table, view or variable by matching tokens, and renamed calls in the script's text. Seven
reproductions committed wrong rows. Where the match missed, the client read an empty table or an unset variable, and neither raises.

`json_serialize_sql` of DuckDB 2.0.1 accepts only `SELECT`. So tokens still divide a statement that the parser has accepted into its
head and its queries or expressions. Everything inside those comes from a syntax tree or a bound plan.

## Who computes a variable

| Option | Result |
|---|---|
| Search the syntax tree for table names | Not built. It must repeat DuckDB's scopes, and cannot see into `query()` or a built-in macro. |
| Replace each table by a view that fails to bind | Not built. It costs three statements for each table and variable, and misses `duckdb_tables()`. |
| `json_serialize_plan` | It fails for `read_text` and `glob`, which variables may call. |
| **`EXPLAIN` without the optimizer** | It names every scan, also those of views, macros and strings. |

A scan of any table but a reader's makes the job compute the value. Table functions are on a list of permitted ones, so an unknown one
is refused. For this binding, a macro that each placeholder calls is dropped. A read of a table variable then fails, even if the binder
would have folded it away, as in `typeof(getvariable('n'))`. After any error the job computes the value, and an unrelated error recurs there.

Syntax trees serve where too large an answer is harmless: which views are used, which variables a query may read, and whether
an output may be bound after a view. `query()` counts as a use of everything.

## Resolving a variable

A macro named `getvariable` hides DuckDB's function. It must expand to a placeholder of another type for each table variable, and to
the plain call for others, because DuckDB types that constant as a literal.

| Attempt | Result |
|---|---|
| `CASE name WHEN ...` | All branches get one type: an `INTEGER` variable became `DECIMAL(11,1)`. |
| Overloads that are selected by `CASE lower(name) ...` | `CREATE MACRO` fails, because the argument of `getvariable` is not constant. |
| Overloads for a marker type in the variable itself | Ambiguous for NULL, an unnamed struct and `VARIANT`. |
| **Overloads for the type of a second variable, the tag** | An unset tag is NULL, and selects the overload for `INTEGER`. |

The variable itself holds a marker. `system.main.getvariable` and `$name` bypass the macro, and are refused when the marker shows in
the plan. The macros have a catalog of their own, because a table whose `DEFAULT` calls one would prevent its replacement.

I assumed that the placeholder's failing cast reports every evaluation by the binder. `TRY` suppresses it. An unknown time zone raises
another class of error.

## Cost

Seconds for parsing and planning, as the median of three alternating runs on four cores of a shared machine:

| Script | Before | After |
|---|---|---|
| One query | 0.03 | 0.03 |
| A chain of 50 views | 0.16 | 0.19 |
| One table and one variable from it | 0.06 | 0.07 |
| 30 tables and 30 such variables | 0.61 | 1.16 |
| One table and 100 constant variables | 0.12 | 0.34 |
| A variable with a list of 20,000 numbers | 1.78 | 1.78 |
| 100 `INSERT` statements | 0.58 | 0.91 |
| One `INSERT` with 2,000 rows | 1.29 | 1.28 |
