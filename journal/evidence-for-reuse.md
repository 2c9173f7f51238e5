# Evidence for reusing a result, skipping a file and omitting an output

Three reproductions committed wrong rows because Partita concluded something from what it had not seen.

## Python functions

A refresh kept 200 blocked pages after the word list that a filter opens had changed. Conversely, a set of stop words
gave each process another pickle, so nothing was reused and a `job_id` could not be repeated.

| Option | Verdict |
|---|---|
| Trace the files and modules that a function opens | Not built. An audit hook misses native code, the network and the environment. |
| Reuse only under a declared `version`, with equal code and `files` | Chosen |
| Make the pickle canonical | Rejected on reading: the C pickler does not call `reducer_override` for a set or dict, cloudpickle gives each class a random id, and tracebacks need the line numbers. |
| A second traversal that hashes the same reductions | Chosen (`api/code_digest.py`) |

The digest ignores the order of a `dict`, because one built from a set has no stable order. A program that only reorders
a dictionary of rules must therefore change its version. The traversal is Python. One run each, on a loaded machine,
in seconds for the pickle alone and with the digest: a set of a million strings 0.9 and 3.7; a dictionary of as many
0.5 and 3.1; with tuple keys 1.1 and 10.6; a 100 MB array 0.1 and 0.3. A function is captured at registration and at
submission. Data of that size belongs in `files`, so there is no fast path.

## Bad files

A 3 s unmount under `--max-bad-files` committed 100 of 400 rows, and a file that was renamed back stayed skipped.

| Evidence that a file is gone | Verdict |
|---|---|
| None is accepted | Breaks the documented recovery of deleting a damaged file and resuming |
| Its directory is not empty, or is newer than the listing | A mount point can be both |
| The client's mount table, stored in the plan | Workers in containers have other tables, and a mount can fall between the two checks |
| One descriptor of the directory lacks the name and leads to another listed file on the same device | Chosen. The only file of a directory cannot be skipped as missing; a new job no longer lists it. |

| Evidence that a file is still bad | Verdict |
|---|---|
| Size and modification time, as before | `cp -p` from a backup keeps both |
| Check every skipped file again on each load | Repeats saved tasks after a driver restart |
| A hash of the content | A schema drift in 500 files would read them all in each of three attempts |
| The change time, recorded in the defect | Chosen. A restore in the milliseconds between the last failed read and its `stat` is missed. |

## Replaced outputs

A job over `lake/*/*.parquet` omitted `lake/day=2` between the two renames of its `--overwrite`, and for as long as a
dead driver left it there. The guide had called this a limit. `RENAME_EXCHANGE` is unavailable on MooseFS
(commit-protocol.md), and a reader cannot find the intents of other clusters. So the publisher keeps a marker beside the
output, which the reader sees in the listing that it makes anyway. It adds a `mkdir`, a directory `fsync` and an `rmdir`
to each overwrite; that was not timed. A full file system, or a name of over 219 bytes, gets no marker.

## NFS

`nfs_neg_need_reval` returns early for `LOOKUP_CREATE`, before it tests `lookupcache`. Linking to a name therefore never
refreshes a cached failed lookup, under any mount option. An ordinary lookup does so with `lookupcache=positive`, which
nodes now require, and `revalidate_entry` follows the link with one. This comes from the source, not from a deployment.
