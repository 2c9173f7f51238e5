-- Keeps the first fetch of each text.
COPY (
  FROM read_parquet('{data}/pages/*.parquet')
  QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY fetched_at, page_id) = 1
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
