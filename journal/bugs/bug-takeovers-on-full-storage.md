# Only four drivers could take over on full storage

**Found by** reading.

**Symptom.** The fifth waited for space, as did the first on a file system that copies on write. Each attempt left a temporary file in `epochs/`.

**Cause.** An epoch record overwrote one of four reserved blocks, and a failed write did not remove its file.

**Fix.** Without a reserved block, the record is an empty file whose second name in `epochs/` holds the JSON. A reader finds that name by the inode. A copy that separates the links has a corrupt epoch, which the next driver replaces. Writes that find no space remove their temporary files.

**Rejected.** A symbolic link, which needs a block above 59 bytes on ext4.

**Test.** `tests/storage/test_full_storage_epochs.py`
