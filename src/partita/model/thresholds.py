"""The sizes at which planning and tasks change strategy. No value may change a result, and the fuzzer scales all down.

Read them as thresholds.NAME at the point of use. The scheduler's limits and timeouts are in scheduler/config.py.
"""

# Planning
WIDE_VALUE_BYTES = 256
"""From this width, a value is kept out of exchanges and sorts, and is not decoded twice without an estimate."""
BYPASSED_ROW_BYTES = 1024
"""From this width, passing a row's unchanged columns around DuckDB saves more than the additional queries cost."""
POSITION_COST_BYTES = 64
"""Exchanging a position and fetching its row costs as much as exchanging this many bytes."""
NARROW_VALUE_BYTES = 16
"""Up to this width, a value is not worth a change of the plan."""
MAX_TABLE_DEPTH = 100
"""A longer chain of operators in a script's tables is cut by an exchange, because the rules recurse over each chain."""
MAX_CTE_DEPTH = 170
"""Likewise for a chain of CTEs, which has about two operators for each. DuckDB cannot parse a much deeper stage."""
MAX_SELF_INSERT_COUNT = 8
"""After this many INSERTs that read their own table, an exchange holds the table, so that later ones have one input."""
MIN_SAMPLED_INPUT_BYTES = 128 << 20
"""If the scans decode less, a bad plan costs less than a sample."""
MIN_FALLBACK_BYTES = 256 << 20
"""A smaller exchange is no reason to change plans, however wrong its estimate."""
MAX_VERSIONED_FILE_COUNT = 20_000
"""In a longer listing, the client reads only the versions of a sample, and the snapshot tasks read the others."""
UNION_BATCH_FILE_COUNT = 128
"""The files that one binding of a union_by_name reader adds to those that determine the schema."""
MAX_SMALL_LIMIT_ROW_COUNT = 2048
MAX_SMALL_LIMIT_BYTES = 32 << 20
"""An ordered limit that exceeds either can keep its variable-width values on local disk at its first failure."""
MAX_UNSPILLED_STATE_BYTES = 4 << 20
"""An operator that cannot spill has a fallback plan if its input can be larger. The smallest task holds this much."""
MAX_FILTER_TERM_COUNT = 64
"""The memory that DuckDB needs to plan a scan grows with the square of the filter terms that it receives."""
SINGLE_SORT_BYTES = 32 << 20
SINGLE_AGGREGATE_BYTES = 32 << 20
"""A larger input of a grouped aggregate that is not decomposable is exchanged, even if one task has all its rows."""
MAX_BUCKET_EXCESS_BYTES = 32 << 20
"""A full join exchanges an input with a more oversized bucket, whose rows may all have a NULL key."""
SORT_RANGE_BYTES = 1 << 20
NEGLIGIBLE_BROADCAST_BYTES = 1 << 20
OUTPUT_FILE_COST_BYTES = 1 << 20
"""Writing and compacting a small file costs as much as exchanging this many bytes (journal/partitioned-output.md)."""
MIN_REDUCED_JOIN_INPUT_BYTES = 64 << 20
"""The reduction adds a stage and makes the large side wait for the small one."""
MIN_DIVISIBLE_INPUT_BYTES = 512 << 20
"""One task for a hot key of a smaller join input costs less than another exchange of the other side."""
MAX_JOIN_FILTER_ROW_COUNT = 100_000
MAX_LOOKUP_BYTES = 4 << 20
SMALL_TABLE_FILE_BYTES = 4 << 20
"""A refresh merges smaller files."""

# Records
MAX_PLAIN_RECORD_BYTES = 4 << 20
"""A larger record, such as the listing of 50,000 files, is compressed."""

# Task sizes
SMALL_PRODUCER_BYTES = 96 << 20
"""Combining larger producers delays their stage by more than their readers gain (journal/exchange-pricing.md)."""
INPUT_FILE_COST_BYTES = 64 << 10
"""Opening an input file and parsing its footer takes about as long as processing this many bytes."""
MIN_SPLIT_FILE_BYTES = 64 << 10
"""Every piece opens the exchange files of the whole task."""
MIN_PRODUCER_LIMIT_BYTES = 64 << 20
"""Smaller producers cost their consumers more in opens than spilling would cost them."""
QUERY_SECONDS = 2.0
"""A task that may commit a prefix runs queries of about this duration. Each restarts the read-ahead."""

