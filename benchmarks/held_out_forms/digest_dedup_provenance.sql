-- Deduplicate by content digest and record how often, where and when each text was fetched.
CREATE OR REPLACE TEMP VIEW eligible_pages AS
SELECT pg.*
  FROM read_parquet('{data}/pages/*.parquet') pg
  LEFT OUTER JOIN read_parquet('{data}/blocklist/*.parquet') bl
    ON bl.url_key = TRIM(TRAILING '/' FROM REGEXP_REPLACE(LOWER(pg.url), '^https?://(www\.)?|[?#].*$', '', 'g'))
 WHERE bl.url_key IS NULL
   AND pg.fetch_status = 200;

COPY (
SELECT e.id
     , e.url
     , e.language
     , e.content_digest
     , d.duplicate_count
     , d.host_count
     , d.first_fetch_date
     , e.text
  FROM eligible_pages e
 INNER JOIN (SELECT MIN(id) AS retained_id
                  , COUNT(*) AS duplicate_count
                  , COUNT(DISTINCT url_host_name) AS host_count
                  , CAST(MIN(fetch_time) AS DATE) AS first_fetch_date
               FROM eligible_pages
              GROUP BY content_digest) d
    ON d.retained_id = e.id
) TO '{output}' (FORMAT PARQUET, COMPRESSION ZSTD)
