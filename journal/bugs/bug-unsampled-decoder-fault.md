# A decoder's wrong values commit outside the sample (open)

**Found by** the fault campaign, once a wrong commit made it fail. Without a sample, its `filter` scenario commits 2 of 267 planted
faults: a replaced row and swapped values in the argument of `DecodedDigests.add_batches`. This shows a gap in a check, not a real
wrong result.

**Cause.** That argument is the decoder's result, from which the first digest is computed. Only a second decoder can contradict it.

**Tried.** The value check is that second decoder, and covers all of an input of up to 128 MiB. With that limit removed, a filter
over 778 MB of text took 15.2 and 17.6 s of CPU time instead of 5.2 and 7.5 s, on shared cores, and counted 2.30 GB of input instead
of 1.56 GB.

**Not kept.** Every large job would pay that for a fault that is known only as a planted one. Nor would it close the class: a column
that DuckDB decodes has no second decoder, and the operators run once.

**Test.** `tests/known_issues/test_unsampled_rows.py`. In its control, the sample of a large job detects the fault.

**No fix closes it**, for the reasons above. The expected failure is
in `tests/known_issues/test_undetected_damage.py`.
