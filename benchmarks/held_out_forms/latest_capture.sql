-- Keep the latest successful capture of each canonical URL, with all of its metadata.
CREATE OR REPLACE TEMP MACRO canonicalize_url(raw_url) AS
  rtrim(regexp_replace(split_part(split_part(lower(raw_url), '#', 1), '?', 1), '^[a-z]+://(www[.])?', ''), '/');

COPY (
  SELECT p.* REPLACE (CAST(p.fetch_time AS TIMESTAMP) AS fetch_time, CAST(p.minhash AS BIGINT[]) AS minhash),
         canonicalize_url(p.url) AS canonical_url,
         count(*) OVER (PARTITION BY canonicalize_url(p.url)) AS capture_count
  FROM read_parquet('{data}/pages/*.parquet') AS p
  WHERE p.fetch_status BETWEEN 200 AND 299
    AND NOT EXISTS (SELECT 1 FROM read_parquet('{data}/blocklist/*.parquet') AS b WHERE b.url_key = canonicalize_url(p.url))
  WINDOW captures AS (PARTITION BY canonicalize_url(p.url) ORDER BY p.fetch_time DESC, p.id)
  QUALIFY row_number() OVER captures = 1
) TO '{output}' (FORMAT parquet, COMPRESSION zstd)
