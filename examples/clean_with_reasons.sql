CREATE MACRO normalize_url(url) AS
  rtrim(regexp_replace(split_part(split_part(lower(url), '#', 1), '?utm_', 1), '^https?://(www\.)?', ''), '/');

CREATE VIEW pages AS SELECT normalize_url(url) AS url_key, * FROM read_parquet('{data}/pages/*.parquet');

CREATE VIEW labelled_pages AS
SELECT *, CASE
    WHEN row_number() OVER (PARTITION BY url_key ORDER BY fetched_at DESC, page_id) > 1 THEN 'duplicate'
    WHEN EXISTS (FROM read_parquet('{data}/blocklist/*.parquet') b WHERE b.url_key = pages.url_key) THEN 'blocked'
    WHEN (status = 200) IS NOT TRUE THEN 'status'
    WHEN (quality >= 0.3) IS NOT TRUE THEN 'quality'
    WHEN (strlen(text) >= 200) IS NOT TRUE THEN 'short'
  END AS reason
FROM pages;

COPY (SELECT * EXCLUDE (reason) FROM labelled_pages WHERE reason IS NULL)
TO '{output}/kept' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);

COPY (FROM labelled_pages WHERE reason IS NOT NULL)
TO '{output}/rejected' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1);

COPY (SELECT reason, count(*) AS page_count, sum(strlen(text))::BIGINT AS text_bytes FROM labelled_pages GROUP BY reason)
TO '{output}/statistics' (FORMAT parquet);
