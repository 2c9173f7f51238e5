CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  WITH newest AS (
    SELECT url_key, first(COLUMNS(* EXCLUDE (url_key)) ORDER BY fetch_time DESC, id) FROM pages GROUP BY url_key
  )
  FROM newest
  WHERE url_key <> ALL (FROM blocklist) AND fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
