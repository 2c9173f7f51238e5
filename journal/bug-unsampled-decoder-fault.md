# A decoder's wrong values commit outside the sample (open)

**Found by** the fault campaign, once a wrong commit made it fail. Without a sample, its `filter` scenario commits 2 of 267 planted
faults: a replaced row and swapped values in the argument of `DecodedDigests.add_batches`. This shows a gap in a check, not a real
wrong result.

**Cause.** That argument is the decoder's result, from which the first digest is computed. Only a second decoder can contradict it.

**Not fixed, and no fix was built.** The value check is that second decoder, and covers all of an input of up to 128 MiB. Extending it
to every job would decode and read all input twice.

**Test.** `tests/known_issues/test_unsampled_rows.py`. In its control, the sample of a large job detects the fault.
