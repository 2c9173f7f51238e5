# A generator took a `.gz` file of 0 bytes for one without rows

**Found by** a tester (a model).

**Symptom.** The WET example committed without the pages of a failed download.

**Cause.** PyArrow and `gzip` accept an empty stream, and only the readers of CSV and JSON checked for one.

**Fix.** For every generator, an empty file with the extension of a compressed format is a bad file.

**Test.** `tests/api/test_read_files.py`.
