CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  WITH latest AS (SELECT url_key, max(fetch_time) AS fetch_time FROM pages GROUP BY ALL),
  winners AS (SELECT url_key, min(id) AS id FROM pages JOIN latest USING (url_key, fetch_time) GROUP BY ALL)
  SELECT pages.* FROM pages JOIN winners USING (url_key, id) ANTI JOIN blocklist USING (url_key)
  WHERE fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
