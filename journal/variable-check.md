# Checking a variable's effect on a CSV reader

**Problem.** DuckDB folds a variable like a constant. Its value can so decide which casts a CSV reader applies and which columns `ignore_errors`
checks. Partita plans before a variable from a table has a value. Five fixes had each imitated one more simplification: `x + 0`, `x * 1`, NULL
operands, conditions on a variable alone, `IN` and `BETWEEN`. Equal terms of an `OR` and struct variables still gave wrong rows, and the rules
refused or failed valid queries.

| Option | Outcome |
|---|---|
| A rule for equal terms | Not built. It would leave the next simplification open. |
| Run a first job for the variables, and plan afterwards | Not built. The script would no longer be one job that is planned before any task runs. |
| Plan each possible reading, and choose at run time | Not built. The readings are unknown, and may be one for each subset of columns. |
| **Predict one reading, and let a task optimize the query with the real values** | Chosen (`duckdb_adapter/variable_guards.py`) |

The guard carries the query, its empty tables, its views and macros, and the client's variables. A task creates them in a new database, sets the
job's variables, and repeats the planner's analysis. Any difference in a scan that DuckDB keeps fails the job. The samples of `variable_casts.py`
remain, but only as the prediction: a miss is an error, not a wrong row. The probes of 0, 1 and NULL and three refusals are deleted. A scan now also gains the
casts on which all samples agree, as under `WHERE v > 0`.

| 144 random queries over CSV files with table variables | Right rows | Refused | Failed in the guard | Wrong |
|---|---|---|---|---|
| Rules | 98 | 38 | 8 | 0 |
| Check with the real values | 143 | 0 | 1 | 0 |

**Wrong guess: that the planner's analysis was right for constants.** Without its refusal, `v IN (4, a)` passed the check and lost a row.
[So did `4 IN (4, a)`](bugs/bug-constant-term-drops-csv-row.md), without any variable.

**Cost.** A query that scans a CSV file and reads such a variable has one more stage. A small local job took 1.3 s instead of 1.0 s (one run each).
A list of a million elements took 25 s, so the check gets only the first 1,000, unless an expression of constants reads the list. A large variable
of the client is passed whole.

**What stays.** A value that changes the reading fails the job instead of giving DuckDB's rows (`tests/known_issues/test_sql.py`).
