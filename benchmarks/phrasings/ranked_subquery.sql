CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  SELECT * EXCLUDE (recency) FROM (
    SELECT *, row_number() OVER (PARTITION BY url_key ORDER BY fetch_time DESC, id) AS recency FROM pages
  )
  WHERE recency = 1 AND url_key NOT IN (SELECT url_key FROM blocklist)
    AND fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
