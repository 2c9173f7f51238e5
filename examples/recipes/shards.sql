-- Run with --shards 16 --shuffle-seed 1.
COPY (SELECT page_id, text FROM read_parquet('{data}/pages/*.parquet') WHERE status = 200)
TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
