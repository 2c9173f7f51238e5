CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');
CREATE VIEW blocklist AS FROM read_parquet('{data}/blocklist/*.parquet');

COPY (
  WITH allowed AS (SELECT url_key FROM pages EXCEPT SELECT url_key FROM blocklist),
  newest AS (
    FROM pages SEMI JOIN allowed USING (url_key)
    WINDOW versions AS (PARTITION BY url_key ORDER BY fetch_time DESC, id)
    QUALIFY id = first_value(id) OVER versions
  )
  FROM newest WHERE fetch_status = 200 AND quality_signals.score >= 0.3 AND strlen(text) >= 200
) TO '{output}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);
