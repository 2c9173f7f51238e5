CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  WITH judged AS (
    SELECT *, CASE
      WHEN lag(id) OVER (PARTITION BY url_key ORDER BY fetch_time DESC, id) IS NOT NULL THEN 'duplicate'
      WHEN url_key IN (FROM blocklist) THEN 'blocked'
      WHEN fetch_status <> 200 THEN 'status'
      WHEN quality_signals.score < 0.3 THEN 'quality'
      WHEN strlen(text) < 200 THEN 'short'
    END AS reason
    FROM pages
  )
  SELECT * EXCLUDE (reason) FROM judged WHERE reason IS NULL
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
