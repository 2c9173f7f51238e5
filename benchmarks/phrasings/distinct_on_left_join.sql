CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  WITH newest AS (SELECT DISTINCT ON (url_key) * FROM pages ORDER BY url_key, fetch_time DESC, id)
  SELECT newest.* FROM newest LEFT JOIN blocklist ON newest.url_key = blocklist.url_key
  WHERE blocklist.url_key IS NULL AND fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
