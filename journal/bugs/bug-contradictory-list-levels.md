# A damaged list page that PyArrow rejects was committed with other values

**Found by** a model that flipped one bit in each byte of a list page without a checksum.

**Symptom.** For 6 of 136 bytes, PyArrow rejected the page and the job committed other values, as DuckDB returns them.

**Cause.** DuckDB does not compare the definition levels with the repetition levels, and it also decodes every column that
PyArrow rejects.

**Fix.** Before DuckDB gets a list's page that has no CRC, `execution/parquet/levels.py` checks that each entry that
continues a list defines it as far as the previous entry does, and that no level exceeds its maximum. Otherwise the file is bad.

**Attempts.** PyArrow cannot be the judge: it rejects DuckDB's intact NULL arrays with the same message. The format's own rule
would reject those too.

**Limit.** Most damage leaves a valid page (79 of the 136), which only a checksum reveals.

**Cost.** Such a page is decompressed twice. A sum over 400,000 lists of 5 to 59 integers took 0.7 to 0.9 s of CPU time instead of
0.3 s if a tenth of the lists were empty, and as long as before if none was (two runs each). `decode_runs`, which the text reader
also calls, takes 25 instead of 14 us for one run, and 78 instead of 89 us for four bit-packed ones.

**Test.** `tests/execution/test_page_levels.py`.

**No fix closes the limit.** A damaged page that is still valid equals the intact page of other values. The expected failure is
in `tests/known_issues/test_undetected_damage.py`.