# Scans
MIN_VIEW_VALUE_BYTES = 256
MAX_OPEN_FILE_COUNT = 8192
"""A task opens each further input file again for every read."""
POSITION_BATCH_ROW_COUNT = 16_384
MIN_SCAN_TO_BROADCAST_RATIO = 32
"""Each query reads the broadcast inputs again."""
DECODED_BATCH_BYTES = 3 << 20
MIN_DECODED_ARRAY_BYTES = 64 << 10
"""A batch of many columns grows until its arrays average this size, because each array costs about 20 calls."""
MAX_BATCH_ROW_COUNT = 65_536
READ_BLOCK_BYTES = 4 << 20
MAX_COPIED_BLOCK_BYTES = 512 << 10
"""Copying a larger block from the page cache costs more than a system call for each of its pages."""
MAX_READ_GAP_BYTES = 16 << 10
MAX_OBJECT_READ_GAP_BYTES = 1 << 20
"""A request to an object store takes as long as the transfer of this many bytes, or more."""
FOOTER_READ_BYTES = 64 << 10
MIN_DECODED_PAGE_BYTES = 128 << 10
"""A fetch looks for pages to skip only if the gaps between its rows are larger."""
MIN_COMPRESSED_PAGE_BYTES = 16 << 10
"""Reading the headers of smaller pages one by one costs more than reading the whole chunk."""
MIN_TEXT_VALUE_BYTES = 320
"""For values with fewer bytes on average, the work per value costs more than the copies that it saves."""
MIN_TEXT_CHUNK_BYTES = 256 << 10
MAX_WHOLE_PAGE_BYTES = 16 << 20
PAGE_PIECE_BYTES = 4 << 20
"""A larger page is decompressed in pieces, but Snappy and LZ4 have a limit of their own."""

# Exchanges
MAX_EXCHANGE_BLOCK_BYTES = 256 << 10
MIN_EXCHANGE_BLOCK_BYTES = 16 << 10
MIN_EXCHANGE_ARRAY_BYTES = 1 << 10
"""A block of many columns grows until its arrays average this size, also beyond MAX_EXCHANGE_BLOCK_BYTES."""
MIN_BYTE_PLANE_ROW_COUNT = 1024
"""For a smaller block, the fixed cost of each plane outweighs the saved bytes."""
WIDE_SORTED_VALUE_BYTES = 512
MIN_VIEW_BUFFER_BYTES = 512 << 10
"""Text in smaller buffers is copied before a sort, because each gather lists all buffers."""
MAX_EXTENT_BYTES = 4 << 20
EXCHANGE_TAIL_BYTES = 32 << 10
"""The first read of a file, which holds the index of 585 blocks."""
SMALL_EXCHANGE_FILE_BYTES = 128 << 10
MIN_DIRECT_READ_BYTES = 256 << 10
MIN_COMPRESSED_ROW_BYTES = 512
"""A task produces narrower rows more slowly than a local disk writes them."""
HOT_KEY_SEGMENT_BYTES = 16 << 20
NARROW_ROW_BYTES = 512
NARROW_BLOCK_GROUP_BYTES = 2 << 20
"""Copying narrow rows costs less than passing many small batches to DuckDB."""
WIDE_BLOCK_GROUP_BYTES = 6 << 20
MAX_MERGED_RUN_COUNT = 16

# Checks
CHECKSUM_GROUP_BYTES = 4 << 20
VALUE_CHECK_BYTES = 128 << 20
"""Up to this size of the largest input, all values are checked. Their share then falls with the square of the size."""
SPARSE_VALUE_CHECK_BYTES = 16 << 20
"""From this size of its source, a fetch of few rows checks only as many row groups as its own reads justify."""
CHECKED_PREFIX_BYTES = 4 << 20
"""The decoded bytes that the value check reads from the first input row group of a stage or of a kind."""
MAX_VALUE_CHECK_RATIO = 1024
"""A large job checks one row group in this many."""

# Outputs
OUTPUT_FILE_BYTES = 1 << 30
OUTPUT_ROW_GROUP_BYTES = 32 << 20
MIN_OUTPUT_CHUNK_BYTES = 96 << 10
"""A row group of many columns grows until its chunks average this size, because each chunk costs about 0.3 ms."""
OUTPUT_PAGE_BYTES = 1 << 20
VIEW_BUFFER_COST_BYTES = 8 << 10
"""For each buffer of its string views, encoding a row group takes as long as copying this many bytes."""
MIN_OUTPUT_TEXT_VALUE_BYTES = 512
"""From this mean size, parquet/text_writer.py encodes a column."""

MAX_DRIVER_CHECKED_FILE_COUNT = 2000
"""If a table version keeps more files, tasks check them. One mount needs a second for this many."""
MAX_REPLAYED_LOG_BYTES = 8 << 20
"""A Delta table gets a checkpoint once the entries since the last one are larger."""
MIN_RESOURCE_TASK_BYTES = 4 << 10
"""A function that needs a resource is assumed to be slow, so even a small input is divided among the units."""
