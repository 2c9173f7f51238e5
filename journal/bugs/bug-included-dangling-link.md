# A dangling link in place of an included partition was skipped

**Found by** a tester (a model).

**Symptom.** A job committed without the partition `host=b.com`, a symbolic link without a target, instead of failing. So it did without the link `k=1.4`
beside the directory `k=1` under `WHERE k::DOUBLE > 1.2`, and without a link with a time of day beside dates.

**Cause.** A link counted as a directory only if its name had no extension, and `.com` looked like one. The second symptom came with
[the exclusion of links](bug-excluded-dangling-link.md), and no release had it: the key's type is detected without the links, and the cast rounded the link's value.

**Fix.** A name with `=` counts as a directory. A key cannot exclude a link if the cast would change its value.

**Test.** `tests/sources/test_dangling_links.py`.

**Later.** Another tester (a model) found that `month=01` beside only `month=10` was skipped under a text filter: with its target, the key would have been text. A zero-padded value
now excludes no link of an integer key.
