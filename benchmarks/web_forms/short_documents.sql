COPY (
  -- Snippets for a classifier: short pages, the first fetch of each text.
  SELECT id, url, language, text
  FROM '{data}/pages/*.parquet'
  WHERE token_count BETWEEN 10 AND 120 AND fetch_status = 200
  QUALIFY row_number() OVER (PARTITION BY md5(lower(trim(text))) ORDER BY fetch_time, id) = 1
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
