# Detected types changed values of text files

**Found by.** Testers of the connectors and of the clients (models).

**Symptom.** JSON ids above 64 bits were rounded, so a deduplication kept 6 of 1,000 rows. Nanoseconds and zone names were
dropped, and `26-03-04` became the year 26. After the sample, 5 became true, a digest a UUID, `12e345` infinity and `+007` 7. A
CSV column of `no` became false.

**Cause.** A JSON file passed if its own detected types equalled the job's, although detection itself rounds. The conditions for
each type had gaps.

**Fix.** JSON fields of the rounding types are searched for long numbers and fractions, and the records are checked after a match.
The conditions cover the values above. A short year in CSV is confirmed through the job's own reader, because a detected format
may parse it correctly.

**Limit.** A column that holds only `no` is usually a flag. It fails only under a name such as `lang` or `country`; under other
names the two cannot be told apart.

**Cost.** Used JSON fields with `DOUBLE` or time types are read once more. Checking 58 MB took 0.47 to 0.60 s of CPU time, against
0.47 to 0.49 s. Nanosecond timestamps need a stated type.

**Test.** `tests/sources/test_changed_values.py`

**Later.** The limit above no longer holds: a column of only `no` is refused under any name (`tests/formats/test_csv_ambiguous_values.py`).
