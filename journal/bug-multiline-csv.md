# A valid CSV file of multi-line text is called unusable (open)

**Found by** a tester of the memory fixes (a model).

**Symptom.** An `id,text` file of 20 MB whose quoted text has lines with a comma failed the job, or was skipped under `--max-bad-files`.

**Cause.** Even on one thread, DuckDB's parallel reader guesses where a row starts every 8 MB, and can choose a line inside a quoted value.
We take its error for a defect of the file.

**Failed attempt: a fallback to the serial reader** (4160ab2, reverted). After such an error, the content check and the task ran again with
`parallel = false`, if a value had a line break and the serial reader counted the same rows with and without `strict_mode`.
A tester of the final fixes (a model) showed that equal counts prove nothing: after an unclosed quote both modes drop the same rows, and
under `strict_mode = false` they are the same query. Malformed files that 0.5.0 rejects were committed with exit code 0: 50,001 of 750,002
rows under default options.

**Failed attempt: `parallel = false` under `null_padding`** (part of 2c45a5f, reverted). It let such a job read quoted line breaks, which the
parallel reader rejects. After an unclosed quote it committed 50,002 of 55,002 rows, also without multi-line text. We first attributed
that to the fallback, but the regression test still failed without it.

**Rejected: always `parallel = false`.** That reader holds a compressed file in memory: 1.6 GB failed under 1,000 MiB, where the parallel
one needs 96. It also silently drops a last row whose quote is not closed. The two counts exposed each such loss among 4,000 random files,
so we wrongly trusted them.

**Cost of the revert.** The valid file fails the job or is skipped again, as in 0.5.0.

**Also open.** Under `ignore_errors` the wrong guess raises no error: DuckDB returned 30,497 rows
for 30,000. The serial reader is no safe default there either: after one unclosed quote it dropped 53,426 valid rows instead of 2,536.
A script that states `parallel = false` loses a truncated last row, as in DuckDB.

**Tests.** `tests/known_issues/test_csv_scanner.py` for the open bugs, and `tests/sources/test_multiline_csv.py` for the rows that the fallback lost.
