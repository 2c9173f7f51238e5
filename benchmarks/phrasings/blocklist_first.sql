CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

COPY (
  SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet')
  WHERE normalize_url(url) NOT IN (SELECT DISTINCT url_key FROM read_parquet('{data}/blocklist/*.parquet'))
  QUALIFY rank() OVER (PARTITION BY normalize_url(url) ORDER BY fetch_time DESC, id) = 1
    AND fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
