# A concurrent overwrite was reported as a damaged output

**Found by** a tester (a model), whose jobs read a glob over 300 directories on MooseFS while other jobs overwrote four of them.

**Symptom.** Some submissions exited with 3: "the input file ... is missing, but `_manifest.json` lists it: restore the file or write that
output again". The output was intact. No job committed wrong rows.

**Cause.** The manifests are read after all directories have been listed. An overwrite that committed in between gave the new manifest
beside the old names.

**Fix.** Before either refusal, the client looks up the file in question. If the lookup contradicts the listing, the listing is repeated, as after any
other interruption.

**Cost.** One lookup before a refusal.

**Test.** `test_overwrite_between_the_listing_and_the_manifest_repeats_the_listing` in `tests/sources/test_replaced_inputs.py`.
