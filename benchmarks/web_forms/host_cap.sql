COPY (
  -- No host may give more than 200 pages in a language.
  SELECT id, url, url_host_name, language, token_count, text
  FROM '{data}/pages/*.parquet'
  WHERE fetch_status = 200 AND token_count >= 50 AND language IN ('en', 'ru', 'zh', 'ja')
  QUALIFY row_number() OVER (PARTITION BY url_host_name, language ORDER BY quality_signals.score DESC, id) <= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
