# An aggregate read references in place of a wide value

**Found by** the differential fuzzer (`scripts`, seed 200296). 0.7.0 has it.

**Symptom.** The plan failed its check, because `max(x)` returned a `BLOB`. No wrong row was seen, but a call whose result type does
not depend on its argument would have passed that check.

**Cause.** An aggregate may select a row's value under the id of its input. A divided step kept one set for the inputs and the results
that hold references. So it also replaced the input, which another call still read.

**Fix.** The results no longer count as inputs.

**Cost.** None.

**Test.** That seed in `test_seed_that_found_a_fault_matches_duckdb`.
