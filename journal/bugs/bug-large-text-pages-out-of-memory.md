# Some large pages of long text were decoded whole

**Found by** a tester of the data path (a model). The LZ4 case was a known issue.

**Symptom.** One page of 360 MB failed a slot of 700 MB if it was uncompressed, or lacked the UTF8 annotation under `binary_as_string`. LZ4 and the delta encodings had the same limit.

**Cause.** The text reader streamed only three codecs and Snappy, and only the plain and dictionary encodings. Unannotated text went to DuckDB.

**Fix.** It streams uncompressed pages. Under `binary_as_string`, blobs are decoded as annotated text is, and DuckDB gets the column if one is not UTF-8.
LZ4 pages and delta-encoded chunks above a sixth of the memory limit are decoded in pieces, in Python, which is slower than the libraries.

**Test.** `tests/execution/test_text_pages.py`.
