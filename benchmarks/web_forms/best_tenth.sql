COPY (
  -- The newest fetch of each URL, if it is of high quality: about a tenth of the pages.
  WITH latest AS (
    SELECT DISTINCT ON (url) *
    FROM read_parquet('{data}/pages/*.parquet')
    ORDER BY url, fetch_time DESC, id
  )
  SELECT id, url, title, text, language, quality_signals.score AS score
  FROM latest
  WHERE fetch_status = 200 AND quality_signals.bucket = 'head' AND quality_signals.score > 0.78 AND language_score > 0.8
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
