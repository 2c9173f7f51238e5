# `--max-deleted-rows` counted rows that were only written again

**Suspected** first, and then reproduced by a model: after an append of 900 rows, a refresh that selected the same 2,700 rows
failed with "would delete 900 of the 2,700 rows". A file that another program has compacted, or a lost one, has the same effect.

**Cause.** A refresh removes each file that it cannot compare, and the limit counted all its rows as deleted.

**Fix.** Such rows count only as far as they outnumber the added rows, which is the rule of a rewrite. Deletions from
compared files count in full. As in a rewrite, new rows can therefore offset deletions among the uncompared ones.
The reported counts are unchanged.

**Test.** `tests/delta/test_deletion_limit.py`.
